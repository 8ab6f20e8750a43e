"""Drives headless Chromium over its DevTools pipe."""

import base64
import json
import os
import signal
import subprocess

from harness.command import COMMAND_TIMEOUT_SECONDS

FLAGS = (
    "--headless",
    "--no-sandbox",
    "--remote-debugging-pipe",
    "--window-size=1280,800",
    "--disable-background-networking",
    "--disable-component-update",
    "--no-proxy-server",
    # Only the test's own cluster is reachable.
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
)


class Browser:
    """A context manager with one tab that shows `url`."""

    def __init__(self, url, profile_directory):
        # Chromium reads commands from descriptor 3 and writes replies to descriptor 4.
        wrapper = [
            "timeout",
            str(COMMAND_TIMEOUT_SECONDS),
            "sh",
            "-c",
            'exec "$@" 3<&0 4>&1 >&2',
            "-",
        ]
        self._process = subprocess.Popen(
            [*wrapper, "chromium", *FLAGS, f"--user-data-dir={profile_directory}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        self._url = url
        self._call_id = 0
        self._session = {}

    def __enter__(self):
        target = self._call("Target.createTarget", url="about:blank")
        self._session = self._call("Target.attachToTarget", **target, flatten=True)
        self._call("Page.navigate", url=self._url)
        return self

    def __exit__(self, *exception):
        with self._process:
            os.killpg(self._process.pid, signal.SIGKILL)

    def evaluate(self, expression):
        """Returns the value of a JavaScript expression, or None if it throws."""
        reply = self._call("Runtime.evaluate", expression=expression, returnByValue=True)
        return reply["result"].get("value")

    def get_text(self, selector):
        return self.evaluate(f"document.querySelector({json.dumps(selector)}).innerText") or ""

    def save_screenshot(self, path):
        path.write_bytes(base64.b64decode(self._call("Page.captureScreenshot")["data"]))

    def _call(self, method, **parameters):
        self._call_id += 1
        command = {"id": self._call_id, "method": method, "params": parameters, **self._session}
        self._process.stdin.write(json.dumps(command).encode() + b"\0")
        self._process.stdin.flush()
        while (reply := self._read_message()).get("id") != self._call_id:
            pass
        assert "error" not in reply, reply
        return reply["result"]

    def _read_message(self):
        message = bytearray()
        while (byte := self._process.stdout.read(1)) != b"\0":
            assert byte, "Chromium has exited"
            message += byte
        return json.loads(message)
