"""A repeated `upsert` or `update` command reports its first run after a change of the schema."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.exports import build_export
from test_model_changes import IDS, embed

VECTORS = embed(1, IDS)
ATTRIBUTES = {"price": IDS, "stock": IDS}
NEW_ATTRIBUTES = {
    "removed": {"price": IDS},
    "retyped": {"price": IDS, "stock": IDS % 2 == 0},
    "added": ATTRIBUTES | {"size": IDS},
}
# These take three calls.
WRITTEN_IDS = np.arange(25_000)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, workers=1, settings={"controller.auto_compaction": False})


def write_rows(path, ids, **columns):
    pq.write_table(pa.table({"id": ids, "price": ids + 1, "stock": ids + 2, **columns}), path)
    return {"input": path, "request_id": "command-1"}


def change_schema(cluster, index, attributes):
    options = {"as_of_revision": 0, "allow_schema_change": True}
    build_export(cluster, index, IDS, VECTORS, attributes, **options)


@pytest.mark.parametrize(
    ("command", "change"),
    [("update", "removed"), ("update", "retyped"), *(("upsert", name) for name in NEW_ATTRIBUTES)],
)
def test_repeated_command_succeeds_after_a_schema_change(cluster, tmp_path, command, change):
    index = f"{command}-{change}"
    build_export(cluster, index, IDS, VECTORS, ATTRIBUTES)
    if command == "update":
        options = write_rows(tmp_path / "rows.parquet", WRITTEN_IDS)
    else:
        options = write_rows(tmp_path / "rows.parquet", IDS, embedding=list(VECTORS), size=IDS)
    revision = cluster.run_json(command, index, **options)["revision"]
    change_schema(cluster, index, NEW_ATTRIBUTES[change])
    assert cluster.run_json(command, index, **options)["revision"] == revision
    assert cluster.connect().get_revision(index) == revision


def test_command_with_rows_that_the_first_run_did_not_write_is_refused(cluster, tmp_path):
    build_export(cluster, "partial", IDS, VECTORS, ATTRIBUTES)
    path = tmp_path / "rows.parquet"
    revision = cluster.run_json("update", "partial", **write_rows(path, WRITTEN_IDS[:20_000]))[
        "revision"
    ]
    change_schema(cluster, "partial", NEW_ATTRIBUTES["removed"])
    options = write_rows(path, WRITTEN_IDS)
    assert "at least the first 20000 rows" in cluster.run_failing("update", "partial", **options)
    options = write_rows(path, WRITTEN_IDS[:20_000] + 1)
    assert "rows of another input" in cluster.run_failing("update", "partial", **options)
    options["request_id"] = "command-2"
    assert "earlier run" not in cluster.run_failing("update", "partial", **options)
    assert cluster.connect().get_revision("partial") == revision
