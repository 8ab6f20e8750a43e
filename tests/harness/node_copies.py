"""Starts a second process with the id node1."""

import shutil


def start_as_node1(cluster, name):
    path = cluster.directory / name / "config.toml"
    path.write_text(path.read_text().replace(f"'{name}'", "'node1'"))
    cluster.restart(name, wait=False)


def start_copy(cluster, node_count):
    """Starts a further process with the id and the state of node1, and returns its name."""
    name = f"node{node_count}"
    cluster.start(nodes=node_count + 1, only=["node0"])
    cluster.pause("node1")
    shutil.copytree(cluster.directory / "node1/state", cluster.directory / name / "state")
    cluster.resume("node1")
    start_as_node1(cluster, name)
    return name
