"""The Python package against a real cluster."""

import asyncio
import contextlib
import os
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy as np
import pytest

import flashvec
from flashvec._connection import Credentials
from flashvec.v1 import admin_service_pb2, build_service_pb2, search_pb2
from harness import REPOSITORY, run_command, search_exactly, wait_until

ROW_COUNT = 2000
TIMEOUT = 60
VECTORS = np.random.default_rng(1).normal(size=(ROW_COUNT, 12)).astype(np.float32)
IDS = np.array([0, 2**32, 2**53 + 1, 2**63, 2**64 - 1, *range(5, ROW_COUNT)], np.uint64)
BUILD_OPTIONS = {"k_range": (1, 3000), "use_raw_encoding": True}
FORK_SCRIPT = """
import os, sys, flashvec, pytest

def find_nearest_id(client):
    return client.search("items", [1] * 12, 1, timeout=60).ids[0]

client = flashvec.Client.from_config(sys.argv[1])
expected_id = find_nearest_id(client)
if os.fork() == 0:
    with pytest.raises(RuntimeError, match="fork"):
        find_nearest_id(client)
    client = flashvec.Client.from_config(sys.argv[1])
else:
    assert os.wait()[1] == 0
assert find_nearest_id(client) == expected_id
"""


@pytest.fixture(scope="module")
def input_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    np.save(directory / "vectors.npy", VECTORS)
    np.save(directory / "ids.npy", IDS)
    return directory


@pytest.fixture(scope="module")
def cluster(start_module_cluster, input_directory):
    cluster = start_module_cluster()
    paths = input_directory / "vectors.npy", input_directory / "ids.npy"
    cluster.connect_admin().build("items", paths[0], "l2", ids=paths[1], **BUILD_OPTIONS)
    return cluster


def test_search_returns_numpy_arrays_with_exact_ids(cluster):
    result = cluster.connect().search("items", VECTORS[4], k=3000, timeout=TIMEOUT)
    rows, distances = search_exactly(VECTORS, VECTORS[4:5], ROW_COUNT)
    assert (result.ids.dtype, result.distances.dtype, result.version) == (np.uint64, np.float32, 1)
    assert result.ids[0] == 2**64 - 1
    assert np.array_equal(np.sort(result.ids), np.sort(IDS[rows[0]]))
    assert np.allclose(result.distances, distances[0], atol=1e-3)


def test_queries_may_have_any_real_type_and_layout(cluster):
    client = cluster.connect()
    expected_ids = client.search("items", VECTORS[0], 50, timeout=TIMEOUT).ids
    for query in (VECTORS[0].astype(">f8"), np.asfortranarray(VECTORS)[0], VECTORS[0].tolist()):
        assert np.array_equal(client.search("items", query, 50, timeout=TIMEOUT).ids, expected_ids)


def test_exclusions_accept_signed_and_unsigned_ids(cluster):
    client = cluster.connect()
    for excluded in ([-1, 2**63], np.array([-1, -(2**63)]), {2**64 - 1, 2**63}):
        result = client.search("items", VECTORS[4], 3000, exclude_ids=excluded, timeout=TIMEOUT)
        assert set(IDS.tolist()) - set(result.ids.tolist()) == {2**64 - 1, 2**63}


def test_batches_match_single_queries_in_both_clients(cluster):
    client = cluster.connect()
    queries = VECTORS[:30]
    expected = [client.search("items", query, 20, timeout=TIMEOUT).ids for query in queries]

    async def search_asynchronously():
        async with flashvec.AsyncClient.from_config(cluster.config_path) as async_client:
            with pytest.raises(flashvec.NotFoundError):
                await async_client.search_batch("missing", queries, 20, timeout=TIMEOUT)
            return await async_client.search_batch("items", queries, 20, timeout=TIMEOUT)

    batch = client.search_batch("items", queries, 20, timeout=TIMEOUT)
    for results in (batch, asyncio.run(search_asynchronously())):
        assert np.array_equal([result.ids for result in results], expected)
    assert client.search_batch("items", queries[:0], 20) == []


@pytest.mark.parametrize(
    ("arguments", "error_type", "message"),
    [
        ({"index": "missing"}, flashvec.NotFoundError, "missing"),
        ({"query": VECTORS[0, :5]}, flashvec.InvalidArgumentError, "dimension"),
        ({"query": VECTORS[None, :2]}, flashvec.InvalidArgumentError, r"shape \(1, 2, 12\)"),
        ({"query": [1e300] * 12}, flashvec.InvalidArgumentError, r"query\[0\] is 1e\+300"),
        ({"query": ["a"] * 12}, flashvec.InvalidArgumentError, "dtype"),
        ({"k": 3001}, flashvec.InvalidArgumentError, "3001"),
        ({"k": -1}, flashvec.InvalidArgumentError, "k is -1"),
        ({"exclude_ids": [2**64]}, flashvec.InvalidArgumentError, "64-bit"),
        ({"exclude_ids": np.zeros(1 << 21, int)}, flashvec.InvalidArgumentError, "2097152 ids"),
        ({"model_tag": "other"}, flashvec.FailedPreconditionError, "other"),
        ({"priority": "low"}, flashvec.InvalidArgumentError, "priority is 'low'"),
        ({"time_out": 1}, TypeError, "time_out"),
        ({"timeout": 0}, flashvec.InvalidArgumentError, "timeout"),
        ({"timeout": 1e-6}, flashvec.DeadlineExceededError, None),
    ],
)
def test_each_error_has_its_type(cluster, arguments, error_type, message):
    defaults = {"index": "items", "query": VECTORS[0], "k": 10, "timeout": TIMEOUT}
    with pytest.raises(error_type, match=message):
        cluster.connect().search(**(defaults | arguments))


def test_timeout_includes_the_conversion_of_the_arguments(cluster):
    def generate_ids_slowly():
        time.sleep(0.6)
        yield 7

    with pytest.raises(flashvec.DeadlineExceededError, match="before the request"):
        cluster.connect().search(
            "items", VECTORS[0], 10, exclude_ids=generate_ids_slowly(), timeout=0.5
        )


def test_task_that_resumes_after_its_deadline_gets_no_answer(cluster):
    async def search_on_stalled_loop():
        async with flashvec.AsyncClient.from_config(cluster.config_path) as client:
            asyncio.get_running_loop().call_soon(time.sleep, 0.6)
            await client.search("items", VECTORS[0], 10, timeout=0.5)

    with pytest.raises(flashvec.DeadlineExceededError):
        asyncio.run(search_on_stalled_loop())


def test_grpc_call_near_its_deadline_has_an_answer_or_an_error(cluster):
    address = cluster.read_config("node0")["node"]["grpc_address"]
    request = search_pb2.SearchRequest(index="items", query=VECTORS[0], k=10).SerializeToString()

    def count_missing_responses(_):
        # Threads that compete for one CPU read their replies late.
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        missing_count = 0
        with Credentials(None, None, False).open_channel(address) as channel:
            search = channel.unary_unary("/flashvec.v1.SearchService/Search")
            assert search(request, timeout=TIMEOUT)
            for timeout in np.linspace(0.0003, 0.003, 400):
                with contextlib.suppress(grpc.RpcError):
                    missing_count += search(request, timeout=timeout) is None
        return missing_count

    with ThreadPoolExecutor(32) as pool:
        assert sum(pool.map(count_missing_responses, range(32))) == 0


def test_batch_names_the_row_that_overflows(cluster):
    queries = VECTORS[:5].astype(np.float64)
    queries[3, 7] = 1e300
    with pytest.raises(flashvec.InvalidArgumentError, match=r"queries\[3, 7\]"):
        cluster.connect().search_batch("items", queries, 10)


def test_plaintext_is_refused_beyond_loopback():
    with pytest.raises(flashvec.InvalidArgumentError, match="tls_ca_file"):
        flashvec.Client("node.invalid:7001")


def test_admin_client_manages_versions_and_the_denylist(cluster, input_directory):
    admin, client = cluster.connect_admin(), cluster.connect()
    path = input_directory / "vectors.npy"

    def search_after(index_info):
        return client.search("daily", VECTORS[7], 10, min_epoch=index_info.epoch, timeout=TIMEOUT)

    assert admin.build("daily", path, "l2", **BUILD_OPTIONS).vector_count == ROW_COUNT
    stored = admin.build("daily", path, "l2", publish=False, **BUILD_OPTIONS)
    assert stored.state == build_service_pb2.BUILD_STATE_STORED
    assert search_after(admin.get_index("daily")).version == 1
    assert search_after(admin.publish("daily", stored.version)).version == 2
    assert search_after(admin.rollback("daily")).version == 1
    assert not admin.release("daily").is_publication_held
    assert 7 not in search_after(admin.deny_ids("daily", [7])).ids
    assert 7 in search_after(admin.allow_ids("daily", [7])).ids
    assert [build.version for build in admin.list_builds("daily")] == [1, 2]
    with pytest.raises(flashvec.NotFoundError, match=r"absent\.npy"):
        admin.build("daily", input_directory / "absent.npy", "l2")

    states = [version.state for version in admin.unpublish("daily").versions]
    assert admin_service_pb2.VERSION_STATE_SERVING not in states
    admin.drop_index("daily")
    wait_until(lambda: [index.name for index in admin.get_status().indexes] == ["items"])


def test_admin_client_cancels_only_an_unfinished_build(start_cluster, input_directory):
    cluster = start_cluster(nodes=1, workers=0)
    admin = cluster.connect_admin()
    cancelled_version, published_version = (
        admin.start_build("items", input_directory / "vectors.npy", "l2", **BUILD_OPTIONS).version
        for _ in range(2)
    )

    build = admin.cancel_build("items", cancelled_version)
    assert build.version == cancelled_version
    assert build.state == build_service_pb2.BUILD_STATE_CANCELLED
    with pytest.raises(flashvec.CancelledError, match="was cancelled"):
        admin.wait_for_build("items", cancelled_version)

    cluster.start(workers=1)
    admin.wait_for_build("items", published_version)
    with pytest.raises(flashvec.FailedPreconditionError, match="cannot be cancelled"):
        admin.cancel_build("items", published_version)
    with pytest.raises(flashvec.NotFoundError):
        admin.cancel_build("items", published_version + 1)


def test_client_fails_over_from_paused_and_dead_nodes(cluster):
    client = cluster.connect()
    expected_ids = client.search("items", VECTORS[0], 10, timeout=TIMEOUT).ids

    def check_answers(timeout):
        for result in client.search_batch("items", VECTORS[[0] * 4], 10, timeout=timeout):
            assert np.array_equal(result.ids, expected_ids)

    cluster.pause("node0")
    check_answers(timeout=10)
    cluster.kill("node0")
    check_answers(TIMEOUT)
    cluster.kill("node1")
    with pytest.raises(flashvec.UnavailableError):
        check_answers(TIMEOUT)
    cluster.start()


def test_threads_share_a_client_of_either_address(cluster):
    for key in ("native_addresses", "grpc_addresses"):
        addresses = cluster.read_config()["cluster"][key]
        with flashvec.Client(addresses) as client, ThreadPoolExecutor(8) as pool:
            futures = [
                pool.submit(client.search, "items", query, 1, timeout=TIMEOUT)
                for query in VECTORS[:200]
            ]
            expected = client.search_batch("items", VECTORS[:200], 1, timeout=TIMEOUT)
            assert [future.result().ids for future in futures] == [
                result.ids for result in expected
            ]
        with pytest.raises(ValueError, match="closed"):
            client.search("items", VECTORS[0], 1)


def test_forked_process_needs_its_own_client_and_exits(cluster):
    environment = {"PYTHONPATH": REPOSITORY / "python"}
    run_command(sys.executable, "-c", FORK_SCRIPT, cluster.config_path, env=environment)


def test_pending_searches_can_be_cancelled_or_closed():
    async def run_searches(address):
        client = flashvec.AsyncClient(address)
        cancelled_task, closed_task = (
            asyncio.create_task(client.search("items", VECTORS[0], 1, timeout=TIMEOUT))
            for _ in range(2)
        )
        await asyncio.sleep(0)
        cancelled_task.cancel()
        await client.close()
        with pytest.raises(flashvec.CancelledError):
            await closed_task
        assert cancelled_task.cancelled()

    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        asyncio.run(run_searches(f"127.0.0.1:{silent_server.getsockname()[1]}"))


def test_publish_fails_over_from_a_paused_leader(start_cluster, input_directory):
    cluster = start_cluster(nodes=1, workers=1, controllers=1)
    cluster.start(controllers=2)
    admin = cluster.connect_admin()
    admin.build("items", input_directory / "vectors.npy", "l2", publish=False, **BUILD_OPTIONS)
    cluster.pause("controller0")
    (version,) = admin.publish("items", 1).versions
    assert version.state == admin_service_pb2.VERSION_STATE_SERVING


def test_admin_client_tries_every_controller_without_a_failover_timeout(cluster):
    controllers = cluster.read_config()["cluster"]["controllers"]
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        addresses = [f"127.0.0.1:{refusing_socket.getsockname()[1]}", *controllers]
        with flashvec.AdminClient(addresses, failover_timeout=0) as admin:
            assert admin.get_index("items").name == "items"
