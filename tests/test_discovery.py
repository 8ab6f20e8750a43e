"""Clients that are given the address of one node."""

import asyncio
import json

import pytest

import flashvec
from harness import generate_dataset, run_command, wait_until


def test_client_finds_the_other_nodes_and_outlives_the_first(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, workers=1)
    dataset = generate_dataset(tmp_path, 2000)
    cluster.build("items", dataset.base_path, k_range="1:10", encoding="raw")
    address, query = cluster.read_config("node0")["node"]["native_address"], dataset.queries[0]

    def count_answers(node_name):
        node_address = cluster.read_config(node_name)["node"]["grpc_address"]
        method = "flashvec.v1.NodeService/GetNodeStats"
        stats = json.loads(run_command("grpcurl", "-plaintext", node_address, method).stdout)
        return int(stats.get("answered_count", 0))

    async def check_clients():
        async with flashvec.AsyncClient(address) as async_client:
            with flashvec.Client(address) as client:
                expected = client.search("items", query, 10, timeout=60)
                assert expected.cost.lists_scanned > 0 and expected.cost.node_count > 0
                cluster.start(nodes=4)
                cluster.build("items", dataset.base_path, k_range="1:10", encoding="raw")
                wait_until(
                    lambda: (
                        client.search_batch("items", dataset.queries, 10, timeout=60)
                        and count_answers("node3") > 0
                    )
                )
                cluster.kill("node0")
                revision = client.delete("items", expected.ids[:1])
                result = await async_client.search(
                    "items", query, 10, timeout=60, min_revision=revision
                )
                assert expected.ids[0] not in result.ids
                with pytest.raises(flashvec.InvalidArgumentError) as error:
                    client.search("items", query[1:], 10, timeout=60)
                assert not error.value.is_retryable

    restricted_client = cluster.connect("node0")
    asyncio.run(check_clients())
    with pytest.raises(flashvec.UnavailableError) as error:
        restricted_client.search("items", query, 10, timeout=60)
    assert error.value.is_retryable
