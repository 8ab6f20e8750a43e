"""Open bugs in the checks of input files."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

IDS = np.arange(200)
VECTORS = np.random.default_rng(1).normal(size=(len(IDS), 4)).astype(np.float32)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=1)
    path = cluster.directory / "items.parquet"
    pq.write_table(pa.table({"id": IDS, "sku": IDS[::-1], "embedding": list(VECTORS)}), path)
    cluster.run("build", "items", input=path, metric="l2", k_range="1:1", id_column="sku")
    return cluster


@pytest.mark.parametrize(
    "command",
    [
        "delete",
        "deny",
        pytest.param(
            "get",
            marks=pytest.mark.xfail(strict=True, reason="a read does not check a lone column 'id'"),
        ),
    ],
)
def test_list_with_only_the_unused_id_column_is_refused(cluster, tmp_path, command):
    path = tmp_path / "ids.csv"
    path.write_text("id\n7\n")
    assert "--id-column id" in cluster.run_failing(command, "items", ids=path)
