"""The guards of a build compare its export with the served rows, including their writes."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROW_COUNT = 4000
VECTORS = np.random.default_rng(1).standard_normal((3 * ROW_COUNT, 16), np.float32)
IDS = np.arange(ROW_COUNT)
OPTIONS = {"metric": "l2", "k_range": "10:10", "max_excluded_ids": 0}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, settings={"controller.auto_compaction": False})


def export_rows(cluster, ids, vectors):
    path = cluster.directory / "export.parquet"
    pq.write_table(pa.table({"id": ids, "embedding": list(vectors)}), path)
    return {"input": path, **OPTIONS}


def build_index(cluster, index):
    cluster.run("build", index, **export_rows(cluster, IDS, VECTORS[IDS]))
    return cluster.connect()


def test_export_may_reflect_deletes_but_not_lack_further_rows(cluster):
    revision = build_index(cluster, "deleted").delete("deleted", IDS[2000:])
    options = export_rows(cluster, IDS[:1400], VECTORS[:1400]) | {"as_of_revision": revision}
    assert "--allow-shrink" in cluster.run_failing("build", "deleted", **options)
    options |= export_rows(cluster, IDS[:2000], VECTORS[:2000])
    cluster.run("build", "deleted", **options)


def test_export_that_lacks_the_inserted_rows_is_refused(cluster):
    new_ids = ROW_COUNT + IDS[:2000]
    revision = build_index(cluster, "inserted").upsert("inserted", new_ids, VECTORS[new_ids])
    options = export_rows(cluster, IDS, VECTORS[IDS]) | {"as_of_revision": revision}
    assert "--allow-shrink" in cluster.run_failing("build", "inserted", **options)
    version = cluster.run_json("build", "inserted", no_publish=True, **options)["version"]
    assert "--allow-shrink" in cluster.run_failing("publish", "inserted", version)


def test_version_is_published_after_the_served_one_has_merged_later_inserts(cluster):
    client = build_index(cluster, "grown")
    options = export_rows(cluster, IDS, VECTORS[IDS])
    version = cluster.run_json("build", "grown", no_publish=True, **options)["version"]
    new_ids = ROW_COUNT + IDS[:1000]
    client.upsert("grown", new_ids, VECTORS[new_ids])
    cluster.run("rebuild", "grown")
    cluster.run("publish", "grown", version)
    assert client.get("grown", new_ids).found.all()


def test_export_may_reflect_upserts_of_every_vector_but_no_other_space(cluster):
    vectors = VECTORS[ROW_COUNT + IDS]
    revision = build_index(cluster, "replaced").upsert("replaced", IDS, vectors)
    options = export_rows(cluster, IDS, VECTORS[-ROW_COUNT:]) | {"as_of_revision": revision}
    assert "embedding space" in cluster.run_failing("build", "replaced", **options)
    cluster.run("build", "replaced", **options | export_rows(cluster, IDS, vectors))
