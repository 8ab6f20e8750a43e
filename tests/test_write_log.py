"""The write log of a cluster under faults, in a directory and in S3.

The index is so small that each search returns all live ids, which makes the oracle exact.
"""

import contextlib
import itertools
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy as np
import pytest

import flashvec
from flashvec.v1.write_service_pb2 import WriteRequest, WriteResponse
from harness import wait_until
from harness.etcd_data import restart_etcd_empty, restart_etcd_from_snapshot, save_etcd_snapshot
from harness.minio import run_minio
from harness.s3_proxy import S3Proxy
from serving_faults.proxied_cluster import ProxiedCluster
from test_backup_restore import back_up_store, restore_store

ROW_COUNT = 500
DIMENSION = 8
K = 1000
MAX_STALENESS_SECONDS = 10
SETTINGS = {"node.lease_ttl_s": 2, "controller.leader_ttl_s": 2}
OPTIONS = {"workers": 1, "drives_per_node": 1}
CONTROLLER_NAMES = ("controller0", "controller1")
TRANSIENT_ERRORS = (flashvec.UnavailableError, flashvec.DeadlineExceededError)


def create_vectors(row_count, dimension=DIMENSION):
    return np.random.default_rng(row_count).normal(size=(row_count, dimension)).astype(np.float32)


def build_index(cluster, dimension=DIMENSION, **options):
    path = cluster.directory / "input.npy"
    np.save(path, create_vectors(ROW_COUNT, dimension))
    cluster.build("items", path, k_range=f"100:{K}", **options)


def search_all(client, timeout=30, **options):
    return client.search("items", np.ones(DIMENSION), k=K, timeout=timeout, **options)


def try_search_all(client):
    with contextlib.suppress(*TRANSIENT_ERRORS, flashvec.ResourceExhaustedError):
        return search_all(client, timeout=1)
    return None


def find_deleted_ids(client, **options):
    return set(range(ROW_COUNT)) - set(search_all(client, **options).ids.tolist())


class Workload:
    """Writes and searches through each node, and checks the history when the context ends."""

    def __init__(self, cluster, node_names):
        self._stop_event = threading.Event()
        # The revision, the time of its acknowledgement, whether it is an upsert, and the ids.
        self._writes = []
        # The start time, the revision and the ids of each answer.
        self._answers = []
        self._executor = ThreadPoolExecutor(3 * len(node_names))
        self._futures = [
            self._executor.submit(method, cluster.connect(name), f"{name}-{number}")
            for name in node_names
            for number, method in enumerate((self._write, self._write, self._search))
        ]
        self._clients = [cluster.connect(name) for name in node_names]

    def __enter__(self):
        return self

    def __exit__(self, exception_type, *_):
        self._stop_event.set()
        self._executor.shutdown()
        if exception_type is None:
            self._check_history()

    def wait_for_writes(self, call_count=40):
        expected_count = len(self._writes) + call_count
        wait_until(lambda: self._raise_errors() or len(self._writes) >= expected_count)

    def _raise_errors(self):
        for future in self._futures:
            if future.done():
                future.result()

    def _write(self, client, name):
        generator = random.Random(name)
        for number in itertools.takewhile(lambda _: not self._stop_event.wait(0.02), range(10**9)):
            is_upsert = generator.random() < 0.5
            ids = generator.sample(range(ROW_COUNT - 10, ROW_COUNT + 10), 3)
            options = {"request_id": f"{name}-{number}", "timeout": 2}
            revision, deadline = None, time.monotonic() + 120
            while revision is None:
                assert time.monotonic() < deadline
                with contextlib.suppress(*TRANSIENT_ERRORS):
                    if is_upsert:
                        revision = client.upsert("items", ids, create_vectors(3), **options)
                    else:
                        revision = client.delete("items", ids, **options)
            self._writes.append((revision, time.monotonic(), is_upsert, frozenset(ids)))

    def _search(self, client, _name):
        while not self._stop_event.wait(0.05):
            start_time = time.monotonic()
            if (result := try_search_all(client)) is not None:
                self._answers.append((start_time, result.revision, set(result.ids.tolist())))

    def _check_history(self):
        self._raise_errors()
        writes = sorted(self._writes)
        assert [write[0] for write in writes] == list(range(1, len(writes) + 1))
        ids_by_revision = [set(range(ROW_COUNT))]
        for _, _, is_upsert, ids in writes:
            previous_ids = ids_by_revision[-1]
            ids_by_revision.append(previous_ids | ids if is_upsert else previous_ids - ids)
        assert self._answers
        for start_time, revision, ids in self._answers:
            assert ids == ids_by_revision[revision]
            assert all(write[1] > start_time - MAX_STALENESS_SECONDS for write in writes[revision:])
        for client in self._clients:
            assert client.get_revision("items") == len(writes)
            wait_until(lambda client=client: try_search_all(client) is not None)
            result = search_all(client, min_revision=len(writes))
            assert set(result.ids.tolist()) == ids_by_revision[-1]


def test_writes_survive_the_loss_of_each_process(start_cluster):
    cluster = start_cluster(nodes=2, settings=SETTINGS, **OPTIONS)
    cluster.stop()
    cluster.start(controllers=2, only=["etcd0", "controller0", "node0", "node1", "worker0"])
    build_index(cluster)
    cluster.restart("controller1")
    with Workload(cluster, ["node0", "node1"]) as workload:
        workload.wait_for_writes()
        cluster.pause("controller0")
        workload.wait_for_writes()
        cluster.resume("controller0")
        workload.wait_for_writes()
        for name, signal_number in ("controller1", signal.SIGKILL), ("controller0", signal.SIGTERM):
            cluster.kill(name, signal_number)
            workload.wait_for_writes()
            cluster.restart(name)
        cluster.kill("node1")
        shutil.rmtree(cluster.directory / "node1/state")
        workload.wait_for_writes()
        cluster.restart("node1")
        restart_etcd_empty(cluster)
        wait_until(lambda: "restoring it" in "".join(map(cluster.read_log, CONTROLLER_NAMES)))
        workload.wait_for_writes()
        cluster.kill("node0", signal.SIGTERM)
        cluster.restart("node0")
        workload.wait_for_writes()


def test_a_node_serves_with_either_the_store_or_a_controller(tmp_path):
    def expect_continuous_answers():
        deadline = time.monotonic() + MAX_STALENESS_SECONDS + 1
        while time.monotonic() < deadline:
            assert find_deleted_ids(client, timeout=5) == {7}
            time.sleep(0.2)

    with ProxiedCluster(tmp_path, nodes=1, **OPTIONS) as cluster:
        build_index(cluster)
        client = cluster.connect()
        client.delete("items", [7])
        # A leader verifies the log 5.5 s into its term.
        time.sleep(7)
        with cluster.disconnect_store():
            with pytest.raises(TRANSIENT_ERRORS):
                client.delete("items", [8], request_id="stalled", timeout=1)
            expect_continuous_answers()
            cluster.kill("controller0")
            time.sleep(MAX_STALENESS_SECONDS)
            with pytest.raises(flashvec.UnavailableError, match="10 s behind"):
                search_all(client, timeout=1)
        wait_until(lambda: try_search_all(client) is not None)
        expect_continuous_answers()
        cluster.restart("controller0")
        assert client.delete("items", [8], request_id="stalled") == 2


def test_nodes_serve_through_a_change_of_leader_without_the_store(tmp_path):
    with ProxiedCluster(tmp_path, nodes=2, **OPTIONS) as cluster:
        build_index(cluster)
        cluster.connect("node0").delete("items", [7])
        client = cluster.connect("node1")
        assert find_deleted_ids(client, min_revision=1) == {7}
        with cluster.disconnect_store():
            cluster.kill("controller0")
            cluster.restart("controller0", wait=False)
            time.sleep(MAX_STALENESS_SECONDS)
            wait_until(lambda: try_search_all(client) is not None, timeout=60)
            assert find_deleted_ids(client) == {7}


def test_s3_must_keep_the_condition_and_may_lose_responses(start_cluster, tmp_path):
    put_numbers = itertools.count()

    def lose_responses(request):
        def forward_request(body):
            response = type(request).forward_request(request, body)
            is_lost = "If-None-Match" in request.headers and next(put_numbers) % 4 < 3
            return (500, {}, b"<Error><Code>InternalError</Code></Error>") if is_lost else response

        request.forward_request = forward_request

    with (
        run_minio(tmp_path, uses_tls=True) as settings,
        S3Proxy(settings["store.s3_endpoint"], tmp_path / "certificates") as proxy,
    ):
        overrides = {"store.s3_endpoint": proxy.endpoint, "store.s3_max_attempts": 2}
        cluster = start_cluster(nodes=1, settings=settings | overrides, **OPTIONS)
        build_index(cluster)
        proxy.check_request = lambda request: "If-None-Match" in request.headers and (501, "")
        with pytest.raises(flashvec.FailedPreconditionError, match="If-None-Match"):
            cluster.connect().delete("items", [1])

        proxy.check_request = lambda request: None
        with Workload(cluster, ["node0"]) as workload:
            workload.wait_for_writes(1)
            proxy.check_request = lose_responses
            workload.wait_for_writes()
        cluster.stop()


def test_a_damaged_log_gives_errors_until_it_is_repaired(start_cluster):
    cluster = start_cluster(nodes=1, settings=SETTINGS, **OPTIONS)
    build_index(cluster)
    client = cluster.connect()
    for deleted_id in (1, 2, 3):
        client.delete("items", [deleted_id])
    assert find_deleted_ids(client) == {1, 2, 3}
    newest_path, middle_path, _ = sorted(cluster.directory.glob("store/log/items/segments/*/*/*"))

    newest_bytes = newest_path.read_bytes()
    cluster.kill("controller0", signal.SIGTERM)
    newest_path.unlink()
    cluster.restart("controller0")
    wait_until(lambda: "a node has revision 3" in cluster.read_log("controller0"))
    with pytest.raises(flashvec.UnavailableError, match="a node has revision 3"):
        client.delete("items", [4], timeout=2)
    newest_path.write_bytes(newest_bytes)

    middle_bytes = middle_path.read_bytes()
    middle_path.write_bytes(middle_bytes[:-1])
    cluster.kill("node0")
    cluster.restart("node0", wait=False)
    wait_until(lambda: "does not match its checksum" in cluster.read_log("node0"))
    assert try_search_all(cluster.connect()) is None
    middle_path.write_bytes(middle_bytes)
    assert client.delete("items", [4]) == 4
    assert find_deleted_ids(client) == {1, 2, 3, 4}


@pytest.mark.parametrize("backed_up_ids", [set(), {1}])
def test_revisions_rise_across_a_restore(start_cluster, backed_up_ids):
    cluster = start_cluster(nodes=1, settings=SETTINGS, **OPTIONS)
    build_index(cluster)
    client = cluster.connect()
    for deleted_id in backed_up_ids:
        client.delete("items", [deleted_id])
    save_etcd_snapshot(cluster)
    back_up_store(cluster)
    lost_revision = client.delete("items", [2])
    restore_store(cluster)
    restart_etcd_from_snapshot(cluster)
    cluster.restart("controller0", "node0")

    wait_until(lambda: try_search_all(client) is not None)
    assert find_deleted_ids(client) == backed_up_ids
    assert client.delete("items", [3]) > lost_revision + 1_000_000
    assert find_deleted_ids(client) == backed_up_ids | {3}


@pytest.mark.parametrize("is_log_lost", [False, True])
def test_a_dropped_index_keeps_only_its_revision(start_cluster, is_log_lost):
    cluster = start_cluster(nodes=1, **OPTIONS)
    build_index(cluster)
    client = cluster.connect()
    old_revision = client.delete("items", [1], request_id="first")
    with pytest.raises(flashvec.InvalidArgumentError, match="other contents"):
        client.delete("items", [2], request_id="first")
    if is_log_lost:
        shutil.rmtree(cluster.directory / "store/log")
    cluster.connect_admin().drop_index("items")
    with pytest.raises(flashvec.NotFoundError):
        client.delete("items", [2])
    with pytest.raises(flashvec.NotFoundError):
        client.get_revision("items")

    build_index(cluster)
    assert find_deleted_ids(client) == set()
    assert not list(cluster.directory.glob("store/log/items/segments/*"))
    assert client.delete("items", [2], request_id="first") > old_revision
    assert find_deleted_ids(client) == {2}


def test_only_the_write_token_writes_and_its_calls_may_exceed_16_mib(start_cluster):
    tokens = {role: f"{role}-token-for-tests" for role in ("query", "write", "admin", "cluster")}
    settings = {f"security.{role}_token": token for role, token in tokens.items()}
    cluster = start_cluster(nodes=1, settings=settings, **OPTIONS)
    build_index(cluster, dimension=512, encoding="raw")
    ids, vectors = range(10_000), create_vectors(10_000, 512)

    with grpc.insecure_channel(cluster.read_config("node0")["node"]["grpc_address"]) as channel:
        method = channel.unary_unary(
            "/flashvec.v1.WriteService/Upsert",
            WriteRequest.SerializeToString,
            WriteResponse.FromString,
        )

        def upsert_rows(role, row_count):
            rows = {"ids": ids[:row_count], "vectors": vectors[:row_count].ravel().tolist()}
            request = WriteRequest(index="items", dimension=512, request_id="large", **rows)
            return method(request, metadata=[("authorization", f"Bearer {tokens[role]}")]).revision

        for role in ("query", "admin", "cluster"):
            with pytest.raises(grpc.RpcError, match="requires the write token"):
                upsert_rows(role, 1)
        assert upsert_rows("write", 10_000) == 1
    assert cluster.connect().upsert("items", ids, vectors, request_id="large") == 1
