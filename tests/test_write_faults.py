"""Seeded fault schedules under writes, checked against the promises of docs/guides/writing.md.

FLASHVEC_FAULT_SEED selects another schedule order, other targets and other writes.
"""

import pickle

from serving_faults.launcher import UNSHARE_COMMAND, require_namespaces, run_schedule
from write_history.checker import find_violations, summarize_history


def check_schedule(schedule, directory, prefix=()):
    run_schedule("write_faults", schedule, directory, prefix)
    history = pickle.loads((directory / "history.pickle").read_bytes())
    print(summarize_history(history))
    assert find_violations(history)[:10] == []


def test_process_and_disk_faults(tmp_path):
    check_schedule("processes", tmp_path)


def test_faults_of_etcd_and_s3(tmp_path):
    check_schedule("catalog", tmp_path)


def test_network_faults_and_power_loss(tmp_path):
    require_namespaces()
    check_schedule("network", tmp_path, UNSHARE_COMMAND)
