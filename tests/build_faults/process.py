import subprocess
import threading

from harness.cluster import format_settings
from harness.command import ENVIRONMENT, make_command


class RoleProcess:
    """A worker or controller of `cluster` with its own settings. Thread-safe."""

    def __init__(self, cluster, role, name, settings):
        self._command = make_command(role, *format_settings(settings), config=cluster.config_path)
        self._log_path = cluster.directory / f"{name}.log"
        self._lock = threading.Lock()
        self._unexpected_exit_codes = []
        self._process = self._start()

    def _start(self):
        with open(self._log_path, "a") as log:
            return subprocess.Popen(self._command, stdout=log, stderr=log, env=ENVIRONMENT)

    def _kill(self):
        exit_code = self._process.poll()
        self._process.kill()
        self._process.wait()
        if exit_code is not None:
            self._unexpected_exit_codes.append(exit_code)

    def send_signal(self, signal_number):
        with self._lock:
            if self._process is not None:
                self._process.send_signal(signal_number)

    def kill_and_restart(self):
        with self._lock:
            if self._process is not None:
                self._kill()
                self._process = self._start()

    def close(self):
        with self._lock:
            self._kill()
            self._process = None
        assert self._unexpected_exit_codes == [], self._log_path.read_text()[-2000:]
