"""Runs a fault schedule in a process of its own."""

import os
import shutil
import subprocess
import sys

import pytest

from harness import REPOSITORY
from harness.command import ENVIRONMENT

SEED = os.environ.get("FLASHVEC_FAULT_SEED", "1")
# The firewall rules, mounts and processes of a schedule exist only inside these namespaces.
UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def run_schedule(package, schedule, directory, prefix):
    command = [*prefix, sys.executable, "-m", package, schedule, directory, "--seed", SEED]
    python_path = os.pathsep.join(str(REPOSITORY / name) for name in (".", "python", "tests"))
    subprocess.run(command, env=ENVIRONMENT | {"PYTHONPATH": python_path}, check=True)


def require_namespaces(*options):
    for tool in ("unshare", "ip", "nft"):
        if not shutil.which(tool):
            pytest.skip(f"{tool} is not installed")
    command = [*UNSHARE_COMMAND, *options, "nft", "list", "ruleset"]
    process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode != 0:
        pytest.skip(f"needs root, namespaces and nftables: {process.stderr}")
