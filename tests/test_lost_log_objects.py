"""The remedies of "A damaged write log", for each kind of lost object."""

import base64
import json
import shutil
import time

import pytest

import flashvec
from build_faults.stored_version import parse_message
from harness import wait_until
from harness.etcd_data import restart_etcd_empty
from harness.runbook import (
    SETTINGS,
    SmallIndex,
    list_runbook_commands,
    restart_processes,
    retry_call,
    run_runbook_commands,
)

BUILD_COMMANDS, REPAIR_COMMANDS = list_runbook_commands("A damaged write log")
PROCESS_NAMES = ("controller0", "node0")
# The write of each revision deletes the row with that id.
REVISIONS = range(1, 11)


def overwrite_file(path):
    path.write_bytes(bytes(path.stat().st_size))


def damage_log(index, kind):
    """Returns the lost revisions."""
    paths = index.list_segment_paths()
    if kind == "missing_end":
        paths[8].unlink()
        paths[9].unlink()
        return {9, 10}
    if kind == "missing_log":
        shutil.rmtree(index.cluster.directory / "store/log")
        return set(REVISIONS)
    # A new leader reads the request ids from the segment of revision 8.
    revision = {"damaged_middle": 8, "damaged_end": 10}[kind]
    overwrite_file(paths[revision - 1])
    return {revision}


def start_index(start_cluster, node_count=1):
    cluster = start_cluster(nodes=node_count, workers=1, drives_per_node=1, settings=SETTINGS)
    index = SmallIndex(cluster)
    index.deny_ids([50])
    assert [index.delete_row(revision) for revision in REVISIONS] == list(REVISIONS)
    return index


def wait_for_remedy_in_status(cluster):
    wait_until(lambda: "flashvec repair-log items" in cluster.run("status", check=False).stdout)


@pytest.mark.parametrize("kind", ["missing_end", "damaged_end", "damaged_middle", "missing_log"])
def test_repair_gives_up_only_the_lost_writes_and_reuses_no_revision(start_cluster, kind):
    index = start_index(start_cluster, node_count=2)
    cluster = index.cluster
    index.check_rows(10, ["node1"])
    lost_ids = set()
    # The lost writes stay in the RAM of node1.
    restart_processes(cluster, PROCESS_NAMES, lambda: lost_ids.update(damage_log(index, kind)))
    wait_for_remedy_in_status(cluster)
    if kind != "damaged_middle":
        with pytest.raises(flashvec.FlashvecError, match="repair-log"):
            cluster.connect("node1").delete("items", [60], timeout=30)

    output = run_runbook_commands(cluster, REPAIR_COMMANDS)
    assert f"revisions {min(lost_ids)} to {max(lost_ids)}." in output
    index.live_ids |= lost_ids
    revision = index.delete_row(20)
    assert revision > 10
    index.check_rows(revision, ["node0", "node1"])
    assert "Gave up" not in run_runbook_commands(cluster, REPAIR_COMMANDS)
    cluster.run("rebuild", "items")
    assert index.delete_row(21) == revision + 1
    index.check_rows(revision + 1)


@pytest.mark.parametrize("kind", ["missing_end", "damaged_end", "damaged_middle"])
def test_build_of_a_current_export_loses_no_write(start_cluster, kind):
    index = start_index(start_cluster)
    cluster = index.cluster
    lost_ids = set()
    restart_processes(cluster, PROCESS_NAMES, lambda: lost_ids.update(damage_log(index, kind)))
    wait_for_remedy_in_status(cluster)
    # No process that has seen the writes is left.
    with pytest.raises(flashvec.FlashvecError):
        index.search_all(cluster.connect(), timeout=1)

    index.write_export()
    run_runbook_commands(cluster, BUILD_COMMANDS, REVISION=10)
    revision = index.delete_with_new_id(20)
    assert revision > 10
    index.check_rows(revision)
    assert index.client.delete("items", [3], request_id="delete-3") == 3
    row_id = min(lost_ids)
    with pytest.raises(flashvec.FailedPreconditionError, match="missing or damaged"):
        index.client.delete("items", [row_id], request_id=f"delete-{row_id}")
    run_runbook_commands(cluster, REPAIR_COMMANDS)
    index.check_rows(index.delete_row(21))


def test_verify_and_export_ids_report_a_lost_end(start_cluster, tmp_path):
    index = start_index(start_cluster)
    cluster = index.cluster
    restart_processes(cluster, ["controller0"], lambda: damage_log(index, "missing_end"))
    admin = cluster.connect_admin()
    wait_until(lambda: admin.get_index("items").revision == 10)
    assert "DATA_LOSS" in cluster.run_failing("verify", "items")
    assert "DATA_LOSS" in cluster.run_failing("export-ids", "items", output=tmp_path / "ids.csv")


def test_a_stored_version_shows_the_loss_without_etcd(start_cluster):
    index = start_index(start_cluster)
    cluster = index.cluster
    version = index.build_export(no_publish=True, as_of_revision=10)["version"]

    def lose_objects():
        damage_log(index, "missing_end")
        restart_etcd_empty(cluster)

    restart_processes(cluster, PROCESS_NAMES, lose_objects)
    wait_for_remedy_in_status(cluster)
    run_runbook_commands(cluster, REPAIR_COMMANDS)
    index.delete_row(20)
    revision = index.upsert_rows([500])
    cluster.run("publish", "items", version)
    index.check_rows(revision)


def test_writes_continue_if_the_served_version_has_the_lost_ones(start_cluster):
    index = start_index(start_cluster)
    index.cluster.run("rebuild", "items")
    restart_processes(index.cluster, PROCESS_NAMES, lambda: damage_log(index, "missing_end"))
    revision = index.delete_with_new_id(20)
    assert revision > 10
    index.check_rows(revision)


def test_a_killed_leader_has_recorded_the_head(start_cluster):
    index = start_index(start_cluster)
    cluster = index.cluster

    def has_recorded_head():
        # The value ends with the only revision, which is the code of a line feed.
        output = cluster.run_etcdctl("get", "/flashvec/log-heads", "--print-value-only", "--hex")
        return output.stdout.strip().endswith("\\x0a")

    wait_until(has_recorded_head)
    for name in PROCESS_NAMES:
        cluster.kill(name)
    damage_log(index, "missing_end")
    cluster.restart(*PROCESS_NAMES, wait=False)
    wait_for_remedy_in_status(cluster)
    assert retry_call(lambda: cluster.connect().get_revision("items")) == 10


@pytest.mark.parametrize("lost_record", ["etcd", "state_directory"])
def test_either_record_of_the_last_acknowledged_write_shows_its_loss(start_cluster, lost_record):
    index = start_index(start_cluster)
    cluster = index.cluster
    for name in PROCESS_NAMES:
        cluster.kill(name)
    index.list_segment_paths()[-1].unlink()
    if lost_record == "etcd":
        restart_etcd_empty(cluster)
    else:
        (cluster.directory / "node0/state/log-heads").unlink(missing_ok=True)
    cluster.restart(*PROCESS_NAMES, wait=False)
    wait_for_remedy_in_status(cluster)
    with pytest.raises(flashvec.FlashvecError):
        cluster.connect().delete("items", [20], timeout=2)
    assert "revisions 10 to 10." in run_runbook_commands(cluster, REPAIR_COMMANDS)
    index.live_ids.add(10)
    index.check_rows(index.delete_row(20))


def test_node_that_learns_of_a_lost_end_from_another_refuses_queries_at_once(start_cluster):
    index = start_index(start_cluster, node_count=2)
    cluster = index.cluster
    cluster.connect("node0").delete("items", [20], timeout=30)
    for name in (*PROCESS_NAMES, "node1"):
        cluster.kill(name)
    index.list_segment_paths()[-1].unlink()
    restart_etcd_empty(cluster)
    cluster.restart("controller0", "node1", wait=False)
    retry_call(lambda: index.search_all(cluster.connect("node1"), timeout=5))
    log_size = len(cluster.read_log("node1"))
    cluster.restart("node0", wait=False)
    wait_until(lambda: "cannot follow the write log" in cluster.read_log("node1")[log_size:])
    with pytest.raises(flashvec.FlashvecError):
        index.search_all(cluster.connect("node1"), timeout=1)


def test_request_id_of_a_segment_that_was_damaged_temporarily_applies_once(start_cluster):
    index = start_index(start_cluster)
    cluster = index.cluster
    index.check_rows(10)
    path = index.list_segment_paths()[7]
    contents = path.read_bytes()
    restart_processes(cluster, ["controller0"], lambda: overwrite_file(path))
    # An id that was generated after the damaged write is accepted.
    request_id = f"fv-{int(time.time()) + 1}-{'0' * 32}"
    cluster.run("delete", "items", 20, timeout_ms=60_000, request_id=request_id)
    assert "repair-log" in cluster.run_failing("delete", "items", 8, request_id="delete-8")
    path.write_bytes(contents)
    assert index.delete_row(8) == 8


def test_retry_of_a_client_whose_clock_is_ahead_applies_once_beside_damage(start_cluster):
    index = start_index(start_cluster)
    cluster = index.cluster
    options = {"request_id": f"fv-{int(time.time()) + 290}-{'0' * 32}", "timeout_ms": 60_000}
    revision = cluster.run_json("delete", "items", 20, **options)["revision"]
    index.delete_row(21)
    # The second of these segments has a copy of the id.
    paths = index.list_segment_paths()[-2:]
    index.check_rows(index.delete_row(20))
    restart_processes(cluster, ["controller0"], lambda: list(map(overwrite_file, paths)))
    retry = cluster.run("delete", "items", 20, check=False, **options)
    assert retry.returncode != 0 or f"revision {revision}." in retry.stdout


@pytest.mark.parametrize("id_pattern", [f"fv-{{}}-{'0' * 32}", "own-{}"], ids=["generated", "own"])
def test_retry_applies_once_beside_damage_that_a_build_has_replaced(start_cluster, id_pattern):
    index = start_index(start_cluster)
    cluster = index.cluster
    options = {"request_id": id_pattern.format(int(time.time())), "timeout_ms": 60_000}
    cluster.run("delete", "items", 20, **options)
    index.delete_row(21)
    paths = index.list_segment_paths()[-2:]
    index.build_export(as_of_revision=index.upsert_rows([20]))
    restart_processes(cluster, ["controller0"], lambda: list(map(overwrite_file, paths)))
    assert "missing or damaged" in cluster.run_failing("delete", "items", 20, **options)
    index.check_rows(index.delete_with_new_id(22))


def test_log_is_not_repaired_beside_a_node_of_an_earlier_release(start_cluster):
    cluster = start_index(start_cluster, node_count=3).cluster
    cluster.kill("node2")
    key = "/flashvec/serving/nodes/node2"
    entry = json.loads(cluster.run_etcdctl("get", key, "-w=json").stdout)["kvs"][0]
    record = parse_message("flashvec.pb.NodeRecord", base64.b64decode(entry["value"]))
    record.ClearField("release")
    # The value is binary.
    value = record.SerializeToString().decode("latin-1")
    cluster.run_etcdctl("put", key, input=value, encoding="latin-1")
    assert "upgrade node2 first" in cluster.run_failing("repair-log", "items")
    assert "upgrade node2 first" in cluster.run_failing("adopt-store")
    cluster.restart("node2")
    cluster.run("repair-log", "items")
