"""A rebuild after writes serves exactly the live rows, with or without new training."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.datasets import generate_dataset, search_exactly
from harness.recall import assert_promise_holds

ROW_COUNT = 9000
K = 100


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    settings = {"controller.auto_compaction": False, "controller.replicas": 1}
    return start_module_cluster(nodes=2, settings=settings)


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("data"), ROW_COUNT + 600, dimension=16)


def build_index(cluster, dataset, index):
    ids = np.arange(ROW_COUNT)
    path = cluster.directory / f"{index}.parquet"
    pq.write_table(pa.table({"id": ids, "v": list(dataset.base[ids]), "price": ids % 4}), path)
    options = {"k_range": f"{K}:{K}", "max_excluded_ids": 0, "attribute_columns": "price"}
    cluster.build(index, path, queries=dataset.learn_path, shards=2, **options)


def rebuild_index(cluster, index, *options):
    """Returns whether the rebuild trained new lists."""
    stages = cluster.run_json("rebuild", index, *options)["stages"]
    return any(stage["name"] == "train" for stage in stages)


def assert_live_ids(cluster, index, expected_ids):
    path = cluster.directory / "ids.u64bin"
    cluster.run("export-ids", index, output=path)
    assert sorted(np.fromfile(path, np.uint64, offset=8)) == sorted(expected_ids)
    assert cluster.run_json("verify", index)["live_row_count"] == len(expected_ids)


def assert_recall(client, index, ids, vectors, queries, **options):
    nearest, _ = search_exactly(vectors, queries, K)
    results = client.search_batch(index, queries, K, timeout=60, **options)
    pairs = zip(nearest, results, strict=True)
    recalls = [np.isin(ids[rows], result.ids).mean() for rows, result in pairs]
    assert_promise_holds(np.array(recalls), K)


def test_few_writes_reuse_the_lists_and_a_new_topic_is_found(cluster, dataset):
    build_index(cluster, dataset, "items")
    client = cluster.connect()
    new_ids = 2**20 + np.arange(600)
    client.upsert("items", new_ids, dataset.base[ROW_COUNT:], {"price": [99] * 600})
    client.update("items", range(600, 900), {"price": [99] * 300})
    client.delete("items", range(600))
    ids, vectors = np.r_[600:ROW_COUNT, new_ids], dataset.base[600:].astype(np.float32)
    assert_live_ids(cluster, "items", ids)
    assert not rebuild_index(cluster, "items")
    assert_live_ids(cluster, "items", ids)
    assert_recall(client, "items", ids, vectors, dataset.queries)
    rows = (ids < 900) | (ids >= ROW_COUNT)
    assert_recall(client, "items", ids[rows], vectors[rows], dataset.queries, filter={"price": 99})

    noise = np.random.default_rng(0).normal(size=(2100, 16))
    topic = (vectors.mean(0) + vectors.std() * (3 * noise[0] + noise / 10)).astype(np.float32)
    topic_ids = ROW_COUNT + np.arange(2000)
    client.upsert("items", topic_ids, topic[:2000])
    rebuild_index(cluster, "items")
    assert_recall(
        client, "items", np.r_[ids, topic_ids], np.r_[vectors, topic[:2000]], topic[2000:]
    )


def test_index_without_rows_is_compacted_and_accepts_upserts(cluster, dataset):
    build_index(cluster, dataset, "emptied")
    client = cluster.connect()

    def assert_answers(expected_ids):
        assert_live_ids(cluster, "emptied", expected_ids)
        for conditions in (None, {"price": 1}):
            result = client.search("emptied", dataset.queries[0], K, filter=conditions, timeout=60)
            assert result.ids.tolist() == expected_ids

    client.delete("emptied", range(ROW_COUNT))
    rebuild_index(cluster, "emptied")
    assert_answers([])
    client.upsert("emptied", [7], dataset.base[:1], {"price": [1]})
    assert_answers([7])
    rebuild_index(cluster, "emptied")
    assert_answers([7])


def build_and_upsert(cluster, index, metric, vectors, base_count, logged_queries):
    paths = [cluster.directory / f"{index}-{name}.npy" for name in ("rows", "queries")]
    np.save(paths[0], vectors[:base_count])
    np.save(paths[1], logged_queries)
    cluster.build(
        index, paths[0], metric, k_range="10:100", queries=paths[1], allow_unrelated_queries=True
    )
    cluster.connect().upsert(index, range(base_count, len(vectors)), vectors[base_count:])


def measure_written_recall(cluster, index, metric, vectors, base_count, queries, k=50):
    rows = vectors.astype(np.float64)
    distances = -queries @ rows.T + (0 if metric == "ip" else (rows**2).sum(axis=1) / 2)
    nearest = np.argpartition(distances, k, axis=1)[:, :k]
    results = cluster.connect().search_batch(index, queries, k, timeout=60)
    pairs = zip(nearest, results, strict=True)
    is_found = np.array([np.isin(ids, result.ids) for ids, result in pairs])
    assert is_found.mean() >= 0.9
    assert (nearest >= base_count).sum() > 200
    return is_found[nearest >= base_count].mean()


@pytest.mark.parametrize("metric", ["ip", "l2"])
@pytest.mark.parametrize("options", [(), ("--retrain",)], ids=["compaction", "retraining"])
def test_written_rows_of_another_covariance_keep_the_target(cluster, metric, options):
    index = f"covariance-{metric}-{len(options)}"
    generator = np.random.default_rng(1)
    vectors = generator.normal(size=(10_300, 32)).astype(np.float32)
    vectors[:10_000, 16:] *= 0.02
    queries = generator.normal(size=(2500, 32)).astype(np.float32)
    build_and_upsert(cluster, index, metric, vectors, 10_000, queries[1000:])
    rebuild_index(cluster, index, *options)
    assert measure_written_recall(cluster, index, metric, vectors, 10_000, queries[:1000]) >= 0.9
    # The rows remain written ones in a rebuild that has no upserts of its own.
    cluster.connect().delete(index, [2**40])
    rebuild_index(cluster, index)
    assert measure_written_recall(cluster, index, metric, vectors, 10_000, queries[:1000]) >= 0.9


def test_inner_product_rows_with_an_offset_are_compacted_without_training(cluster):
    generator = np.random.default_rng(2)
    scales = np.geomspace(0.2, 5, 16)
    vectors = ((generator.normal(size=(21_000, 16)) + 30) * scales).astype(np.float32)
    queries = (generator.normal(size=(2500, 16)) / scales).astype(np.float32)
    build_and_upsert(cluster, "offset", "ip", vectors, 20_000, queries[1000:])
    assert not rebuild_index(cluster, "offset")
    assert measure_written_recall(cluster, "offset", "ip", vectors, 20_000, queries[:1000]) >= 0.9
