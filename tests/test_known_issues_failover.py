"""Open bugs of the failover of writes and `get`; see the README."""

import time

import pytest

import flashvec
from harness import wait_until
from harness.exports import build_export
from serving_faults.proxied_cluster import TcpProxy
from test_known_issues_readiness import build_index_with_unreadable_log
from test_model_changes import IDS, embed

TOKENS = {role: f"{role}-secret-5f1c9a7e3b" for role in ("query", "write", "admin", "cluster")}


@pytest.mark.xfail(
    reason="discovery does not present the write token", raises=flashvec.FlashvecError, strict=True
)
def test_client_with_only_a_write_token_discovers_other_nodes(start_cluster):
    settings = {f"security.{role}_token": token for role, token in TOKENS.items()}
    cluster = start_cluster(nodes=3, workers=1, settings=settings)
    build_export(cluster, "items", IDS, embed(1, IDS))
    address = cluster.read_config()["cluster"]["native_addresses"][0]
    with flashvec.Client(address, write_token=TOKENS["write"]) as client:
        client.delete("items", [0], timeout=60)
        # A client lists the nodes every 2 s, and does not expose the result.
        time.sleep(5)
        cluster.kill("node0")
        assert client.delete("items", [1], timeout=5) == 2


@pytest.mark.xfail(
    reason="only a refused search makes the client reconnect",
    raises=(flashvec.UnavailableError, flashvec.DeadlineExceededError),
    strict=True,
)
def test_get_leaves_a_backend_that_refuses_every_call(start_cluster):
    cluster = start_cluster(nodes=2, workers=1)
    build_index_with_unreadable_log(cluster)
    cluster.kill("node0")
    cluster.restart("node0", wait=False)
    wait_until(lambda: "log/items" in str(cluster.get_status()["nodes"]))
    first_address, second_address = cluster.read_config()["cluster"]["native_addresses"]
    with (
        TcpProxy(first_address) as load_balancer,
        flashvec.Client(load_balancer.address, discover_nodes=False) as client,
    ):
        # This opens the connection to node0.
        with pytest.raises(flashvec.NotFoundError):
            client.get("absent", [7], timeout=60)
        load_balancer.target = tuple(second_address.split(":"))
        assert client.get("items", [7], timeout=5).found[0]
