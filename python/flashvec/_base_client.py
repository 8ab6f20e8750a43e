"""What the synchronous and the asyncio client share: everything but waiting."""

import itertools
import random
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, ClassVar, Self

import grpc

from flashvec._connection import (
    Credentials,
    PathLike,
    get_security_arguments,
    list_addresses,
    read_config,
)
from flashvec._errors import FAILOVER_CODES, DeadlineExceededError, InvalidArgumentError, make_error
from flashvec._messages import (
    Ids,
    RawSearchRequest,
    RawSearchResponse,
    SearchResult,
    Vectors,
    convert_ids,
    convert_response,
)

DEFAULT_TIMEOUT_SECONDS = 5.0
DEFAULT_BATCH_CONCURRENCY = 8
CONNECT_TIMEOUT_SECONDS = 1.0

_MAX_TIMEOUT_SECONDS = 3600.0
# An attempt gets half of the remaining time, so that a silent node leaves time for another, if that
# half exceeds this multiple of the mean latency or this number of seconds.
_MIN_ATTEMPT_LATENCY_MULTIPLE = 4
_AMPLE_ATTEMPT_SECONDS = 0.05
_MIN_BACKOFF_SECONDS = 0.5
_MAX_BACKOFF_SECONDS = 30.0


def check_concurrency(concurrency: int) -> None:
    if concurrency < 1:
        raise InvalidArgumentError(f"concurrency is {concurrency}; expected at least 1")


class Node:
    """A channel to one node, which is tried last for a while after a failure."""

    def __init__(self, channel: Any) -> None:
        self.channel = channel
        self.search = channel.unary_unary(
            "/flashvec.v1.SearchService/Search",
            RawSearchRequest.SerializeToString,
            RawSearchResponse.FromString,
        )
        self.check_health = channel.unary_unary("/grpc.health.v1.Health/Check")
        self.backoff_seconds = 0.0
        self.backoff_end = 0.0

    def record_failure(self) -> None:
        now = time.monotonic()
        if now >= self.backoff_end:
            doubled = max(2 * self.backoff_seconds, _MIN_BACKOFF_SECONDS)
            self.backoff_seconds = min(doubled, _MAX_BACKOFF_SECONDS)
            self.backoff_end = now + self.backoff_seconds


class Epochs:
    """The highest epoch seen for each index, so that no answer comes from an earlier state."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._epochs: dict[str, int] = {}

    def get_epoch(self, index: str) -> int:
        return self._epochs.get(index, 0)

    def record_epoch(self, index: str, epoch: int) -> None:
        with self._lock:
            self._epochs[index] = max(epoch, self.get_epoch(index))


class AttemptTimeouts:
    """Divides a query's timeout among its attempts, by the latency of recent attempts."""

    def __init__(self) -> None:
        self._mean_seconds = _AMPLE_ATTEMPT_SECONDS / _MIN_ATTEMPT_LATENCY_MULTIPLE

    def record_latency(self, seconds: float) -> None:
        self._mean_seconds += (seconds - self._mean_seconds) / 8

    def compute_timeout(self, remaining_seconds: float) -> float:
        """Returns the timeout of an attempt after which another node can still be tried."""
        min_seconds = min(
            _MIN_ATTEMPT_LATENCY_MULTIPLE * self._mean_seconds, _AMPLE_ATTEMPT_SECONDS
        )
        return remaining_seconds / 2 if remaining_seconds / 2 > min_seconds else remaining_seconds


@dataclass
class SearchCall:
    """One query on its way through the nodes."""

    request: Any
    untried_nodes: list[Node]
    deadline: float
    epochs: Epochs
    timeouts: AttemptTimeouts
    attempt_start: float = 0.0
    last_error: Exception | None = None

    def start_attempt(self) -> tuple[Node, float]:
        """Returns the next node and its timeout, or raises if no node or no time is left."""
        if not self.untried_nodes:
            assert self.last_error is not None
            raise self.last_error
        self.attempt_start = time.monotonic()
        timeout = self.deadline - self.attempt_start
        if timeout <= 0:
            raise DeadlineExceededError("no answer within the timeout") from self.last_error
        node = self.untried_nodes.pop(0)
        if self.untried_nodes:
            timeout = self.timeouts.compute_timeout(timeout)
        self.request.timeout_us = max(1, int(timeout * 1e6))
        return node, timeout

    def handle_error(self, node: Node, error: Any) -> None:
        """Raises unless another node may answer. `error` is a grpc.RpcError."""
        is_cancelled = error.code() == grpc.StatusCode.CANCELLED
        code = grpc.StatusCode.UNAVAILABLE if is_cancelled else error.code()
        self.last_error = make_error(code, error.details())
        if code not in FAILOVER_CODES:
            raise self.last_error from None
        node.record_failure()
        if code == grpc.StatusCode.DEADLINE_EXCEEDED:
            # Otherwise a latency above half of the timeout would fail every attempt, forever.
            self.timeouts.record_latency(time.monotonic() - self.attempt_start)

    def handle_response(self, node: Node, response: Any) -> SearchResult:
        node.backoff_seconds = node.backoff_end = 0.0
        self.timeouts.record_latency(time.monotonic() - self.attempt_start)
        self.epochs.record_epoch(self.request.index, response.epoch)
        return convert_response(response)


class BaseClient:
    # The module `grpc` or `grpc.aio`.
    _grpc_api: ClassVar[Any]

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        token: str | None = None,
        tls_ca_file: PathLike | None = None,
        allow_insecure: bool = False,
    ) -> None:
        """`addresses` are the gRPC "host:port" of one or more nodes; any node answers any query.

        Connections use TLS if `tls_ca_file` is given. Without it, an address other than loopback
        needs `allow_insecure`.
        """
        credentials = Credentials(token, tls_ca_file, allow_insecure)
        self._metadata = credentials.get_metadata()
        self._nodes = [
            Node(credentials.open_channel(self._grpc_api, address))
            for address in list_addresses(addresses)
        ]
        self._turns = itertools.count(random.randrange(len(self._nodes)))
        self._epochs = Epochs()
        self._timeouts = AttemptTimeouts()

    @classmethod
    def from_config(cls, *paths: PathLike) -> Self:
        """Reads `cluster.grpc_addresses` and `[security]` from TOML files or FLASHVEC_CONFIG."""
        settings = read_config(paths)
        if not settings.get("cluster.grpc_addresses"):
            raise InvalidArgumentError("the configuration must set cluster.grpc_addresses")
        security = get_security_arguments(settings, ("query", "cluster", "admin"))
        return cls(settings["cluster.grpc_addresses"], **security)

    def _prepare_call(
        self,
        index: str,
        query: Vectors,
        k: int,
        timeout: float,
        model_tag: str,
        version: int,
        exclude_ids: Ids | None,
        min_epoch: int,
    ) -> SearchCall:
        if not 0 < k < 2**32:
            raise InvalidArgumentError(f"k is {k}; expected a positive 32-bit integer")
        if not 0 < timeout <= _MAX_TIMEOUT_SECONDS:
            raise InvalidArgumentError(
                f"timeout is {timeout}; expected seconds above 0 and up to {_MAX_TIMEOUT_SECONDS:g}"
            )
        now = time.monotonic()
        request = RawSearchRequest(
            index=index,
            query=query.tobytes(),
            k=k,
            model_tag=model_tag,
            version=version,
            exclude_ids=b"" if exclude_ids is None else convert_ids(exclude_ids).tobytes(),
            min_epoch=max(min_epoch, self._epochs.get_epoch(index)),
        )
        first = next(self._turns) % len(self._nodes)
        rotated_nodes = self._nodes[first:] + self._nodes[:first]
        nodes = sorted(rotated_nodes, key=lambda node: max(node.backoff_end, now))
        return SearchCall(request, nodes, now + timeout, self._epochs, self._timeouts)
