"""`bench --groundtruth` needs k neighbors that are not denied."""

import numpy as np

from harness import generate_dataset
from harness.datasets import search_exactly


def test_file_with_too_few_allowed_neighbors_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    dataset = generate_dataset(tmp_path, 2000, dimension=16, query_count=1)
    cluster.build("items", dataset.base_path, k_range="10:10", recall_target=0.8, encoding="raw")
    (nearest_ids,), distances = search_exactly(dataset.base, dataset.queries, 12)
    path = tmp_path / "neighbors.bin"
    header_and_ids = np.array([1, len(nearest_ids), *nearest_ids], np.int32)
    path.write_bytes(header_and_ids.tobytes() + distances.astype(np.float32).tobytes())
    options = {"queries": dataset.query_path, "groundtruth": path, "k": 10}
    options |= {"rate": 50, "duration_s": 1, "timeout_ms": 60_000}

    cluster.connect_admin().deny_ids("items", nearest_ids[:2])
    assert cluster.run_json("bench", "items", **options)["recall_query_count"] == 1
    cluster.connect_admin().deny_ids("items", nearest_ids[:3])
    assert "9 neighbors that are not denied" in cluster.run_failing("bench", "items", **options)
