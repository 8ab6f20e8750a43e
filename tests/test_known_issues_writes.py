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
