"""Writes, `get` and `get_revision` leave a node that has failed or is cut off."""

import contextlib
import os
import socket
import subprocess
import time

import numpy as np
import pytest

import flashvec
from harness import wait_until
from harness.command import ENVIRONMENT, make_command
from harness.exports import build_export
from serving_faults.proxied_cluster import (
    ProxiedCluster,
    TcpProxy,
    open_controller_proxy,
    stop_forwarding,
)

TOKENS = {role: f"{role}-secret-5f1c9a7e3b" for role in ("query", "write", "admin", "cluster")}


def build_index(cluster):
    vectors = np.random.default_rng(1).normal(size=(500, 8)).astype(np.float32)
    build_export(cluster, "items", range(len(vectors)), vectors)


def list_addresses(cluster):
    return cluster.read_config()["cluster"]["native_addresses"]


@pytest.mark.parametrize("token", [None, "wrong-" + TOKENS["query"]])
def test_client_with_only_a_write_token_discovers_other_nodes(start_cluster, token):
    settings = {f"security.{role}_token": token for role, token in TOKENS.items()}
    cluster = start_cluster(nodes=3, workers=1, settings=settings)
    build_index(cluster)
    address = list_addresses(cluster)[0]
    with flashvec.Client(address, token=token, write_token=TOKENS["write"]) as client:
        client.delete("items", [0], timeout=60)
        # A client lists the nodes every 2 s, and does not expose the result.
        time.sleep(5)
        cluster.kill("node0")
        assert client.delete("items", [1], timeout=5) == 2


def test_calls_leave_the_backend_of_a_load_balancer_that_is_cut_off(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(ProxiedCluster(tmp_path, nodes=3, workers=1))
        controller_proxy = stack.enter_context(open_controller_proxy(cluster, "node0"))
        build_index(cluster)
        first_address, second_address, _ = list_addresses(cluster)
        load_balancer = stack.enter_context(TcpProxy(first_address))
        writer, revision_reader, row_reader = (
            stack.enter_context(flashvec.Client(load_balancer.address, discover_nodes=False))
            for _ in range(3)
        )
        assert writer.delete("items", [0], timeout=60) == 1
        assert revision_reader.get_revision("items", timeout=60) == 1
        assert row_reader.get("items", [7], timeout=60).found[0]

        load_balancer.target = tuple(second_address.split(":"))
        stack.enter_context(cluster.disconnect_store("node0"))
        stack.enter_context(stop_forwarding([controller_proxy]))
        assert revision_reader.get_revision("items", timeout=16) == 1
        assert writer.delete("items", [1], timeout=60) == 2

        def is_first_node_stale():
            with contextlib.suppress(flashvec.UnavailableError):
                return not cluster.connect("node0").get("items", [7], timeout=1).found[0]
            return True

        wait_until(is_first_node_stale)
        assert not row_reader.get("items", [1], min_revision=2, timeout=20).found[0]


def test_lookups_of_a_missing_controller_name_do_not_become_rare(start_cluster, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("needs root for a mount namespace")
    cluster = start_cluster(nodes=1, workers=1)
    resolver_path = tmp_path / "resolv.conf"
    resolver_path.write_text("nameserver 127.0.0.54\n")
    script = 'mount --bind "$0" /etc/resolv.conf && exec "$@"'
    settings = [
        '--set=cluster.controllers=["pending.test:1"]',
        "--set=security.allow_insecure=true",
    ]
    command = make_command("--config", cluster.config_path, *settings, "worker")
    with contextlib.ExitStack() as stack:
        name_server = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        name_server.bind(("127.0.0.54", 53))
        name_server.settimeout(60)
        worker = subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", script, resolver_path, *command], env=ENVIRONMENT
        )
        stack.callback(worker.wait)
        stack.callback(worker.kill)
        # With gRPC's own backoff, the 11th lookup comes after about 3 minutes.
        deadline, lookup_count = time.monotonic() + 90, 0
        while lookup_count < 11:
            assert time.monotonic() < deadline, f"only {lookup_count} lookups"
            query, address = name_server.recvfrom(512)
            # Type A, class IN.
            lookup_count += b"\x07pending\x04test\0\0\x01\0\x01" in query
            # The flags of a response with NXDOMAIN.
            name_server.sendto(query[:2] + b"\x81\x83" + query[4:], address)


def test_admin_client_finds_a_controller_whose_name_was_missing(start_cluster, monkeypatch):
    cluster = start_cluster(nodes=1, workers=1)
    host, port = cluster.read_config()["cluster"]["controllers"][0].split(":")
    resolve_name, lookup_count = socket.getaddrinfo, 0

    def resolve_after_failures(name, *arguments, **options):
        nonlocal lookup_count
        lookup_count += name == "pending.test"
        if name == "pending.test" and lookup_count < 11:
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return resolve_name(host if name == "pending.test" else name, *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_after_failures)
    # With gRPC's own backoff, the 11th lookup comes after about 3 minutes.
    options = {"allow_insecure": True, "failover_timeout": 90}
    with flashvec.AdminClient(f"pending.test:{port}", **options) as admin:
        assert len(admin.get_status().nodes) == 1
