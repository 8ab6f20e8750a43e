"""Runs the binary: $FLASHVEC_BINARY, or else that of the release preset."""

import os
import subprocess
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("FLASHVEC_BINARY", REPOSITORY / "out/release/bin/flashvec")).resolve()

# Only a hung command reaches it, even on a loaded machine.
COMMAND_TIMEOUT_SECONDS = 600

ENVIRONMENT = {
    **{name: value for name, value in os.environ.items() if name != "FLASHVEC_CONFIG"},
    "AWS_EC2_METADATA_DISABLED": "true",
    # No test cuts the power, and a disk that other tests keep busy would delay lease renewals.
    "ETCD_UNSAFE_NO_FSYNC": "true",
}


def format_options(options):
    """Returns ["--k-range", "1:9", "--no-publish"] for {"k_range": "1:9", "no_publish": True}."""
    arguments = []
    for name, value in options.items():
        flag = f"-{name}" if len(name) == 1 else f"--{name.replace('_', '-')}"
        if value is True:
            arguments.append(flag)
        elif isinstance(value, list):
            arguments += [flag, *value]
        elif value is not None and value is not False:
            arguments += [flag, value]
    return arguments


def make_command(*arguments, **options):
    return [str(argument) for argument in (BINARY, *arguments, *format_options(options))]


def run_command(*arguments, check=True, env=ENVIRONMENT, **options):
    """Returns the CompletedProcess. Keyword arguments are those of subprocess.run."""
    command = [str(argument) for argument in arguments]
    process = subprocess.run(
        command, capture_output=True, text=True, env=env, timeout=COMMAND_TIMEOUT_SECONDS, **options
    )
    assert not check or process.returncode == 0, f"{command}\n{process.stdout}{process.stderr}"
    return process


def run_flashvec(*arguments, check=True, **options):
    """Returns the CompletedProcess. Keyword arguments become flags; see format_options."""
    return run_command(*make_command(*arguments, **options), check=check)


def wait_until(condition, timeout=120, poll_interval=0.05):
    """Polls `condition` and returns its first true value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"{condition} was not true within {timeout} s"
        time.sleep(poll_interval)
    return value
