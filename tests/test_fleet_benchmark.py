"""The exact search that scores the multi-machine benchmark."""

import numpy as np

from benchmarks.fleet.breakdown import read_stages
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


def test_breakdown_uses_the_first_attempt_of_each_task(tmp_path):
    prefix = "[flashvec] [info] builds/items/1-ab"
    logs = {
        "c/controller.log": [
            f"[2027-01-01 00:00:10.000] {prefix}: stage scan committed 2 of 2 tasks "
            "in 10.00 s with 3"
        ],
        "a/worker0.log": [
            f"[2027-01-01 00:00:04.000] {prefix}/attempts/0/0-a1 took 4.00 s, 3.00 CPU s, "
            "and 1 reads of 5 bytes"
        ],
        "b/worker0.log": [
            f"[2027-01-01 00:00:09.000] {prefix}/attempts/0/0-b1 took 1.00 s, 1.00 CPU s, "
            "and 1 reads of 5 bytes",
            f"[2027-01-01 00:00:10.000] {prefix}/attempts/0/1-b2 took 8.00 s, 6.00 CPU s, "
            "and 1 reads of 7 bytes",
        ],
    }
    for name, lines in logs.items():
        (tmp_path / name).parent.mkdir()
        (tmp_path / name).write_text("\n".join(lines))
    (stage,) = read_stages(tmp_path, "builds/items/1-")
    assert (stage.name, stage.end_time - stage.start_time) == ("scan", 10)
    assert [
        (attempt.host, attempt.start_time - stage.start_time, attempt.cpu_s, attempt.read_bytes)
        for attempt in stage.attempts
    ] == [("a", 0, 3, 5), ("b", 2, 6, 7)]
    assert read_stages(tmp_path, "builds/items/2-") == []
