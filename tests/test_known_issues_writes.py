"""Open bugs of writes beside builds and repeated commands; see the README."""

import json
import re
import signal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
from harness.exports import build_export
from harness.runbook import SmallIndex
from test_model_changes import IDS, ROW_COUNT, assert_vectors, embed

VECTORS = embed(1, IDS)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, workers=1, settings={"controller.auto_compaction": False})


@pytest.mark.xfail(
    reason="the command validates its input before the leader sees the request id",
    raises=AssertionError,
    strict=True,
)
def test_repeated_command_succeeds_after_a_schema_change(cluster, tmp_path):
    build_export(cluster, "repeated", IDS, VECTORS, {"price": IDS, "stock": IDS})
    pq.write_table(pa.table({"id": [7], "price": [3], "stock": [5]}), tmp_path / "rows.parquet")
    options = {"input": tmp_path / "rows.parquet", "request_id": "call-1"}
    revision = cluster.run_json("update", "repeated", **options)["revision"]
    build_options = {"as_of_revision": 0, "allow_schema_change": True}
    build_export(cluster, "repeated", IDS, VECTORS, {"price": IDS}, **build_options)
    assert cluster.run_json("update", "repeated", **options)["revision"] == revision


@pytest.mark.xfail(
    reason="--skip-rows does not identify the input", raises=AssertionError, strict=True
)
def test_continuation_with_a_changed_file_skips_no_unwritten_row(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1)
    build_export(cluster, "items", IDS, VECTORS)
    path = tmp_path / "ids.npy"
    np.save(path, np.arange(3_000_000) + ROW_COUNT)
    process = cluster.spawn("delete", "items", ids=path)
    assert "Wrote 10000 of" in process.stderr.readline()
    process.send_signal(signal.SIGINT)
    row_count = json.load(process.stdout)["written_row_count"]
    options = re.search(r"--skip-rows \d+( --[a-z-]+ [\w-]+)*", process.stderr.read())[0].split()

    # Only the new file has id 0, among the skipped rows.
    np.save(path, np.arange(row_count + 1))
    continuation = cluster.run("delete", "items", *options, ids=path, check=False)
    is_deleted = not cluster.connect().get("items", [0], timeout=60).found[0]
    assert continuation.returncode != 0 or is_deleted


@pytest.mark.xfail(
    reason="a rollback does not count the missing upserts", raises=AssertionError, strict=True
)
def test_rollback_across_a_space_change_counts_the_rows_that_it_lacks(cluster):
    build_export(cluster, "spaces", IDS, VECTORS)
    build_export(cluster, "spaces", IDS, embed(2, IDS), allow_space_change=True)
    new_ids = ROW_COUNT + np.arange(37)
    cluster.connect().upsert("spaces", new_ids, embed(2, new_ids))
    rollback = cluster.run("rollback", "spaces", check=False)
    assert "37 rows" in rollback.stdout + rollback.stderr


@pytest.mark.xfail(
    reason="the type is unknown until the build has finished",
    raises=pytest.fail.Exception,
    strict=True,
)
def test_value_of_the_wrong_type_for_an_attribute_of_a_running_build_is_refused(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    build_export(cluster, "items", IDS, VECTORS, {"price": IDS})
    cluster.kill("worker0")
    build_export(cluster, "items", IDS, VECTORS, {"price": IDS, "stock": IDS}, detach=True)
    client = cluster.connect()
    client.update("items", [1], {"stock": [5]}, timeout=60)
    with pytest.raises(flashvec.InvalidArgumentError):
        client.update("items", [2], {"stock": ["many"]}, timeout=60)


@pytest.mark.xfail(
    reason="without --as-of-revision, the export may be newer than the delete",
    raises=AssertionError,
    strict=True,
)
def test_build_does_not_restore_a_deleted_row_that_another_tag_has_created_again(cluster):
    for model in (1, 2):
        build_export(cluster, "tags", IDS, embed(model, IDS), model_tag=f"v{model}")
    client = cluster.connect()
    client.delete("tags", [7])
    client.upsert("tags", [7], embed(2, [7], edition=1), model_tag="v2")
    assert not client.get("tags", [7], model_tag="v1", timeout=60).found[0]
    build_export(cluster, "tags", IDS, VECTORS, model_tag="v1", allow_missing_upserts=True)
    assert not client.get("tags", [7], model_tag="v1", timeout=60).found[0]


@pytest.mark.xfail(
    reason="only the last writes are compared with the export", raises=AssertionError, strict=True
)
def test_export_that_lacks_an_early_write_of_its_revision_is_refused(cluster):
    build_export(cluster, "stale", IDS, VECTORS)
    client = cluster.connect()
    client.upsert("stale", [ROW_COUNT], embed(1, [ROW_COUNT]))
    # These writes change no value, so the first export agrees with them.
    for ids in np.split(IDS, 500):
        revision = client.upsert("stale", ids, VECTORS[ids])
    build_export(cluster, "stale", IDS, VECTORS, as_of_revision=revision, check=False)
    assert client.get("stale", [ROW_COUNT], timeout=60).found[0]


@pytest.mark.xfail(
    reason="the request ids of writes end with their index", raises=AssertionError, strict=True
)
def test_repeated_write_does_not_apply_again_after_a_drop(cluster):
    build_export(cluster, "dropped", IDS, VECTORS)
    cluster.run("delete", "dropped", 7, request_id="call-1")
    cluster.run("drop", "dropped")
    build_export(cluster, "dropped", IDS, VECTORS)
    cluster.run("delete", "dropped", 7, request_id="call-1", check=False)
    assert cluster.connect().get("dropped", [7], timeout=60).found[0]


@pytest.mark.xfail(
    reason="every first build of a tag has the same space id", raises=AssertionError, strict=True
)
def test_reused_tag_does_not_serve_the_upserts_of_its_deleted_model(cluster):
    for model in (1, 2):
        build_export(cluster, "reused", IDS, embed(model, IDS), model_tag=f"v{model}")
    client = cluster.connect()
    for model in (1, 2):
        client.upsert("reused", [7], embed(model, [7], edition=1), model_tag=f"v{model}")
    cluster.run("unpublish", "reused", model_tag="v2", delete_versions=True)
    options = {"model_tag": "v2", "as_of_revision": 0, "allow_missing_upserts": True}
    build_export(cluster, "reused", IDS, embed(3, IDS), **options)
    assert_vectors(client, "reused", [7], embed(3, [7]), model_tag="v2")


@pytest.mark.xfail(
    reason="a new leader skips the request ids of a damaged segment",
    raises=AssertionError,
    strict=True,
)
def test_request_id_of_a_segment_that_was_damaged_temporarily_applies_once(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    index = SmallIndex(cluster)
    for row_id in range(5):
        revision = index.delete_row(row_id)
    index.check_rows(revision)
    path = index.list_segment_paths()[-1]
    contents = path.read_bytes()
    cluster.kill("controller0", signal.SIGTERM)
    path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
    cluster.restart("controller0")
    # The leader may refuse writes during the damage.
    cluster.run("delete", "items", 5, check=False, timeout_ms=60_000)
    path.write_bytes(contents)
    assert index.delete_row(4) == revision
