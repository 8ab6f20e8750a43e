"""`deny` and `allow` with the longest id lists."""

import threading

import grpc
import numpy as np
import pytest

import flashvec
from flashvec.v1.admin_service_pb2 import UpdateDenylistRequest
from harness import generate_dataset, wait_until
from harness.served_index import ServedIndex

SERVICE_PATH = "/flashvec.v1.AdminService/"
CHUNK = UpdateDenylistRequest(deny_ids=[9] * 2_000_000).SerializeToString()


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, workers=1, drives_per_node=1, controllers=2)


@pytest.fixture(scope="module")
def index(cluster, tmp_path_factory):
    dataset = generate_dataset(tmp_path_factory.mktemp("dataset"), 2000, dimension=16)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    return index


@pytest.fixture(params=[0, 1])
def address(request, cluster):
    return cluster.read_config()["cluster"]["controllers"][request.param]


@pytest.fixture
def channel(address):
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        yield channel


def test_ten_million_ids_are_one_change(cluster, index, tmp_path):
    ids = np.arange(10_000_000, dtype=np.uint64) + (1 << 60)
    path = tmp_path / "ids.npy"
    np.save(path, ids)
    denied_ids = [7, *ids[[0, 5_000_000, -1]].tolist()]
    revision = index.admin.deny_ids(index.name, denied_ids).denylist_revision
    result = cluster.run_json("allow", index.name, ids=path, request_id="first")
    assert (result["denied_id_count"], result["denylist_revision"]) == (1, revision + 1)

    index.admin.deny_ids(index.name, denied_ids)
    assert index.admin.allow_ids(index.name, ids, request_id="first").denied_id_count == 4
    assert index.admin.allow_ids(index.name, ids).denied_id_count == 1
    assert "the limit is 1000000" in cluster.run_failing("deny", index.name, ids=path)
    with pytest.raises(flashvec.InvalidArgumentError, match="11000000 ids exceed"):
        index.admin.allow_ids(index.name, np.arange(11_000_000))


def test_long_list_reaches_the_leader_from_any_controller(cluster, index, address):
    addresses = [address, *cluster.read_config()["cluster"]["controllers"]]
    with flashvec.AdminClient(list(dict.fromkeys(addresses))) as admin:
        admin.allow_ids(index.name, np.arange(3_000_000) + 100)
        denied_id_count = admin.deny_ids(index.name, np.full(3_000_000, 100)).denied_id_count
        assert admin.allow_ids(index.name, [100]).denied_id_count == denied_id_count - 1


def test_oversized_or_unfinished_update_changes_nothing(index, channel):
    send = channel.unary_unary(SERVICE_PATH + "UpdateDenylist")
    stream = channel.stream_unary(SERVICE_PATH + "StreamDenylistUpdate")
    last_chunk = UpdateDenylistRequest(index=index.name, deny_ids=[9]).SerializeToString()
    revision = index.admin.get_index(index.name).denylist_revision
    for call, request, expected_code in (
        (send, 2 * CHUNK + last_chunk, "RESOURCE_EXHAUSTED"),
        (stream, iter([2 * CHUNK, last_chunk]), "RESOURCE_EXHAUSTED"),
        (stream, iter([CHUNK] * 6 + [last_chunk]), "RESOURCE_EXHAUSTED"),
        (stream, iter([CHUNK]), "INVALID_ARGUMENT"),
        (stream, iter([last_chunk, CHUNK]), "INVALID_ARGUMENT"),
    ):
        with pytest.raises(grpc.RpcError, match=expected_code):
            call(request, timeout=60)
    assert index.admin.get_index(index.name).denylist_revision == revision


def test_open_streams_count_as_incomplete_requests(channel):
    test_ended = threading.Event()

    def generate_chunks():
        yield from [CHUNK] * 5
        test_ended.wait()

    stream = channel.stream_unary(SERVICE_PATH + "StreamDenylistUpdate")
    calls = [stream.future(generate_chunks(), timeout=60) for _ in range(2)]
    try:
        wait_until(lambda: any(call.done() for call in calls))
        assert all("incomplete requests" in call.details() for call in calls if call.done())
    finally:
        test_ended.set()
        for call in calls:
            call.exception()
