"""The exact search that scores the multi-machine benchmark."""

import numpy as np

from benchmarks.fleet.dataset import MISSING_KEY, NEIGHBOR_COUNT, add_neighbors, merge_neighbors


def test_merged_blocks_give_the_nearest_of_all_rows():
    distances = np.random.default_rng(1).normal(1.3, size=(5, 20_000)).astype(np.float32)
    halves = []
    for first_ids in (range(0, 10_000, 2500), range(10_000, 20_000, 2500)):
        neighbors = np.full((5, NEIGHBOR_COUNT), MISSING_KEY)
        for first_id in first_ids:
            neighbors = add_neighbors(neighbors, distances[:, first_id : first_id + 2500], first_id)
        halves.append(neighbors)
    ids = np.sort(merge_neighbors(*halves)).astype(np.uint32)
    assert np.array_equal(ids, np.argsort(distances, kind="stable")[:, :NEIGHBOR_COUNT])
