"""A version is not published if its export lacks the writes up to its `--as-of-revision`."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROW_COUNT = 2000
VECTORS = np.random.default_rng(1).normal(size=(2 * ROW_COUNT, 8)).astype(np.float32)
OPTIONS = {"metric": "l2", "k_range": "1:1", "attribute_columns": "price"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, settings={"controller.auto_compaction": False})


class Source:
    """The database of an application, which also sends its changes to an index."""

    def __init__(self, cluster, index):
        self.cluster, self.index, self.client = cluster, index, cluster.connect()
        self.rows = {row: (VECTORS[row], 10) for row in range(ROW_COUNT)}
        cluster.run("build", index, **self.export_rows())

    def export_rows(self):
        """Returns the options of a build, with the current revision."""
        vectors, prices = zip(*self.rows.values(), strict=True)
        path = self.cluster.directory / f"{self.index}.parquet"
        pq.write_table(pa.table({"id": list(self.rows), "v": vectors, "price": prices}), path)
        revision = self.cluster.run_json("get-revision", self.index)["revision"]
        return {"input": path, "as_of_revision": revision, **OPTIONS}

    def upsert_row(self, row):
        self.rows[row] = (VECTORS[-1 - row % ROW_COUNT], 10)
        return self.client.upsert(self.index, [row], [self.rows[row][0]], {"price": [10]})

    def insert_row(self, row):
        return self.upsert_row(ROW_COUNT + row)

    def update_row(self, row):
        self.rows[row] = (self.rows[row][0], 11)
        return self.client.update(self.index, [row], {"price": [11]})

    def delete_row(self, row):
        del self.rows[row]
        return self.client.delete(self.index, [row])


@pytest.mark.parametrize("method", ["insert_row", "upsert_row", "update_row", "delete_row"])
def test_revision_that_was_read_after_the_export_is_refused(cluster, method):
    source = Source(cluster, method)
    write_row = getattr(source, method)
    for row in range(10):
        write_row(row)
    options = source.export_rows()
    write_row(10)
    late_revision = write_row(11)
    if method == "update_row":
        cluster.run("rebuild", method)
    error = cluster.run_failing("build", method, **options | {"as_of_revision": late_revision})
    assert f"lacks 2 of 2 sampled writes from revision {late_revision - 1} on" in error
    cluster.run("build", method, **options)


def test_refused_version_is_published_only_with_the_option(cluster):
    source = Source(cluster, "undone")
    options = source.export_rows() | {"as_of_revision": source.delete_row(0)}
    assert "--allow-stale-export" in cluster.run_failing("build", "undone", **options)
    assert "--allow-stale-export" in cluster.run_failing("publish", "undone", 2)
    assert not source.client.get("undone", [0]).found[0]
    cluster.connect_admin().publish("undone", 2, allow_stale_export=True)
    assert source.client.get("undone", [0]).found[0]
    options["as_of_revision"] = source.delete_row(1)
    cluster.run("build", "undone", allow_stale_export=True, **options)


def test_export_may_be_newer_than_the_writes(cluster):
    source = Source(cluster, "newer")
    for row in range(5):
        source.insert_row(row)
        source.update_row(row)
        source.upsert_row(10 + row)
    # The source removes one row without a write, and changes every value.
    del source.rows[ROW_COUNT]
    source.rows = {row: (1.01 * vector, 12) for row, (vector, _) in source.rows.items()}
    revision = source.delete_row(20)
    source.upsert_row(20)
    cluster.run("build", "newer", **source.export_rows() | {"as_of_revision": revision})
    # The served export has had this write.
    cluster.run("build", "newer", **source.export_rows())
    del source.rows[20]
    cluster.run("build", "newer", **source.export_rows())
