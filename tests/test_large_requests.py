"""Requests at the stated limits succeed, and do not block the serving thread."""

import asyncio
import collections
import json
import socket
import struct
import threading
import urllib.error
import urllib.request
from pathlib import Path

import grpc
import numpy as np
import pytest

import flashvec
from flashvec.v1.row_service_pb2 import GetRequest
from harness import wait_until
from harness.exports import build_export
from test_monitoring import scrape_metrics

ROW_COUNT = 8000
TAGS = [f"{index:040d}" for index in range(ROW_COUNT // 100 + 100)]


def draw_vectors(row_count, dimension=16):
    return np.random.default_rng(row_count).standard_normal((row_count, dimension), np.float32)


def get_tags(row_id):
    """About 4 KB."""
    return TAGS[row_id // 100 :][:100]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Each of the two shards of `sharded` is on one node."""
    settings = {"controller.auto_compaction": False}
    cluster = start_module_cluster(nodes=2, replicas=1, settings=settings)
    ids = np.arange(ROW_COUNT)
    attributes = {"seller": ids, "url": [f"{row_id:0250d}" for row_id in ids]}
    attributes["tags"] = [get_tags(row_id) for row_id in ids]
    options = {"k_range": "10:8000", "shards": 2, "shard_overlap": 1, "partition_vectors": 1000}
    build_export(cluster, "sharded", ids, draw_vectors(ROW_COUNT), attributes, **options)
    return cluster


def get_address(cluster, node_name="node0"):
    return cluster.read_config(node_name)["node"]["native_address"]


def test_oversized_answer_is_refused_as_not_retryable_on_every_interface(cluster):
    query, client = draw_vectors(1)[0], cluster.connect()
    result = client.search("sharded", query, 3500, return_attributes="tags", timeout=60)
    assert [list(tags) for tags in result.attributes["tags"]] == list(map(get_tags, result.ids))

    with pytest.raises(flashvec.ResourceExhaustedError, match="return_attributes") as error:
        client.search("sharded", query, 4000, return_attributes="tags", timeout=60)
    assert not error.value.is_retryable

    request = {"query": query.tolist(), "k": 8000, "return_attributes": ["tags"]}
    with pytest.raises(urllib.error.HTTPError) as error:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{get_address(cluster)}/v1/indexes/sharded/search",
            json.dumps(request | {"timeout_us": 60_000_000}).encode(),
        )
    with error.value as response:
        body = json.load(response)
    assert "return_attributes" in body["message"]
    assert not body["is_retryable"]


def test_group_keys_of_many_candidates_fit_the_responses_of_a_shard(cluster):
    options = {"k_per_vector": 8000, "group_by": "url", "max_per_group": 1, "timeout": 60}
    assert len(cluster.connect().search("sharded", draw_vectors(32), 10, **options).ids) == 10


def test_small_answer_has_its_attributes_although_those_of_the_candidates_are_large(cluster):
    client, vectors = cluster.connect(), draw_vectors(ROW_COUNT)
    options = {"k_per_vector": 1000, "group_by": "seller", "max_per_group": 1, "timeout": 60}
    client.update("sharded", [1], {"tags": [["updated"]]})
    attributes = {"seller": [ROW_COUNT], "url": ["new"], "tags": [["upserted"]]}
    client.upsert("sharded", [2], vectors[2:3], attributes)
    expected_ids = client.search("sharded", vectors[:32], 40, **options).ids
    assert {1, 2} <= set(expected_ids)

    result = client.search("sharded", vectors[:32], 40, return_attributes="tags", **options)
    assert list(result.ids) == list(expected_ids)
    written_tags = {1: ["updated"], 2: ["upserted"]}
    expected_tags = [written_tags.get(row_id) or get_tags(row_id) for row_id in result.ids]
    assert [list(tags) for tags in result.attributes["tags"]] == expected_tags
    client.upsert(
        "sharded",
        [1, 2],
        vectors[1:3],
        {"seller": [1, 2], "url": ["1", "2"], "tags": [get_tags(1), get_tags(2)]},
    )


def test_local_scans_with_large_attributes_need_no_id_index_in_the_store(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1)
    ids, vectors = np.arange(4000), draw_vectors(4000)
    build_export(cluster, "items", ids, vectors, k_range="10:10")
    cluster.run("set-quota", "items", size_mb=20)
    attributes = {"seller": ids, "tags": [get_tags(row_id) for row_id in ids]}
    build = build_export(cluster, "items", ids, vectors, attributes, k_range="10:1000", json=True)
    assert "the id index stays" in build.stdout

    (cluster.directory / "store").rename(cluster.directory / "unmounted-store")
    options = {"k_per_vector": 1000, "group_by": "seller", "max_per_group": 1, "timeout": 60}
    result = cluster.connect().search(
        "items", vectors[:32], 10, return_attributes="tags", **options
    )
    assert [list(tags) for tags in result.attributes["tags"]] == list(map(get_tags, result.ids))


def read_cpu_nanoseconds(thread_directory):
    return int((thread_directory / "schedstat").read_text().split()[0])


def measure_longest_slice_share(cluster, send_request):
    """Returns the most CPU time that the serving thread of node0 used while a probe waited, as a
    share of the CPU time that the node used for the request."""
    process_directory = Path(f"/proc/{cluster.get_pid('node0')}")
    threads = (process_directory / "task").iterdir()
    serving_thread = next(path for path in threads if (path / "comm").read_text() == "serving\n")

    def read_process_nanoseconds():
        fields = (process_directory / "stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) * 10**7

    host, port = get_address(cluster).rsplit(":", 1)
    request = threading.Thread(target=send_request)
    longest_nanoseconds, initial_nanoseconds = 0, read_process_nanoseconds()
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        request.start()
        while request.is_alive():
            start_nanoseconds = read_cpu_nanoseconds(serving_thread)
            connection.sendall(b"GET /healthz HTTP/1.1\r\n\r\n")
            assert connection.recv(4096)
            slice_nanoseconds = read_cpu_nanoseconds(serving_thread) - start_nanoseconds
            longest_nanoseconds = max(longest_nanoseconds, slice_nanoseconds)
            request.join(0.002)
    return longest_nanoseconds / (read_process_nanoseconds() - initial_nanoseconds)


def test_large_search_yields_the_serving_thread(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1)
    ids = np.arange(ROW_COUNT)
    attributes = {"tags": [get_tags(row_id) for row_id in ids]}
    build_export(cluster, "items", ids, draw_vectors(ROW_COUNT), attributes, k_range="10:8000")
    client, results = cluster.connect(), []

    def search_vectors():
        options = {"k_per_vector": 1500, "return_attributes": "tags", "timeout": 60}
        results.append(client.search("items", draw_vectors(32), 3000, **options))

    # A probe that is preempted sees more CPU time than it waited for, but never less.
    assert any(measure_longest_slice_share(cluster, search_vectors) < 0.15 for _ in range(8))
    assert len(results[-1].ids) == 3000


def test_concurrent_gets_of_written_rows_are_answered_or_refused(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, settings={"controller.auto_compaction": False})
    build_export(cluster, "items", range(1000), draw_vectors(1000, 64), k_range="10:10")
    ids = np.arange(10_000)
    revision = cluster.connect().upsert("items", ids, draw_vectors(len(ids), 64))

    async def send_gets():
        async with flashvec.AsyncClient.from_config(cluster.config_path) as client:

            async def send_get():
                try:
                    rows = await client.get("items", ids, min_revision=revision, timeout=60)
                except flashvec.FlashvecError as error:
                    return error.code
                return "OK" if rows.found.all() else "missing rows"

            return await asyncio.gather(*(send_get() for _ in range(256)))

    outcomes = collections.Counter(asyncio.run(send_gets()))
    assert outcomes.keys() - {"RESOURCE_EXHAUSTED"} == {"OK"}, outcomes


def test_client_that_reads_late_gets_refusals_and_keeps_its_connection(cluster):
    """Each response has 2 MiB, and a connection may have 64 MiB of unread output."""
    call_count, frame_header = 64, struct.Struct("<IBBHQI")
    hello_type, request_type, get_method = 1, 2, 36
    request = GetRequest(index="sharded", ids=range(1000)).SerializeToString()
    frames = [(hello_type, 0, 0, b"flashvec/1 ")]
    frames += [(request_type, get_method, 1 + index, request) for index in range(call_count)]
    host, port = get_address(cluster).rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        for frame_type, method, call_id, payload in frames:
            header = frame_header.pack(len(payload), frame_type, 0, method, call_id, 0)
            connection.sendall(header + payload)
        # It has the latest deadline and the most rows, so it finishes after the others.
        cluster.connect("node0").get("sharded", range(2000), timeout=120)
        with connection.makefile("rb") as stream:
            codes = []
            for _ in frames:
                payload_size, _, code, *_ = frame_header.unpack(stream.read(frame_header.size))
                stream.read(payload_size)
                codes.append(code)
    assert set(codes) <= {grpc.StatusCode.OK.value[0], grpc.StatusCode.RESOURCE_EXHAUSTED.value[0]}


def test_get_of_the_largest_lists_fits_the_responses_of_a_shard(cluster):
    tags = [f"{index:0254d}" for index in range(256)]
    ids = np.arange(128)
    attributes = {f"tags{index}": [tags[:1]] * 2000 for index in range(6)}
    options = {"shards": 2, "shard_overlap": 1, "partition_vectors": 250}
    attributes = {name: [tags] * len(ids) + rows[len(ids) :] for name, rows in attributes.items()}
    build_export(cluster, "lists", range(2000), draw_vectors(2000), attributes, **options)
    for node_name in ("node0", "node1"):
        rows = cluster.connect(node_name).get("lists", ids, timeout=60)
        assert all(list(row_tags) == tags for row_tags in rows.attributes["tags5"])


def test_node_keeps_no_buffers_of_large_requests(start_cluster):
    cluster = start_cluster(nodes=1, settings={"node.queries_per_recall_audit": 0})
    vectors = draw_vectors(20_000)
    build_export(cluster, "items", np.arange(len(vectors)), vectors, k_range="10000:10000")

    async def send_requests(count, cancellation_delay):
        async with flashvec.AsyncClient.from_config(cluster.config_path) as client:
            options = {"k_per_vector": 10_000, "timeout": 120}
            calls = [client.search("items", vectors[:32], 10_000, **options) for _ in range(count)]
            tasks = list(map(asyncio.create_task, calls))
            await asyncio.wait(tasks, timeout=cancellation_delay)
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    def get_heap_mb():
        return scrape_metrics(cluster, "node0")["flashvec_heap_allocated_bytes"] / 2**20

    asyncio.run(send_requests(1, None))
    initial_mb = get_heap_mb()
    asyncio.run(send_requests(16, 1))
    wait_until(lambda: get_heap_mb() < initial_mb + 30)
