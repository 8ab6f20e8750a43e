"""Seeded fault schedules under load, checked against the promises of docs/reference/guarantees.md.

FLASHVEC_FAULT_SEED selects another schedule order, other targets and other operator actions.
"""

from harness import BINARY, wait_until
from history.checker import Checker, summarize_history
from history.clients import Target
from history.events import History, Operation
from history.operations import SINGLE_OPERATOR
from history.recorder import Recorder
from history.reference import record_reference_answers
from history.workload import Workload
from serving_faults.cluster import SETTINGS
from serving_faults.launcher import SEED, UNSHARE_COMMAND, require_namespaces, run_schedule

# On a loaded machine, a thread of the recorder can wait this long to see an outcome.
DEADLINE_TOLERANCE_SECONDS = 1.0


def check_schedule(schedule, directory, prefix=()):
    run_schedule("serving_faults", schedule, directory, prefix)
    check_history(History.read_file(directory / "history.jsonl"))


def check_history(history):
    print(summarize_history(history))
    assert Checker(history, DEADLINE_TOLERANCE_SECONDS).find_violations()[:10] == []
    for operation in history.get_events(Operation):
        assert not (operation.name.startswith("build") and operation.error), operation


def test_process_and_disk_faults(tmp_path):
    check_schedule("processes", tmp_path)


def test_racing_operators_with_faults_of_etcd_store_and_nodes(tmp_path):
    check_schedule("catalog", tmp_path)


def test_loss_of_a_zone_with_the_default_shards(start_cluster, tmp_path):
    """Three overlapping shards with three replicas each, so that queries have several homes."""
    settings = SETTINGS | {"controller.shards_per_node": 0}
    cluster = start_cluster(nodes=9, zones=3, drives_per_node=2, list_cache_mb=1, settings=settings)
    workload = Workload(BINARY, tmp_path, str(tmp_path), 4000, 16, (20, 200), 0, 500, 3.5)
    workload.write_files()
    target, history = Target([cluster.config_path], "items", workload), History()
    with Recorder(target, history, int(SEED), SINGLE_OPERATOR) as recorder:

        def wait_for_change_and_answer():
            epoch = recorder.get_epoch()
            wait_until(lambda: recorder.get_acknowledged_epoch() > epoch + 1)
            assert recorder.wait_for_answers(["python 0"]), "no answer during the faults"

        faults = [(cluster.kill, cluster.restart), (cluster.pause, cluster.resume)]
        for zone, (start_fault, end_fault) in enumerate(faults):
            node_names = [f"node{number}" for number in range(zone, 9, 3)]
            for node_name in node_names:
                start_fault(node_name)
            wait_for_change_and_answer()
            for node_name in node_names:
                end_fault(node_name)
            recorder.record_recovery()
    assert len(cluster.get_versions_by_state("items")["serving"]["shards"]) == 3
    record_reference_answers(target, history)
    check_history(history)


def test_network_faults_and_a_full_disk(tmp_path):
    require_namespaces()
    check_schedule("network", tmp_path, UNSHARE_COMMAND)


def test_clock_skew(tmp_path):
    require_namespaces("--time")
    check_schedule("clocks", tmp_path, UNSHARE_COMMAND)
