"""The estimate of a filtered query's time, by which a node refuses it."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import flashvec
from harness import wait_until


def write_rows(path, vectors):
    ids = np.arange(len(vectors))
    pq.write_table(pa.table({"id": ids, "embedding": list(vectors), "price": ids % 1000}), path)
    return path


def test_small_queries_on_another_index_do_not_get_a_filter_refused(start_cluster, tmp_path):
    settings = {"node.queries_per_recall_audit": 0, "node.list_cache_mb": 0, "node.threads": 1}
    cluster = start_cluster(nodes=1, settings=settings | {"node.drive_profile": "reference"})
    generator = np.random.default_rng(0)
    items = generator.standard_normal((20_000, 64), np.float32)
    locations = generator.standard_normal((5000, 2), np.float32)
    cluster.build(
        "items", write_rows(tmp_path / "items.parquet", items), attribute_columns="price",
        k_range="100:100", max_excluded_ids=0, encoding="raw", copies=4,
    )  # fmt: skip
    cluster.build(
        "locations", write_rows(tmp_path / "locations.parquet", locations),
        k_range="1:1", max_excluded_ids=0,
    )  # fmt: skip
    client = cluster.connect()
    # Each reads about one list, so its time per byte is mostly the latency of the drive.
    for location in locations[:3000]:
        client.search("locations", location, 1, timeout=60)

    def is_filter_answered():
        try:
            # Fewer than k rows match, so the query reads most of the index.
            client.search("items", items[0], 100, filter={"price": 7}, timeout=0.5)
        except (flashvec.ResourceExhaustedError, flashvec.DeadlineExceededError):
            return False
        return True

    wait_until(is_filter_answered)
