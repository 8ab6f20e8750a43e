"""`bench` scores each answer against k neighbors that were not denied at its time."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness import generate_dataset
from harness.datasets import search_exactly


def write_ground_truth(path, ids, distances):
    header_and_ids = np.array([1, len(ids), *ids], np.int32)
    path.write_bytes(header_and_ids.tobytes() + distances.astype(np.float32).tobytes())
    return path


def test_file_with_too_few_allowed_neighbors_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    dataset = generate_dataset(tmp_path, 2000, dimension=16, query_count=1)
    cluster.build("items", dataset.base_path, k_range="10:10", recall_target=0.8, encoding="raw")
    (nearest_ids,), distances = search_exactly(dataset.base, dataset.queries, 12)
    path = write_ground_truth(tmp_path / "neighbors.bin", nearest_ids, distances)
    options = {"queries": dataset.query_path, "groundtruth": path, "k": 10}
    options |= {"rate": 50, "duration_s": 1, "timeout_ms": 60_000}

    cluster.connect_admin().deny_ids("items", nearest_ids[:2])
    assert cluster.run_json("bench", "items", **options)["recall_query_count"] == 1
    cluster.connect_admin().deny_ids("items", nearest_ids[:3])
    assert "9 neighbors that are not denied" in cluster.run_failing("bench", "items", **options)


def test_filtered_file_with_fewer_neighbors_than_the_answer_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    dataset = generate_dataset(tmp_path, 2000, dimension=16, query_count=1)
    items = tmp_path / "items.parquet"
    pq.write_table(
        pa.table({"id": range(2000), "price": range(2000), "v": list(dataset.base)}), items
    )
    cluster.build("items", items, k_range="10:10", encoding="raw", attribute_columns="price")
    (ids,), distances = search_exactly(dataset.base[:5], dataset.queries, 5)
    options = {"groundtruth": write_ground_truth(tmp_path / "neighbors.bin", ids, distances)}
    options |= {"queries": dataset.query_path, "k": 10}
    options |= {"rate": 50, "duration_s": 1, "timeout_ms": 60_000}

    report = cluster.run_json("bench", "items", filter='{"price": {"$lt": 5}}', **options)
    assert report["recall_query_count"] == 1
    cluster.connect_admin().deny_ids("items", ids)
    error = cluster.run_failing("bench", "items", filter='{"price": {"$lt": 999}}', **options)
    assert "has 0 neighbors of query 0" in error


def test_ids_denied_during_a_run_are_not_misses(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    dataset = generate_dataset(tmp_path, 2000, dimension=16, query_count=1000)
    cluster.build("items", dataset.base_path, k_range="10:10", encoding="raw")
    options = {"queries": dataset.query_path, "k": 10, "zipf": 0, "timeout_ms": 60_000}
    bench = cluster.spawn("bench", "items", rate=50, duration_s=8, **options)
    assert any("Sending load" in line for line in bench.stderr)
    for first_id in (0, 1):
        cluster.connect_admin().deny_ids("items", np.arange(first_id, 2000, 3))
    output, errors = bench.communicate(timeout=600)
    assert bench.returncode == 0, errors
    assert json.loads(output)["recall_mean"] > 0.7
