"""Versions of every stored format refuse the queries that float32 cannot rank."""

import numpy as np
import pytest

import flashvec
import test_compatibility
from harness import read_matrix
from test_distance_resolution import REFUSAL

cluster = test_compatibility.cluster
release_directory = test_compatibility.release_directory


def test_extreme_queries_are_refused(cluster, release_directory):
    cluster.start()
    cluster.run("publish", "items", 1)
    cluster.run("publish", "tagged", 2)
    client = cluster.connect()
    query = np.float64(read_matrix(release_directory / "queries.fbin")[0])
    for index, answered_scale, refused_scale in (("items", 1e-30, 1e-43), ("tagged", 1, 1e7)):
        result = client.search(index, np.float32(answered_scale * query), 10, timeout=60)
        assert len(result.ids) == 10
        with pytest.raises(flashvec.InvalidArgumentError, match=REFUSAL):
            client.search(index, np.float32(refused_scale * query), 10, timeout=60)
