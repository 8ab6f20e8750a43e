"""The synchronous search client."""

from collections import deque
from collections.abc import Sequence
from typing import Any, Self

import grpc
import numpy.typing as npt

from flashvec._base_client import (
    CONNECT_TIMEOUT_SECONDS,
    DEFAULT_BATCH_CONCURRENCY,
    DEFAULT_TIMEOUT_SECONDS,
    BaseClient,
    Node,
    SearchCall,
    check_concurrency,
)
from flashvec._connection import PathLike
from flashvec._messages import Ids, SearchResult, convert_ids, convert_queries


class Client(BaseClient):
    """Spreads queries over the nodes and fails over between them. Thread-safe."""

    _grpc_api = grpc

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        token: str | None = None,
        tls_ca_file: PathLike | None = None,
        allow_insecure: bool = False,
    ) -> None:
        """Waits up to a second for the connections, and succeeds even if nodes are down."""
        super().__init__(
            addresses, token=token, tls_ca_file=tls_ca_file, allow_insecure=allow_insecure
        )
        checks = [
            node.check_health.future(b"", timeout=CONNECT_TIMEOUT_SECONDS) for node in self._nodes
        ]
        for node, check in zip(self._nodes, checks, strict=True):
            if check.exception() is not None:
                node.record_failure()

    def search(
        self,
        index: str,
        query: npt.ArrayLike,
        k: int,
        *,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        model_tag: str = "",
        version: int = 0,
        exclude_ids: Ids | None = None,
        min_epoch: int = 0,
    ) -> SearchResult:
        """Returns the `k` nearest ids, or raises a FlashvecError; there are no partial answers.

        `query` has shape (dimension,) and any real dtype. `timeout` is in seconds, over all
        attempts. `model_tag` names the embedding model of `query`. `exclude_ids` do not count
        toward `k`. The answer's epoch is at least `min_epoch`, and at least that of every earlier
        answer of this client. A `version` other than 0 selects a canary or standby version.
        """
        vector = convert_queries(query, axis_count=1)
        call = self._prepare_call(
            index, vector, k, timeout, model_tag, version, exclude_ids, min_epoch
        )
        return self._run_attempts(call)

    def search_batch(
        self,
        index: str,
        queries: npt.ArrayLike,
        k: int,
        *,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        model_tag: str = "",
        version: int = 0,
        exclude_ids: Ids | None = None,
        min_epoch: int = 0,
        concurrency: int = DEFAULT_BATCH_CONCURRENCY,
    ) -> list[SearchResult]:
        """Is like `search` for each row of `queries`, `concurrency` at a time.

        `timeout` applies to each query, and each answer names its own version. Raises the error of
        the first row that fails, without sending the rest.
        """
        check_concurrency(concurrency)
        vectors = convert_queries(queries, axis_count=2)
        shared_ids = None if exclude_ids is None else convert_ids(exclude_ids)
        results = []
        pending: deque[tuple[SearchCall, Node, Any]] = deque()
        for vector in vectors:
            if len(pending) == concurrency:
                results.append(self._finish_call(*pending.popleft()))
            call = self._prepare_call(
                index, vector, k, timeout, model_tag, version, shared_ids, min_epoch
            )
            node, attempt_timeout = call.start_attempt()
            future = node.search.future(
                call.request, timeout=attempt_timeout, metadata=self._metadata
            )
            pending.append((call, node, future))
        return results + [self._finish_call(*attempt) for attempt in pending]

    def close(self) -> None:
        for node in self._nodes:
            node.channel.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _run_attempts(self, call: SearchCall) -> SearchResult:
        while True:
            node, timeout = call.start_attempt()
            try:
                response = node.search(call.request, timeout=timeout, metadata=self._metadata)
            except grpc.RpcError as error:
                call.handle_error(node, error)
            else:
                return call.handle_response(node, response)

    def _finish_call(self, call: SearchCall, node: Node, future: Any) -> SearchResult:
        """Waits for the first attempt of `call`, and makes further ones if it fails."""
        try:
            return call.handle_response(node, future.result())
        except grpc.RpcError as error:
            call.handle_error(node, error)
        return self._run_attempts(call)
