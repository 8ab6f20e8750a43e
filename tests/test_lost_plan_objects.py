"""The store loses objects that the controller wrote for the tasks of a running stage."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np


def test_lost_plan_objects_are_written_again(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    input_path = tmp_path / "items.npy"
    np.save(input_path, np.random.default_rng(0).normal(size=(2000, 4)))
    deleted_paths = set()
    with ThreadPoolExecutor(1) as executor:
        build = executor.submit(cluster.build, "items", input_path, "l2", k_range="1:10")
        while not build.done():
            # The blob directories and the draft manifest.
            for path in (
                set(cluster.directory.glob("store/builds/*/*/plan/d*-" + "?" * 16)) - deleted_paths
            ):
                path.unlink(missing_ok=True)
                deleted_paths.add(path)
            time.sleep(0.001)
    assert deleted_paths
    assert build.result()["vector_count"] == 2000
