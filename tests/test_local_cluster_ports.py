"""A stopped local cluster starts again although other programs have taken its ports."""

import contextlib
import os
import re
import socket
import sys

import pytest

from harness import REPOSITORY, generate_dataset, run_command, run_flashvec


def occupy_ports(addresses, stack):
    for port in set(re.findall(r"127\.0\.0\.1:(\d+)", addresses)):
        # An error means that the port is already in use.
        with contextlib.suppress(OSError):
            stack.enter_context(socket.create_server(("127.0.0.1", int(port))))


def test_up_replaces_the_ports_that_are_in_use(start_cluster, tmp_path):
    cluster = start_cluster()
    dataset = generate_dataset(tmp_path, 2000, dimension=16, query_count=5)
    cluster.build("items", dataset.base_path, k_range="10:10", recall_target=0.8, encoding="raw")
    expected_ids = [row["ids"] for row in cluster.search("items", dataset.query_path, 10)]
    cluster.stop()
    with contextlib.ExitStack() as stack:
        occupy_ports("".join(path.read_text() for path in cluster.directory.rglob("*.toml")), stack)
        cluster.start()
        assert [
            row["ids"] for row in cluster.search("items", dataset.query_path, 10)
        ] == expected_ids


def test_up_replaces_peer_ports_of_an_etcd_with_three_members(start_cluster):
    cluster = start_cluster(nodes=1, workers=0, etcd_members=3)
    cluster.run_etcdctl("put", "key", "stored")

    def stop_and_occupy(members, stack):
        cluster.stop()
        addresses = cluster.read_config()["local_cluster"]["etcd_peer_addresses"]
        occupy_ports(" ".join(addresses[member] for member in members), stack)

    # After the second round no member has its first port, so etcd must have recorded the new ones.
    for members in ([0, 1], [2]):
        with contextlib.ExitStack() as stack:
            stop_and_occupy(members, stack)
            cluster.start()
            assert "stored" in cluster.run_etcdctl("get", "key").stdout
    for members, options in (([0, 1, 2], {}), ([0], {"timeout_s": 0})):
        with contextlib.ExitStack() as stack:
            stop_and_occupy(members, stack)
            result = run_flashvec(
                "cluster", "up", directory=cluster.directory, check=False, **options
            )
        assert result.returncode == 1 and "etcd_peer_addresses are in use" in result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for a network namespace")
def test_pytest_worker_does_not_share_the_ports_of_another_process():
    with socket.create_server(("127.0.0.1", 0)) as server:
        script = f"import conftest, socket; socket.create_server({server.getsockname()})"
        variables = ("PYTEST_XDIST_WORKER=gw0", f"PYTHONPATH={os.pathsep.join(sys.path)}")
        run_command("env", *variables, sys.executable, "-c", script, cwd=REPOSITORY / "tests")
