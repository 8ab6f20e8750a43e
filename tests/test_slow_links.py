"""A large write, denylist or `get` crosses each slow link."""

import contextlib
import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np

import flashvec
from harness import wait_until
from harness.exports import build_export
from serving_faults.proxied_cluster import TcpProxy, open_controller_proxy
from test_node_availability import advertise_wrong_host

SETTINGS = {"controller.auto_compaction": False}


def build_index(cluster, dimension):
    """Returns the vectors for 10,000 upserts."""
    random = np.random.default_rng(1)
    vectors = (random.normal(size=(10_000, 8)) @ random.normal(size=(8, dimension))).astype("f4")
    build_export(cluster, "items", range(500), vectors[:500])
    cluster.connect().delete("items", [0], timeout=60)
    return vectors


def test_client_uploads_a_large_write_to_one_node(start_cluster):
    cluster = start_cluster(nodes=3, workers=1, settings=SETTINGS)
    vectors = build_index(cluster, dimension=512)
    with contextlib.ExitStack() as stack:
        addresses = cluster.read_config()["cluster"]["native_addresses"]
        proxies = [stack.enter_context(TcpProxy(address)) for address in addresses]
        for proxy in proxies:
            # The upload outlasts the 4 s after which a silent connection is closed.
            proxy.bytes_per_second = vectors.nbytes / 6
        addresses = [proxy.address for proxy in proxies]
        client = stack.enter_context(flashvec.Client(addresses, discover_nodes=False))
        assert client.upsert("items", np.arange(len(vectors)), vectors, timeout=120) == 2
        # On a loaded machine, the node may be silent for long enough to cause one hedge.
        assert sum(proxy.byte_count for proxy in proxies) < 2 * vectors.nbytes


def test_leader_sends_a_large_segment_once(start_cluster):
    cluster = start_cluster(nodes=2, workers=1, settings=SETTINGS)
    with open_controller_proxy(cluster, "node0") as proxy:
        vectors = build_index(cluster, dimension=128)
        # The transfer outlasts the timeout of a poll.
        proxy.bytes_per_second = vectors.nbytes / 5
        cluster.connect("node1").upsert("items", np.arange(len(vectors)), vectors, timeout=60)

        def is_transfer_over():
            byte_count = proxy.byte_count
            assert byte_count < 3 * vectors.nbytes
            time.sleep(1)
            return byte_count > vectors.nbytes and proxy.byte_count - byte_count < 10_000

        wait_until(is_transfer_over)
        assert cluster.connect("node0").get("items", [9999], min_revision=2, timeout=60).found[0]


def test_clients_upload_a_large_change_of_the_denylist(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1)
    build_index(cluster, dimension=8)
    # A keepalive ping waits behind the buffers of the proxy, which must be a small part of these.
    ids = np.arange(6_000_000, dtype=np.uint64)
    np.save(tmp_path / "ids.npy", ids)
    cluster.run("deny", "items", 1, len(ids))
    with (
        TcpProxy(cluster.read_config()["cluster"]["controllers"][0]) as proxy,
        flashvec.AdminClient(proxy.address, failover_timeout=0) as admin,
        ThreadPoolExecutor() as executor,
    ):
        # Each upload outlasts the timeout of 15 s that a small request has.
        proxy.bytes_per_second = ids.nbytes / 15
        python_call = executor.submit(admin.allow_ids, "items", ids)
        setting = f'--set=cluster.controllers=["{proxy.address}"]'
        cluster.run("allow", "items", setting, ids=tmp_path / "ids.npy")
        assert python_call.result().denied_id_count == 1


def test_controller_downloads_a_lost_denylist_from_a_node(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, settings={"controller.leader_ttl_s": 2})
    build_index(cluster, dimension=8)
    address = cluster.read_config("node0")["node"]["grpc_address"]
    with TcpProxy(address, "127.0.0.2", int(address.split(":")[1])) as proxy:
        cluster.kill("node0")
        advertise_wrong_host(cluster, "node0")
        cluster.restart("node0")
        ids = np.arange(1000, 401_000)
        cluster.connect_admin().deny_ids("items", ids)
        cluster.kill("controller0")
        shutil.rmtree(cluster.directory / "store/catalog/denylists")
        # The transfer outlasts the timeout of 4 s for the first attempt.
        proxy.bytes_per_second = ids.nbytes / 5
        cluster.restart("controller0")

        def try_denial():
            # The node's replies to other calls wait behind the transfer.
            with contextlib.suppress(flashvec.FailedPreconditionError):
                return cluster.connect_admin().deny_ids("items", [1])

        assert wait_until(try_denial).denied_id_count == len(ids) + 1


def test_large_get_ends_although_the_denylist_changes_during_each_transfer(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    vectors = build_index(cluster, dimension=128)
    ids = np.arange(len(vectors))
    revision = cluster.connect().upsert("items", ids, vectors, timeout=60)
    admin = cluster.connect_admin()
    with (
        TcpProxy(cluster.read_config()["cluster"]["native_addresses"][0]) as proxy,
        flashvec.Client(proxy.address, discover_nodes=False) as client,
        ThreadPoolExecutor() as executor,
    ):
        proxy.bytes_per_second = vectors.nbytes
        call = executor.submit(client.get, "items", ids, min_revision=revision, timeout=60)
        for change_ids in itertools.cycle([admin.deny_ids, admin.allow_ids]):
            change_ids("items", ids[[0, -1]])
            if wait([call], timeout=0.15).done:
                break
    rows = call.result()
    assert rows.found[0] == rows.found[-1] and rows.found[1:-1].all()
    np.testing.assert_allclose(rows.vectors[1:-1], vectors[1:-1], rtol=2**-10, atol=2**-20)
