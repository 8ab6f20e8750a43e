"""`set-quota` reserves and limits the drive space of an index."""

import pytest

import flashvec
from harness import generate_dataset
from harness.served_index import ServedIndex

MIB = 1 << 20


def get_served_bytes(index):
    return sum(shard.list_bytes * len(shard.ready_nodes) for shard in index.get_served_shards())


def test_quota_shrinks_builds_refuses_larger_versions_and_reserves_space(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, drives_per_node=1, drive_size_mb=256)
    dataset = generate_dataset(tmp_path, 20_000, dimension=32)
    index, other = ServedIndex(cluster, dataset), ServedIndex(cluster, dataset, "other")
    admin = index.admin
    index.build_version()
    quota_bytes = get_served_bytes(index) * 2 // 3
    assert admin.set_quota(index.name, quota_bytes).drive_quota_bytes == quota_bytes
    assert index.build_version() == index.check_queries()
    assert get_served_bytes(index) <= quota_bytes

    admin.set_quota(index.name, 1000)
    with pytest.raises(flashvec.ResourceExhaustedError, match="set-quota"):
        index.build_version()
    assert index.check_queries() == 2
    assert "drive quota" in cluster.run("set-quota", index.name, size_mb=100).stdout
    admin.publish(index.name, 3)

    other.build_version()
    assert "at most 63 MiB" in cluster.run_failing("set-quota", other.name, size_mb=100)
    admin.drop_index(index.name)
    assert admin.set_quota(other.name, 100 * MIB).drive_quota_bytes == 100 * MIB
    assert admin.set_quota(other.name, 0).drive_quota_bytes == 0
