"""Every kind of read is answered during one fault, as the manual's outage table states."""

import numpy as np

from harness.exports import build_export


def draw_mixture(row_count, dimension):
    """Returns rows of 64 Gaussians in a subspace of 12 dimensions."""
    random = np.random.default_rng(1)
    centers, basis = random.normal(size=(64, 12)), random.normal(size=(12, dimension)) / 12**0.5
    rows = centers[np.arange(row_count) % 64] + 0.3 * random.normal(size=(row_count, 12))
    return (rows @ basis).astype(np.float32)


def test_search_by_id_needs_no_store(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    # The lists of these rows fit the drive budget only without the id index.
    vectors = draw_mixture(10_000, 64)
    build_export(cluster, "items", np.arange(len(vectors)), vectors, encoding=None, k_range=None)
    client = cluster.connect()
    (cluster.directory / "store").rename(cluster.directory / "unmounted")
    assert len(client.search("items", vectors[7], 10, timeout=60).ids) == 10
    assert len(client.search("items", k=10, query_id=7, timeout=60).ids) == 10
    assert client.get("items", [7], timeout=60).found.all()
