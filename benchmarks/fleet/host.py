"""The hosts of a benchmark, and the processes that the driver has started on this one."""

import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"error: timed out after {timeout_s} s waiting for {description}")
        time.sleep(0.1)


def wait_for_listener(hostname: str, port: int) -> None:
    def is_listening() -> bool:
        with socket.socket() as connection:
            connection.settimeout(5)
            return connection.connect_ex((hostname, port)) == 0

    wait_until(is_listening, f"a listener on {hostname}:{port}")


def read_start_ticks(pid: int) -> str | None:
    """Distinguishes a process from a later one with its id. None once it has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    state, thread_count, start_ticks = fields[0], fields[17], fields[19]
    return None if (state, thread_count) == ("Z", "1") else start_ticks


@dataclass(frozen=True)
class Host:
    name: str
    directory: Path
    controller: str
    stores: list[str]
    workers: list[str]
    nodes: list[str]
    generators: list[str]
    dataset: str = "preset"
    # See TowerOptions.
    norm_sigma: float = 0
    index: str = "items"

    @property
    def address(self) -> str:
        return socket.gethostbyname(self.name)

    @property
    def config_path(self) -> Path:
        return self.directory / "cluster.toml"

    def create_command(self, *arguments: object) -> list[str]:
        return ["flashvec", "--config", str(self.config_path), "--json", *map(str, arguments)]

    def run_flashvec(self, *arguments: object) -> str:
        return subprocess.check_output(self.create_command(*arguments), text=True)

    def list_processes(self, prefix: str) -> list[str]:
        return sorted(path.stem for path in self.directory.glob(f"{prefix}*.pid"))

    def find_pid(self, process_name: str) -> int | None:
        path = self.directory / f"{process_name}.pid"
        if not path.exists():
            return None
        pid, start_ticks = path.read_text().split()
        return int(pid) if read_start_ticks(int(pid)) == start_ticks else None

    def start_process(self, process_name: str, command: Sequence[object]) -> None:
        """Starts a process that outlives the driver, unless it is already running."""
        if self.find_pid(process_name) is not None:
            return
        with open(self.directory / f"{process_name}.log", "ab") as log:
            process = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.directory,
                start_new_session=True,
            )
        pid_path = self.directory / f"{process_name}.pid"
        pid_path.write_text(f"{process.pid} {read_start_ticks(process.pid)}")

    def signal_process(self, process_name: str, signal_number: signal.Signals) -> None:
        if (pid := self.find_pid(process_name)) is not None:
            os.killpg(pid, signal_number)

    def kill_process(self, process_name: str) -> None:
        self.signal_process(process_name, signal.SIGKILL)
        wait_until(lambda: self.find_pid(process_name) is None, f"{process_name} to exit")
