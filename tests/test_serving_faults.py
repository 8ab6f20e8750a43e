"""Seeded fault schedules under load, checked against the promises of docs/guarantees.md.

FLASHVEC_FAULT_SEED selects another schedule order, other targets and other operator actions.
"""

import os
import shutil
import subprocess
import sys

import pytest

from harness import REPOSITORY
from harness.command import ENVIRONMENT
from history.checker import Checker, summarize_history
from history.events import History, Operation

SEED = os.environ.get("FLASHVEC_FAULT_SEED", "1")
# The firewall rules, mounts and processes of a schedule exist only inside these namespaces.
UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
# On a loaded machine, a thread of the recorder can wait this long to see an outcome.
DEADLINE_TOLERANCE_SECONDS = 1.0


def check_schedule(schedule, directory, prefix=()):
    command = [*prefix, sys.executable, "-m", "serving_faults", schedule, directory, "--seed", SEED]
    python_path = os.pathsep.join(str(REPOSITORY / name) for name in (".", "python", "tests"))
    subprocess.run(command, env=ENVIRONMENT | {"PYTHONPATH": python_path}, check=True)
    history = History.read_file(directory / "history.jsonl")
    print(summarize_history(history))
    assert Checker(history, DEADLINE_TOLERANCE_SECONDS).find_violations()[:10] == []
    for operation in history.get_events(Operation):
        assert not (operation.name.startswith("build") and operation.error), operation


def require_namespaces(*options):
    for tool in ("unshare", "ip", "nft"):
        if not shutil.which(tool):
            pytest.skip(f"{tool} is not installed")
    command = [*UNSHARE_COMMAND, *options, "nft", "list", "ruleset"]
    process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode != 0:
        pytest.skip(f"needs root, namespaces and nftables: {process.stderr}")


def test_process_and_disk_faults(tmp_path):
    check_schedule("processes", tmp_path)


def test_racing_operators_with_faults_of_etcd_store_and_nodes(tmp_path):
    check_schedule("catalog", tmp_path)


def test_network_faults_and_a_full_disk(tmp_path):
    require_namespaces()
    check_schedule("network", tmp_path, UNSHARE_COMMAND)


def test_clock_skew(tmp_path):
    require_namespaces("--time")
    check_schedule("clocks", tmp_path, UNSHARE_COMMAND)
