"""The recall promise on a running cluster: across k, versions and changes in traffic."""

import itertools
import time

import numpy as np

from harness import generate_dataset, read_matrix, search_exactly, wait_until, write_matrix

TARGET = 0.9


def measure_recalls(client, base, queries, k, first_id=0):
    """Returns the recall of each query under the inner product, and the versions that answered."""
    exact_rows, _ = search_exactly(base, queries, k, "ip")
    results = client.search_batch("items", queries, k=k, timeout=60)
    recalls = [
        np.isin(result.ids, rows + first_id).mean()
        for result, rows in zip(results, exact_rows, strict=True)
    ]
    return np.array(recalls), {result.version for result in results}


def assert_promise_holds(recalls, k):
    """Allows for the sampling noise of the test's own queries."""
    assert recalls.mean() + 2 * recalls.std() / np.sqrt(len(recalls)) >= TARGET, f"k={k}"
    if k >= 1000:
        assert np.mean(recalls < TARGET - 0.1) <= 0.01 + 2 * np.sqrt(0.01 / len(recalls))


def get_versions(cluster):
    return {info["state"]: info for info in cluster.run_json("versions", "items")["versions"]}


def test_inner_product_with_log_normal_norms_and_negative_scores(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4)
    dataset = generate_dataset(tmp_path, 50_000, query_count=400, norm_sigma=1)
    base, learn, queries = np.array(dataset.base), read_matrix(dataset.learn_path), dataset.queries
    # Every fourth query has a negative inner product with every item.
    base[:, 0] = np.linalg.norm(base, axis=1)
    learn, queries = np.array(learn), np.array(queries)
    for matrix in (learn, queries):
        matrix[::4, 0] = -1.5 * np.linalg.norm(matrix[::4], axis=1)
    assert (queries[::4] @ base.T).max() < 0
    write_matrix(tmp_path / "items.fbin", base)
    write_matrix(tmp_path / "log.fbin", learn)

    cluster.build(
        "items", tmp_path / "items.fbin", "ip", queries=tmp_path / "log.fbin", k_range="1:1000"
    )
    client = cluster.connect()
    for k in (1, 10, 100, 537, 1000):
        assert_promise_holds(measure_recalls(client, base, queries, k)[0], k)


def test_excluded_ids_leave_k_results_at_the_target(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4)
    dataset = generate_dataset(tmp_path, 30_000)
    cluster.build("items", dataset.base_path, "ip", queries=dataset.learn_path, k_range="1000:1000")
    client = cluster.connect()
    exact_rows, _ = search_exactly(dataset.base, dataset.queries, 1200, "ip")
    recalls = []
    for query, rows in zip(dataset.queries, exact_rows, strict=True):
        ids = client.search("items", query, k=1000, timeout=60, exclude_ids=rows[:200]).ids
        assert len(ids) == 1000
        assert not np.isin(ids, rows[:200]).any()
        recalls.append(np.isin(ids, rows[200:]).mean())
    assert_promise_holds(np.array(recalls), 1000)


def test_promise_holds_across_versions_with_churn_drift_and_rotation(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4)
    client = cluster.connect()
    row_count = 20_000
    for day in range(3):
        first_id = day * row_count // 10
        space = {"drift": 0.1 * day, "rotation_seed": day}
        dataset = generate_dataset(tmp_path / str(day), first_id + row_count, **space)
        base = dataset.base[first_id:]
        base_path, ids_path = tmp_path / f"{day}.npy", tmp_path / f"{day}-ids.npy"
        np.save(base_path, base)
        np.save(ids_path, np.arange(first_id, first_id + row_count))
        options = {"ids": ids_path, "queries": dataset.learn_path, "k_range": "10:1000"}
        version = cluster.build("items", base_path, "ip", **options)["version"]
        for k in (10, 1000):
            recalls, versions = measure_recalls(client, base, dataset.queries, k, first_id)
            assert versions == {version}
            assert_promise_holds(recalls, k)


def test_recalibration_restores_recall_after_queries_get_harder(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4, settings={"node.queries_per_recall_audit": 20})
    dataset = generate_dataset(tmp_path / "usual", 60_000, dimension=64)
    hard = generate_dataset(tmp_path / "hard", 1, dimension=64, query_count=400, query_hardness=1)
    traffic = np.array_split(read_matrix(hard.learn_path), 50)
    client = cluster.connect()
    for _ in range(2):
        cluster.build("items", dataset.base_path, "ip", queries=dataset.learn_path, k_range="30:30")
    recalls, versions = measure_recalls(client, dataset.base, hard.queries, 30)
    assert versions == {2}
    assert recalls.mean() < TARGET - 0.02

    batches = itertools.cycle(traffic)
    wait_until(lambda: client.search_batch("items", next(batches), k=30, timeout=60)[0].version > 2)
    recalls, versions = measure_recalls(client, dataset.base, hard.queries, 30)
    assert_promise_holds(recalls, 30)
    versions = get_versions(cluster)
    assert versions["serving"]["summary"]["build_version"] == 2
    assert versions["standby"]["version"] == 1


def test_build_without_queries_uses_the_live_sample_of_its_model_tag(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4)
    dataset = generate_dataset(tmp_path, 3000)
    warning = "base vectors only"

    def build_and_describe(model_tag):
        options = {"input": dataset.base_path, "metric": "ip", "k_range": "10:10"}
        process = cluster.run("build", "items", model_tag=model_tag, **options)
        return process.stdout + process.stderr

    assert warning in build_and_describe("a")
    assert warning in cluster.run("status").stdout
    client = cluster.connect()
    # A node samples at most one query in 5 ms.
    for query in read_matrix(dataset.learn_path)[:400]:
        client.search("items", query, k=10, timeout=60)
        time.sleep(0.006)
    assert warning not in build_and_describe("a")
    recall = get_versions(cluster)["serving"]["summary"]["recall"]
    assert not recall["is_verified_on_base_vectors_only"]
    assert warning in build_and_describe("b")


def test_version_with_too_coarse_codes_is_refused_while_the_old_one_serves(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4)
    dataset = generate_dataset(tmp_path, 10_000)
    options = {"input": dataset.base_path, "metric": "ip", "k_range": "10:10"}
    cluster.run("build", "items", **options)
    error = cluster.run_failing("build", "items", bits_per_dimension=1, **options)
    assert "no list count keeps the recall promise with target 0.9 at k=10" in error
    assert {row["version"] for row in cluster.search("items", dataset.query_path, 10)} == {1}
