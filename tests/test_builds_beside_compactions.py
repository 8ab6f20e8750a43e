"""Builds and compactions do not block each other, and commands follow a version's compactions."""

import functools

import numpy as np
import pytest

import flashvec
from harness import wait_until, write_matrix
from test_versions_with_writes import ROW_COUNT, start_mirrored_index

# Only the RAM of the writes starts a compaction.
SMALL_BUDGET = {"node.write_memory_mb": 4, "controller.compaction_changed_share": 100}
# The controller estimates the RAM of one upsert of all rows at 260 KB.
CALLS_PER_BUDGET = 16


@pytest.fixture
def start_index(start_cluster):
    return functools.partial(start_mirrored_index, start_cluster)


def list_builds(index):
    return index.cluster.run_json("builds", "items")["builds"]


def wait_for_compaction_of(index, version):
    """Returns the number of the first one, once it has started."""

    def find_compaction():
        builds = list_builds(index)
        return next((b["version"] for b in builds if b["compacted_version"] == version), None)

    return wait_until(find_compaction)


def replace_all_rows(index, call_count):
    """Repeats each call until the nodes have the RAM for it."""
    ids = list(range(ROW_COUNT))

    def try_upsert():
        vectors = index.draw_vectors(ROW_COUNT)
        try:
            index.revision = index.client.upsert("items", ids, vectors, {"price": [3] * ROW_COUNT})
        except flashvec.ResourceExhaustedError:
            return False
        index.rows = {i: (vector, 3) for i, vector in zip(ids, vectors, strict=True)}
        return True

    for _ in range(call_count):
        wait_until(try_upsert)


def compact_served_version(index):
    version = index.get_versions()["serving"]["version"]
    index.write_rows(200)
    return index.wait_for_compaction("serving", version)


def test_compaction_is_published_while_an_earlier_build_runs(start_index):
    index = start_index()
    index.cluster.kill("worker0")
    path = index.cluster.directory / "large.fbin"
    write_matrix(path, index.draw_vectors(300_000))
    options = {"attribute_columns": "", "allow_schema_change": True, "allow_space_change": True}
    index.cluster.build("items", path, detach=True, priority=1, **options)
    index.write_rows(200)
    wait_for_compaction_of(index, 1)
    index.cluster.start()
    wait_until(lambda: index.get_versions()["serving"]["version"] != 1)
    assert index.check_rows() == 3
    index.cluster.run("cancel", "items", 2)


@pytest.mark.parametrize("arguments", [["recalibrate"], ["reshard"], ["rebuild", "--retrain"]])
def test_correction_does_not_delay_a_compaction_and_is_published(start_index, arguments):
    index = start_index()
    index.cluster.kill("worker0")
    index.cluster.run(arguments[0], "items", *arguments[1:], detach=True, priority=1)
    index.write_rows(200)
    wait_for_compaction_of(index, 1)
    index.cluster.start()
    assert index.cluster.run_json("attach", "items", 2)["state"] == "published"
    serving = index.get_versions()["serving"]
    assert 2 in [serving["version"], *serving["replaced_versions"]]
    index.check_rows()


def test_stored_version_is_published_after_writes_beyond_the_budget(start_index):
    index = start_index(SMALL_BUDGET)
    index.build_version(no_publish=True, **index.export_rows())
    replace_all_rows(index, CALLS_PER_BUDGET * 5 // 2)
    index.cluster.run("publish", "items", 2)
    serving = index.get_versions()["serving"]
    assert serving["replaced_versions"][0] == serving["summary"]["input_version"] == 2
    index.check_rows()
    index.admin.rollback("items")
    index.check_rows()


def test_build_is_compacted_before_its_publication_despite_a_change_of_leader(start_index):
    index = start_index(SMALL_BUDGET | {"controller.auto_compaction": False})
    cluster = index.cluster
    cluster.kill("worker0")
    index.build_version(detach=True, **index.export_rows())
    replace_all_rows(index, CALLS_PER_BUDGET // 2)
    cluster.start()
    compaction = wait_for_compaction_of(index, 2)
    cluster.kill("controller0")
    cluster.start()
    assert cluster.run_json("attach", "items", 2)["state"] == "published"
    assert index.check_rows() == compaction
    assert len(list_builds(index)) == 3


@pytest.mark.parametrize("command", [["unload", "items", 3], ["rollback", "items"]])
def test_later_command_ends_a_publication_that_waits_for_its_compaction(start_index, command):
    index = start_index({**SMALL_BUDGET, "node.write_memory_mb": 8})
    cluster = index.cluster
    index.build_version(**index.export_rows())
    index.build_version(no_publish=True, **index.export_rows())
    cluster.kill("worker0")
    replace_all_rows(index, CALLS_PER_BUDGET * 3 // 4)
    publication = cluster.spawn("publish", "items", 3)
    wait_for_compaction_of(index, 3)
    cluster.run(*command)
    assert "was not loaded" in "".join(publication.communicate(timeout=120))
    assert publication.returncode == 1


def test_compaction_whose_version_is_deleted_is_cancelled(start_index):
    index = start_index({**SMALL_BUDGET, "node.write_memory_mb": 8})
    cluster = index.cluster
    index.build_version(no_publish=True, **index.export_rows())
    cluster.kill("worker0")
    replace_all_rows(index, CALLS_PER_BUDGET * 3 // 4)
    publication = cluster.spawn("publish", "items", 2)
    compaction = wait_for_compaction_of(index, 2)
    publication.kill()
    publication.communicate()
    cluster.run("unpublish", "items", delete_versions=True)
    # The next leader starts the compaction again, and finds that its version is gone.
    cluster.kill("controller0")
    cluster.start()
    cluster.run("attach", "items", compaction, check=False)
    states = {build["version"]: build["state"] for build in list_builds(index)}
    assert states[compaction] == "cancelled"


def test_commands_find_a_build_whose_version_has_expired(start_index):
    index = start_index({"controller.stored_versions": 1})
    cluster = index.cluster
    path = cluster.directory / "canary.fbin"
    write_matrix(path, index.draw_vectors(20))
    options = index.export_rows() | {"canary_queries": path, "request_id": "day-2"}
    index.build_version(**options)
    while 2 in {info.version for info in index.admin.get_index("items").versions}:
        compact_served_version(index)
    assert index.build_version(**options)["state"] == "published"
    cluster.run("verify", "items", 2)


def test_canary_check_follows_a_compaction_of_the_canary(start_index):
    index = start_index(SMALL_BUDGET)
    cluster = index.cluster
    path = cluster.directory / "canary.fbin"
    write_matrix(path, index.draw_vectors(600))
    options = index.export_rows() | {"attribute_columns": "price", "k_range": "10:20"}
    job = cluster.spawn("build", "items", canary_queries=path, allow_schema_change=True, **options)
    wait_until(lambda: "canary" in index.get_versions())
    # They change no row, so the exact neighbors stay known.
    ids = np.arange(10_000) + 2 * ROW_COUNT
    for _ in range(2):
        index.client.update("items", ids, {"price": ids % 4})
    output = job.communicate(timeout=300)
    assert job.returncode == 0, output
    assert index.get_versions()["serving"]["summary"]["input_version"] == 2


def test_reshard_ignores_a_few_live_queries(start_index):
    index = start_index()
    index.check_rows()
    assert index.cluster.run_json("reshard", "items")["state"] == "published"
