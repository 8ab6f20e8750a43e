"""Leaves three of five nodes running, of which only one is a member."""

from harness.command import wait_until
from harness.served_index import ServedIndex


def return_evicted_nodes(start_cluster, dataset, have_stopped):
    """node3 and node4 are evicted, and return after node1 and node2 have stopped or hang."""
    settings = {"node.lease_ttl_s": 2, "controller.node_replacement_delay_s": 2}
    cluster = start_cluster(nodes=5, workers=1, drives_per_node=1, replicas=3, settings=settings)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    log_size = len(cluster.read_log("controller0"))
    for name in ("node3", "node4"):
        cluster.kill(name)
    wait_until(lambda: "node1, node2\n" in cluster.read_log("controller0")[log_size:])
    index.admin.deny_ids(index.name, [0])
    for name in ("node1", "node2"):
        (cluster.kill if have_stopped else cluster.pause)(name)
    cluster.restart("node3", "node4", wait=False)
    for name in ("node3", "node4"):
        wait_until(lambda name=name: index.get_node(name).pid == cluster.get_pid(name))
    return index
