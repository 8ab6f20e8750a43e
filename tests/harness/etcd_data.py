"""Replaces the data of a cluster's only etcd member."""

import shutil


def save_etcd_snapshot(cluster):
    cluster.pause("etcd0")
    shutil.copytree(cluster.directory / "etcd0" / "data", cluster.directory / "snapshot")
    cluster.resume("etcd0")


def restart_etcd_from_snapshot(cluster):
    data_directory = cluster.directory / "etcd0" / "data"
    cluster.kill("etcd0")
    shutil.rmtree(data_directory)
    (cluster.directory / "snapshot").rename(data_directory)
    cluster.restart("etcd0", wait=False)


def restart_etcd_empty(cluster):
    (cluster.directory / "snapshot").mkdir(mode=0o700)
    restart_etcd_from_snapshot(cluster)
