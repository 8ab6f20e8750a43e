"""A local cluster whose processes a test can kill, pause and restart."""

import contextlib
import fcntl
import json
import os
import signal
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import ClassVar

import flashvec
from harness.command import ENVIRONMENT, make_command, run_command, run_flashvec, wait_until


def format_settings(settings):
    return [f"--set={key}={json.dumps(value, default=str)}" for key, value in settings.items()]


def is_process_stopped(pid):
    """Whether no thread runs. A thread finishes its system call before SIGSTOP stops it."""
    states = set()
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            states.add(path.read_text().rpartition(")")[2].split()[0])
    return states <= {"T", "Z", "X"}


class Cluster:
    """A context manager around `flashvec cluster up` and `down`.

    `settings` maps configuration keys, such as "node.lease_ttl_s", to values. `options` are flags
    of `cluster up`, such as controllers=2. Processes are named etcd0, controller0, node0, worker0
    and so on, and each has a directory with its `log` and `config.toml`.
    """

    # For keys that the `settings` of a cluster lack.
    default_settings: ClassVar = {}

    def __init__(self, directory, *, nodes=2, workers=2, settings=None, **options):
        self.directory = Path(directory)
        self.config_path = self.directory / "cluster.toml"
        self._settings = self.default_settings | (settings or {})
        self._options = {"nodes": nodes, "workers": workers, **options}
        self._cleanup = contextlib.ExitStack()

    def __enter__(self):
        try:
            self.start(self._settings, **self._options)
        except BaseException:
            # A failed `cluster up` may have started some of the processes.
            run_flashvec("cluster", "down", directory=self.directory, check=False)
            raise
        return self

    def __exit__(self, *exception):
        self._cleanup.close()
        self.stop()

    def start(self, settings=None, **options):
        """Runs `cluster up`, which starts dead processes, adds new ones and waits for all."""
        arguments = ["cluster", "up", "--json", *format_settings(settings or {})]
        return json.loads(run_flashvec(*arguments, directory=self.directory, **options).stdout)

    def stop(self):
        run_flashvec("cluster", "down", directory=self.directory)

    def read_config(self, process_name=None):
        """Returns cluster.toml, or the config.toml of one process."""
        path = self.directory / process_name / "config.toml" if process_name else self.config_path
        return tomllib.loads(path.read_text())

    def run(self, *arguments, check=True, **options):
        """Runs a command against this cluster; see run_flashvec."""
        return run_flashvec("--config", self.config_path, *arguments, check=check, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run("--json", *arguments, **options).stdout)

    def run_failing(self, *arguments, **options):
        """Runs a command that must fail without crashing, and returns its stderr."""
        process = self.run(*arguments, check=False, **options)
        assert process.returncode > 0, f"exit code {process.returncode}\n{process.stderr}"
        return process.stderr

    def spawn(self, *arguments, **options):
        """Returns the Popen of a --json command, which is killed when the cluster stops."""
        command = make_command("--config", self.config_path, "--json", *arguments, **options)
        process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=ENVIRONMENT
        )
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.kill)
        return process

    def run_etcdctl(self, *arguments, **options):
        """Runs etcdctl against the cluster's etcd; see run_command."""
        endpoints = ",".join(self.read_config()["etcd"]["endpoints"])
        return run_command(
            "etcdctl", f"--endpoints={endpoints}", "--command-timeout=60s", *arguments, **options
        )

    def get_status(self):
        return self.run_json("status")

    def get_versions_by_state(self, index):
        return {info["state"]: info for info in self.run_json("versions", index)["versions"]}

    def build(self, index, input_path, metric="l2", **options):
        """Returns the JSON of `flashvec build`, by default once the version is published."""
        return self.run_json("build", index, input=input_path, metric=metric, **options)

    def search(self, index, queries_path, k, *, check=True, timeout_ms=60_000, **options):
        """Returns the rows that `flashvec search` writes. With check=False, they may be errors."""
        with tempfile.NamedTemporaryFile(dir=self.directory, suffix=".jsonl") as output:
            options |= {"queries": queries_path, "k": k, "output": output.name}
            self.run("search", index, check=check, timeout_ms=timeout_ms, **options)
            return [json.loads(line) for line in output]

    def connect(self, node_name=None):
        """Returns a Python client of all nodes or of one, which is closed with the cluster."""
        if node_name is None:
            return self._cleanup.enter_context(flashvec.Client.from_config(self.config_path))
        security = self.read_config().get("security", {})
        client = flashvec.Client(
            self.read_config(node_name)["node"]["grpc_address"],
            token=security.get("query_token"),
            tls_ca_file=security.get("tls_ca_file"),
            discover_nodes=False,
        )
        return self._cleanup.enter_context(client)

    def connect_admin(self):
        return self._cleanup.enter_context(flashvec.AdminClient.from_config(self.config_path))

    def is_running(self, process_name):
        """A running process holds a lock on its pid file."""
        with open(self.directory / process_name / "pid") as pid_file:
            try:
                fcntl.flock(pid_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
            return False

    def get_pid(self, process_name):
        assert self.is_running(process_name), self.read_log(process_name)[-2000:]
        return int((self.directory / process_name / "pid").read_text())

    def read_log(self, process_name):
        return (self.directory / process_name / "log").read_text(errors="replace")

    def kill(self, process_name, signal_number=signal.SIGKILL):
        """Returns when the process has exited. SIGTERM stops it gracefully."""
        os.kill(self.get_pid(process_name), signal_number)
        wait_until(lambda: not self.is_running(process_name))

    def pause(self, process_name):
        """Returns when every thread has stopped, so that the process changes no further file."""
        pid = self.get_pid(process_name)
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: is_process_stopped(pid), poll_interval=0.001)

    def resume(self, process_name):
        os.kill(self.get_pid(process_name), signal.SIGCONT)

    def restart(self, *process_names, wait=True):
        """Starts these dead processes, and no others. Waiting needs etcd and a controller."""
        self.start(only=list(process_names), timeout_s=None if wait else 0)
