"""What the synchronous and the asyncio client share: everything but waiting."""

import time
import weakref
from collections.abc import Sequence
from typing import Self

from flashvec._connection import (
    Credentials,
    PathLike,
    get_security_arguments,
    list_addresses,
    read_config,
)
from flashvec._errors import InvalidArgumentError
from flashvec._native import NativeClient

DEFAULT_BATCH_CONCURRENCY = 8
CONNECT_POLL_INTERVAL_SECONDS = 0.001
_CONNECT_TIMEOUT_SECONDS = 1.0


def check_concurrency(concurrency: int) -> None:
    if concurrency < 1:
        raise InvalidArgumentError(f"concurrency is {concurrency}; expected at least 1")


class BaseClient:
    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        token: str | None = None,
        write_token: str | None = None,
        tls_ca_file: PathLike | None = None,
        allow_insecure: bool = False,
        discover_nodes: bool = True,
    ) -> None:
        """`addresses` are the "host:port" of one or more nodes, or of a TCP load balancer. With
        `discover_nodes`, the client also uses the other nodes, at their advertised addresses.

        Connections use TLS if `tls_ca_file` is given. Without it, an address other than loopback
        needs `allow_insecure`. Writes present `write_token` and other calls `token`. If only one
        of them is given, all calls present it.
        """
        credentials = Credentials(token, tls_ca_file, allow_insecure)
        self._native_client = NativeClient(
            list_addresses(addresses), credentials, write_token, discover_nodes
        )
        weakref.finalize(self, self._native_client.close)
        self._connect_deadline = time.monotonic() + _CONNECT_TIMEOUT_SECONDS
        self._finish_initialization()

    @classmethod
    def from_config(cls, *paths: PathLike, discover_nodes: bool = True) -> Self:
        """Reads the nodes' addresses and `[security]` from TOML files or FLASHVEC_CONFIG."""
        settings = read_config(paths)
        addresses = settings.get("cluster.grpc_addresses") or settings.get(
            "cluster.native_addresses"
        )
        if not addresses:
            raise InvalidArgumentError(
                "the configuration must set cluster.grpc_addresses or cluster.native_addresses"
            )
        security = get_security_arguments(settings, ("query", "cluster", "admin", "write"))
        return cls(
            addresses,
            write_token=settings.get("security.write_token"),
            discover_nodes=discover_nodes,
            **security,
        )

    def _finish_initialization(self) -> None:
        raise NotImplementedError

    def _is_connecting(self) -> bool:
        return time.monotonic() < self._connect_deadline and self._native_client.is_connecting()
