"""Open bugs of writes beside builds and repeated commands; see the README."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.exports import build_export
from test_model_changes import IDS, assert_vectors, embed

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
