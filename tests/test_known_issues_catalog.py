"""Open bugs of the catalog; see "Known issues" in README.md."""

import contextlib
import shutil

import numpy as np
import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.served_index import ServedIndex
from serving_faults.proxied_cluster import ProxiedCluster


@pytest.mark.xfail(reason="a copy of a running node counts as its restart", strict=False)
def test_partitioned_node_serves_no_id_that_a_copy_of_it_has_denied(tmp_path):
    dataset = generate_dataset(tmp_path, 2000, dimension=16)
    options = {"workers": 1, "drives_per_node": 1, "settings": {"node.lease_ttl_s": 2}}
    with ProxiedCluster(tmp_path, nodes=2, **options) as cluster:
        index = ServedIndex(cluster, dataset)
        index.build_version()
        denied_id = index.check_query(cluster.connect(), 0).ids[0]
        with cluster.disconnect_etcd("node1"):
            cluster.start(nodes=3, only=["node0"])
            shutil.copytree(tmp_path / "node1/state", tmp_path / "node2/state")
            path = tmp_path / "node2/config.toml"
            path.write_text(path.read_text().replace("'node2'", "'node1'"))
            cluster.restart("node2", wait=False)
            wait_until(lambda: index.get_node("node1").pid != cluster.get_pid("node1"))
            index.wait_for_node_state("node1", "READY")
            index.admin.deny_ids(index.name, [denied_id])
            with contextlib.suppress(flashvec.UnavailableError):
                result = cluster.connect("node1").search(index.name, index.queries[0], 50)
                assert denied_id not in result.ids


@pytest.mark.xfail(
    reason="evicted nodes need a majority of the members to rejoin",
    raises=flashvec.FailedPreconditionError,
    strict=False,
)
def test_three_of_five_nodes_suffice_after_two_of_them_were_evicted(start_cluster, tmp_path):
    settings = {"node.lease_ttl_s": 2, "controller.node_replacement_delay_s": 2}
    cluster = start_cluster(nodes=5, workers=1, drives_per_node=1, settings=settings)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    log_size = len(cluster.read_log("controller0"))
    for name in ("node3", "node4"):
        cluster.kill(name)
    wait_until(lambda: "node1, node2\n" in cluster.read_log("controller0")[log_size:])
    index.admin.deny_ids(index.name, [0])
    for name in ("node1", "node2"):
        cluster.kill(name)
    cluster.restart("node3", "node4", wait=False)
    for name in ("node3", "node4"):
        wait_until(lambda name=name: index.get_node(name).pid == cluster.get_pid(name))
    assert index.admin.deny_ids(index.name, [1]).denied_id_count == 2


def build_model(cluster, model_tag, seed, **options):
    """Each seed has its own embedding space."""
    path = cluster.directory / f"model{seed}.npy"
    vectors = np.random.default_rng(seed).normal(size=(1000, 16)) + 3 * seed
    np.save(path, vectors.astype(np.float32))
    cluster.build("items", path, model_tag=model_tag, k_range="1:2", **options)


@pytest.mark.xfail(reason="a build of the retired tag forgets where its callers moved", strict=True)
def test_undo_of_unpublish_returns_untagged_requests_after_another_build(start_cluster):
    cluster = start_cluster(nodes=1)
    build_model(cluster, "blue", 0)
    build_model(cluster, "green", 1)
    cluster.run("unpublish", "items", model_tag="blue", allow_space_change=True)
    build_model(cluster, "blue", 0)
    cluster.run("publish", "items", 1)
    assert cluster.run_json("versions", "items")["default_version"] == 1


@pytest.mark.xfail(reason="a rollback does not count as a change of space", strict=True)
def test_retired_tag_takes_no_untagged_requests_after_a_rollback_to_another_space(start_cluster):
    cluster = start_cluster(nodes=1)
    build_model(cluster, "blue", 0)
    build_model(cluster, "green", 1)
    build_model(cluster, "green", 2, allow_space_change=True)
    cluster.run("unpublish", "items", model_tag="blue", allow_space_change=True)
    cluster.run("rollback", "items", model_tag="green")
    cluster.run("publish", "items", 1)
    assert cluster.run_json("versions", "items")["default_version"] == 2
