"""`deny` and `allow` with the longest id lists."""

import numpy as np
import pytest

import flashvec
from harness import generate_dataset
from harness.served_index import ServedIndex


def test_ten_million_ids_are_one_change(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1, drives_per_node=1)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    ids = np.arange(10_000_000, dtype=np.uint64) + (1 << 60)
    path = tmp_path / "ids.npy"
    np.save(path, ids)
    denied_ids = [7, *ids[[0, 5_000_000, -1]].tolist()]
    revision = index.admin.deny_ids(index.name, denied_ids).denylist_revision
    result = cluster.run_json("allow", index.name, ids=path, request_id="first")
    assert (result["denied_id_count"], result["denylist_revision"]) == (1, revision + 1)

    index.admin.deny_ids(index.name, denied_ids)
    assert index.admin.allow_ids(index.name, ids, request_id="first").denied_id_count == 4
    assert index.admin.allow_ids(index.name, ids).denied_id_count == 1
    assert "the limit is 1000000" in cluster.run_failing("deny", index.name, ids=path)
    with pytest.raises(flashvec.InvalidArgumentError, match="11000000 ids exceed"):
        index.admin.allow_ids(index.name, np.arange(11_000_000))
