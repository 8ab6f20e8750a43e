"""Open bugs of input files; see "Known issues" in README.md."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

VECTORS = np.random.default_rng(0).normal(size=(120, 4)).astype(np.float32)
OPTIONS = {"metric": "l2", "encoding": "raw", "k_range": "1:2"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1)


@pytest.mark.xfail(reason="the names of the parts do not state their count", strict=True)
def test_export_without_its_last_part_is_refused(cluster, tmp_path):
    for number, part in enumerate(np.split(VECTORS, 3)[:-1]):
        np.save(tmp_path / f"part-{number}.npy", part)
    cluster.run_failing("build", "partial", input=tmp_path, **OPTIONS)


@pytest.mark.xfail(reason="another job's part has the same number", strict=True)
def test_export_of_two_jobs_with_a_missing_part_is_refused(cluster, tmp_path):
    for name, part in zip(("00000-a", "00000-b", "00001-a"), np.split(VECTORS, 3), strict=True):
        np.save(tmp_path / f"part-{name}.npy", part)
    (tmp_path / ".part-00001-b.npy.crc").touch()
    cluster.run_failing("build", "appended", input=tmp_path, **OPTIONS)


@pytest.mark.xfail(reason="the header of an unnamed pandas Series is a valid id", strict=True)
def test_header_of_an_unnamed_series_is_not_denied(cluster, tmp_path):
    np.save(tmp_path / "items.npy", VECTORS)
    cluster.build("items", tmp_path / "items.npy", **OPTIONS)
    (tmp_path / "series.csv").write_text("0\n17\n")
    cluster.run("deny", "items", ids=tmp_path / "series.csv")
    assert cluster.search("items", tmp_path / "items.npy", 1)[0]["ids"] == [0]


@pytest.mark.xfail(reason="all ids of a command are sent in one request", strict=True)
def test_allow_accepts_a_list_of_three_million_ids(cluster, tmp_path):
    np.save(tmp_path / "items.npy", VECTORS)
    cluster.build("allowed", tmp_path / "items.npy", **OPTIONS)
    np.save(tmp_path / "ids.npy", np.arange(3_000_000, dtype=np.uint64) + (1 << 60))
    cluster.run("allow", "allowed", ids=tmp_path / "ids.npy")


@pytest.mark.xfail(reason="each build infers a partition column's type anew", strict=True)
def test_partition_attribute_keeps_its_type_between_builds(cluster, tmp_path):
    for month in ("09", "10", "11"):
        (tmp_path / f"month={month}").mkdir()
        pq.write_table(pa.table({"v": list(VECTORS)}), tmp_path / f"month={month}/a.parquet")
    for months in (("09", "10"), ("10", "11")):
        inputs = [tmp_path / f"month={month}" for month in months]
        cluster.build("months", inputs, attribute_columns="month", **OPTIONS)
    assert cluster.connect().search("months", VECTORS[0], 1, filter={"month": "10"}).ids == [0]


@pytest.mark.xfail(reason="a lone temporary file is recognized only under some names", strict=True)
def test_directory_with_only_a_temporary_file_is_refused(cluster, tmp_path):
    for name in ("us", "za"):
        (tmp_path / name).mkdir()
    np.save(tmp_path / "us/data_0.npy", VECTORS)
    (tmp_path / "za/.data_0.npy.Ab3xYz").touch()
    cluster.run_failing("build", "copied", input=tmp_path, **OPTIONS)


@pytest.mark.xfail(reason="a skipped file is judged by its first row", strict=True)
def test_search_skips_no_json_file_with_a_null_first_row(cluster, tmp_path):
    queries = tmp_path / "queries"
    queries.mkdir()
    np.save(queries / "b.npy", VECTORS)
    cluster.build("searched", queries / "b.npy", **OPTIONS)
    (queries / "a.json").write_text('{"v": null}\n{"v": [1, 2, 3, 4]}\n')
    cluster.run_failing("search", "searched", queries=queries, k=1, output=tmp_path / "r.jsonl")
