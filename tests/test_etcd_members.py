"""A cluster whose etcd elects a new leader or requires a user and password."""

import json
import shutil
import time

import pytest

from harness import generate_dataset, wait_until
from harness.etcd_data import restart_etcd_empty

PASSWORD = "etcd-password-5f1c9a7e3b"
LEADER_TTL_SECONDS = 5


def count_terms(cluster):
    return sum(
        log.read_text().count("is the leader") for log in cluster.directory.glob("controller*/log")
    )


def get_node_states(cluster):
    return [node["state"] for node in cluster.get_status()["nodes"]]


def test_controller_keeps_its_term_across_a_pause_of_the_etcd_leader(start_cluster):
    cluster = start_cluster(nodes=1, workers=0, controllers=2, etcd_members=3)
    members = json.loads(cluster.run_etcdctl("member", "list", "-w=json").stdout)["members"]
    (leader_id,) = (member["ID"] for member in members if member["name"] == "etcd1")
    cluster.run_etcdctl("move-leader", f"{leader_id:x}")
    expected_term_count = count_terms(cluster)

    cluster.pause("etcd1")
    time.sleep(LEADER_TTL_SECONDS + 1)
    cluster.resume("etcd1")
    # The resumed member does this itself if it checks the leases before it learns of the election.
    for lease_id in cluster.run_etcdctl("lease", "list").stdout.splitlines()[1:]:
        cluster.run_etcdctl("lease", "revoke", lease_id, check=False)
    time.sleep(LEADER_TTL_SECONDS)
    wait_until(lambda: get_node_states(cluster) == ["ready"])
    assert count_terms(cluster) == expected_term_count


@pytest.fixture
def authenticated_cluster(start_cluster):
    settings = {"etcd.user": "flashvec", "etcd.password": PASSWORD}
    cluster = start_cluster(nodes=1, workers=1, settings=settings)
    for command in [
        f"user add root:{PASSWORD}",
        f"user add flashvec:{PASSWORD}",
        "role add flashvec",
        "role grant-permission flashvec --prefix readwrite /flashvec/",
        "user grant-role flashvec flashvec",
        "auth enable",
    ]:
        cluster.run_etcdctl(*command.split())
    return cluster


def test_catalog_is_restored_after_the_loss_of_an_etcd_with_authentication(
    authenticated_cluster, tmp_path
):
    cluster = authenticated_cluster
    cluster.build("items", generate_dataset(tmp_path, 1000).base_path, k_range="1:10")
    restart_etcd_empty(cluster)
    assert cluster.connect_admin().deny_ids("items", [0]).denied_id_count == 1


def test_authentication_is_enabled_on_a_running_cluster(authenticated_cluster, tmp_path):
    cluster = authenticated_cluster
    dataset = generate_dataset(tmp_path, 1000)
    cluster.build("items", dataset.base_path, k_range="1:10")

    # Setting a password invalidates the user's tokens.
    change = ["user", "passwd", "flashvec", "--interactive=false"]
    cluster.run_etcdctl(f"--user=root:{PASSWORD}", *change, input=PASSWORD)
    assert cluster.build("items", dataset.base_path, k_range="1:10")["version"] == 2
    assert count_terms(cluster) == 1
    assert PASSWORD not in cluster.read_log("controller0") + cluster.read_log("node0")

    for setting, expected_cause in [
        ('etcd.password="wrong"', "invalid user ID or password"),
        ('etcd.user=""', "user name is empty"),
    ]:
        controller = cluster.spawn("controller", f"--set={setting}")
        line = next(line for line in controller.stderr if "is not the leader" in line)
        assert "etcd.password" in line
        assert expected_cause in line


def test_catalog_is_restored_after_two_of_three_members_are_lost(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1, drives_per_node=1, etcd_members=3)
    input_path = generate_dataset(tmp_path, 2000, dimension=16).base_path
    cluster.build("items", input_path, k_range="10:10")
    cluster.run("deny", "items", 0)
    # The runbook also empties the surviving member.
    for name in ("etcd1", "etcd2", "etcd0"):
        cluster.kill(name)
        shutil.rmtree(cluster.directory / name / "data")
    cluster.start()
    assert cluster.build("items", input_path, k_range="10:10")["state"] == "published"
    assert cluster.run_json("versions", "items")["denied_id_count"] == 1
