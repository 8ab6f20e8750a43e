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
    options = source.export_rows()
    source.delete_row(2)
    options["as_of_revision"] = source.delete_row(0)
    assert "--allow-stale-export" in cluster.run_failing("build", "undone", **options)
    assert "--allow-stale-export" in cluster.run_failing("publish", "undone", 2)
    assert not source.client.get("undone", [0]).found[0]
    cluster.connect_admin().publish("undone", 2, allow_stale_export=True)
    assert source.client.get("undone", [0]).found[0]
    source.delete_row(3)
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


def test_single_missing_write_is_refused_unless_the_source_has_undone_an_older_one(cluster):
    source = Source(cluster, "last")
    for row in range(5):
        source.insert_row(row)
    # An export from before the last insert has the same rows.
    del source.rows[ROW_COUNT + 4]
    error = cluster.run_failing("build", "last", **source.export_rows())
    assert "lacks 1 of 1 sampled writes from revision 5 on" in error
    del source.rows[ROW_COUNT + 1]
    cluster.run("build", "last", **source.export_rows())


def test_source_may_undo_writes_at_its_earlier_rate(cluster):
    source = Source(cluster, "rate")
    for row in range(20):
        source.insert_row(row)
    for row in (3, 7, 11, 18, 19):
        del source.rows[ROW_COUNT + row]
    cluster.run("build", "rate", **source.export_rows())


@pytest.mark.parametrize("name", ["float32", "omitted"])
def test_upsert_may_differ_from_an_unchanged_attribute_of_the_export(cluster, name):
    source = Source(cluster, name)
    source.rows = {row: (VECTORS[row], float(np.float32(0.99))) for row in range(ROW_COUNT)}
    index = f"{name}_price"
    cluster.run("build", index, **source.export_rows())
    source.index = index
    attributes = {"price": [0.99] * 5} if name == "float32" else None
    # The first upsert changes the vectors, and the second does not.
    for vectors in (VECTORS[-5:], VECTORS[-5:]):
        source.client.upsert(index, range(5), vectors, attributes)
        source.rows |= {row: (vectors[row], source.rows[row][1]) for row in range(5)}
        cluster.run("build", index, **source.export_rows())


def test_unchanged_upserts_do_not_hide_lost_deletes(cluster):
    source = Source(cluster, "unchanged")
    options = source.export_rows()
    for row in range(5):
        source.delete_row(row)
        revision = source.client.upsert("unchanged", [9 + row], [VECTORS[9 + row]], {"price": [10]})
    error = cluster.run_failing("build", "unchanged", **options | {"as_of_revision": revision})
    assert "lacks 5 of 5 sampled writes" in error


def test_rows_that_another_tag_recreated_exist_only_from_that_revision(cluster, tmp_path):
    path = tmp_path / "items.parquet"
    pq.write_table(pa.table({"id": range(ROW_COUNT), "v": list(VECTORS[:ROW_COUNT])}), path)
    options = {"input": path, "metric": "l2", "k_range": "1:1"}
    cluster.run("build", "tags", model_tag="b", **options)
    client = cluster.connect()
    revision = client.delete("tags", range(5))
    error = cluster.run_failing("build", "tags", model_tag="a", as_of_revision=revision, **options)
    assert "lacks 5 of 5 sampled writes" in error
    cluster.run("build", "tags", model_tag="a", as_of_revision=0, **options)
    revision = client.upsert("tags", range(5), VECTORS[:5], model_tag="b")
    cluster.run("build", "tags", model_tag="a", as_of_revision=revision, **options)


@pytest.mark.parametrize("is_update_included", [False, True])
def test_lost_inserts_are_found_after_their_rows_were_updated(cluster, is_update_included):
    source = Source(cluster, f"updated{is_update_included:d}")
    options = source.export_rows()
    insert_revision = [source.insert_row(row) for row in range(5)][-1]
    update_revision = [source.update_row(ROW_COUNT + row) for row in range(5)][-1]
    options["as_of_revision"] = update_revision if is_update_included else insert_revision
    assert "lacks 5 of 5" in cluster.run_failing("build", source.index, **options)


def test_unchanged_rows_do_not_hide_an_earlier_lost_write(cluster):
    source = Source(cluster, "early")
    options = source.export_rows()
    source.insert_row(0)
    for ids in np.split(np.arange(ROW_COUNT), 100):
        revision = source.client.upsert("early", ids, VECTORS[ids], {"price": [10] * len(ids)})
    error = cluster.run_failing("build", "early", **options | {"as_of_revision": revision})
    assert f"such as that of id {ROW_COUNT}," in error


def test_lost_writes_are_found_before_more_ids_than_the_check_compares(cluster):
    source = Source(cluster, "distant")
    options = source.export_rows()
    source.client.delete("distant", range(100))
    # An update of an absent id changes nothing.
    for ids in np.split(10**6 + np.arange(150_000), 15):
        revision = source.client.update("distant", ids, {"price": np.zeros_like(ids)})
    error = cluster.run_failing("build", "distant", **options | {"as_of_revision": revision})
    assert "sampled writes from revision 1 on" in error


@pytest.mark.xfail(reason="older ids are only sampled", raises=AssertionError, strict=True)
def test_single_lost_write_is_found_before_more_ids_than_the_check_compares(cluster):
    source = Source(cluster, "unsampled")
    options = source.export_rows()
    source.delete_row(1)
    for ids in np.split(10**6 + np.arange(300_000), 30):
        revision = source.client.update("unsampled", ids, {"price": np.zeros_like(ids)})
    cluster.run("build", "unsampled", check=False, **options | {"as_of_revision": revision})
    assert not source.client.get("unsampled", [1], timeout=60).found[0]


@pytest.mark.xfail(
    reason="the export equals one from before the insert", raises=AssertionError, strict=True
)
def test_source_may_undo_its_last_write(cluster):
    source = Source(cluster, "undone_last")
    source.insert_row(0)
    del source.rows[ROW_COUNT]
    assert cluster.run("build", "undone_last", check=False, **source.export_rows()).returncode == 0


def test_only_changed_row_of_a_large_call_is_found(cluster):
    source = Source(cluster, "large")
    source.insert_row(0)
    options = source.export_rows()
    prices = np.where(np.arange(ROW_COUNT) == 1234, 11, 10)
    options["as_of_revision"] = source.client.update("large", range(ROW_COUNT), {"price": prices})
    assert "such as that of id 1234," in cluster.run_failing("build", "large", **options)


def test_inserted_and_deleted_row_hides_no_lost_write(cluster):
    source = Source(cluster, "transient")
    options = source.export_rows()
    source.update_row(0)
    source.insert_row(1)
    options["as_of_revision"] = source.delete_row(ROW_COUNT + 1)
    assert "such as that of id 0," in cluster.run_failing("build", "transient", **options)


def test_source_may_undo_repeated_writes(cluster):
    source = Source(cluster, "repeated")
    for row in [*range(20)] * 2:
        source.update_row(row)
    for row in (3, 7, 11, 15):
        source.rows[row] = (VECTORS[row], 10)
    cluster.run("build", "repeated", **source.export_rows())


@pytest.mark.parametrize("delete_versions", [False, True])
def test_stale_export_of_an_index_that_serves_nothing_is_refused(cluster, delete_versions):
    source = Source(cluster, f"unpublished{delete_versions:d}")
    options = source.export_rows()
    options["as_of_revision"] = source.client.delete(source.index, range(5))
    cluster.run("unpublish", source.index, delete_versions=delete_versions)
    assert "lacks 5 of 5" in cluster.run_failing("build", source.index, **options)


@pytest.mark.parametrize("method", ["insert_row", "upsert_row", "update_row", "delete_row"])
@pytest.mark.parametrize("has_later_write", [False, True])
def test_export_that_is_older_than_the_served_one_is_refused(cluster, method, has_later_write):
    source = Source(cluster, f"older_{method}{has_later_write:d}")
    old_rows = dict(source.rows)
    for row in range(10):
        getattr(source, method)(row)
    cluster.run("build", source.index, **source.export_rows())
    if has_later_write:
        # The old export has this value by coincidence.
        source.update_row(20)
        source.client.update(source.index, [20], {"price": [10]})
    source.rows = old_rows
    error = cluster.run_failing("build", source.index, **source.export_rows())
    assert "lacks 10 of" in error


def test_writes_that_the_served_export_lacks_refuse_no_later_export(cluster):
    source = Source(cluster, "accepted")
    for row in range(10):
        source.insert_row(row)
        del source.rows[ROW_COUNT + row]
    cluster.run("build", "accepted", allow_stale_export=True, **source.export_rows())
    cluster.run("build", "accepted", **source.export_rows())
    source.update_row(0)
    cluster.run("build", "accepted", **source.export_rows())
