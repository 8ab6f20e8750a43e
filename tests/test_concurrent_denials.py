"""Many single denials of one index, which the leader merges into objects in the background."""

import concurrent.futures

import pytest

from harness import generate_dataset, wait_until
from harness.served_index import QUERY_COUNT, K, ServedIndex

CALLER_COUNT = 8
# Above the capacity of an index's request log, and several times the recent ids of a merge.
DENIAL_COUNT = 1200
ABSENT_ID = 2**40
NODE_NAMES = ("node0", "node1", "node2")


@pytest.fixture
def index(start_cluster, tmp_path):
    cluster = start_cluster(nodes=len(NODE_NAMES), workers=1, drives_per_node=1)
    index = ServedIndex(cluster, generate_dataset(tmp_path / "dataset", 2000, dimension=16))
    index.build_version()
    return index


def search_ids(index, client, query_index):
    return client.search(index.name, index.queries[query_index], K, timeout=60).ids.tolist()


def test_no_denial_is_missed_or_repeated_while_the_recent_ids_are_merged(index):
    cluster, admin = index.cluster, index.admin
    clients = [cluster.connect(name) for name in NODE_NAMES]
    allowed_id = search_ids(index, clients[0], 0)[0]
    admin.deny_ids(index.name, [allowed_id], request_id="first")
    admin.allow_ids(index.name, [allowed_id])

    def deny_id(number):
        """Denies a result of a query in one call of 30, and undoes one call of 100."""
        denied_id, query_index = ABSENT_ID + number, number // 30 % QUERY_COUNT
        if number % 30 == 0:
            denied_id = max(set(search_ids(index, clients[0], query_index)) - {allowed_id})
        admin.deny_ids(index.name, [denied_id])
        if number % 100 == 1:
            admin.allow_ids(index.name, [denied_id])
            return None
        if number % 30 == 0:
            assert all(denied_id not in search_ids(index, c, query_index) for c in clients)
        return denied_id

    with concurrent.futures.ThreadPoolExecutor(CALLER_COUNT) as executor:
        denied_ids = set(executor.map(deny_id, range(DENIAL_COUNT))) - {None}
    assert admin.get_index(index.name).denied_id_count == len(denied_ids)
    object_directory = cluster.directory / "store/catalog/denylists" / index.name
    wait_until(lambda: any(object_directory.glob("0*")))

    names = ("controller0", *NODE_NAMES)
    for name in names:
        cluster.kill(name)
    cluster.restart(*names)
    info = admin.deny_ids(index.name, [allowed_id], request_id="first")
    assert info.denied_id_count == len(denied_ids)
    for client in map(cluster.connect, NODE_NAMES):
        assert allowed_id in search_ids(index, client, 0)
        for query_index in range(QUERY_COUNT):
            assert denied_ids.isdisjoint(search_ids(index, client, query_index))
    assert admin.allow_ids(index.name, list(denied_ids)).denied_id_count == 0
