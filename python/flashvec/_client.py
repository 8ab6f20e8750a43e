"""The synchronous search client."""

import contextlib
import itertools
import time
from collections.abc import Iterable
from typing import Self, Unpack

import numpy.typing as npt

from flashvec._base_client import (
    CONNECT_POLL_INTERVAL_SECONDS,
    DEFAULT_BATCH_CONCURRENCY,
    BaseClient,
    check_concurrency,
)
from flashvec._errors import FlashvecError
from flashvec._messages import (
    SearchOptions,
    SearchResult,
    check_deadline,
    convert_queries,
    create_request_encoder,
)
from flashvec._native import CompletionQueue, Outcome


class Client(BaseClient):
    """Sends each query to a node that holds its lists, and around slow or failed ones. Thread-safe.

    The constructor waits up to a second for the connections, and succeeds even if nodes are down.
    """

    def search(
        self, index: str, query: npt.ArrayLike, k: int, **options: Unpack[SearchOptions]
    ) -> SearchResult:
        """Returns the `k` nearest ids, or raises a FlashvecError; there are no partial answers.

        `query` has shape (dimension,) and any real dtype. SearchOptions describes `options`.
        """
        start_time = time.monotonic()
        vector = convert_queries(query, axis_count=1)
        encode_request = create_request_encoder(index, k, **options)
        (result,) = self._run_requests([encode_request(vector, start_time)], concurrency=1)
        check_deadline(options, start_time)
        return result

    def search_batch(
        self,
        index: str,
        queries: npt.ArrayLike,
        k: int,
        *,
        concurrency: int = DEFAULT_BATCH_CONCURRENCY,
        **options: Unpack[SearchOptions],
    ) -> list[SearchResult]:
        """Is like `search` for each row of `queries`, `concurrency` at a time.

        `timeout` applies to each query from when it is sent, and each answer names its own version.
        Raises the error of the first row that fails, without sending the rest.
        """
        check_concurrency(concurrency)
        vectors = convert_queries(queries, axis_count=2)
        encode_request = create_request_encoder(index, k, **options)
        return self._run_requests(map(encode_request, vectors), concurrency)

    def close(self) -> None:
        self._native_client.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _finish_initialization(self) -> None:
        while self._is_connecting():
            time.sleep(CONNECT_POLL_INTERVAL_SECONDS)

    def _run_requests(self, requests: Iterable[bytes], concurrency: int) -> list[SearchResult]:
        unsent_requests = enumerate(requests)
        outcomes: dict[int, Outcome] = {}
        results: list[SearchResult] = []
        sent_count = 0
        with contextlib.closing(CompletionQueue()) as queue:
            while True:
                free_count = concurrency - (sent_count - len(results))
                for row, request in itertools.islice(unsent_requests, free_count):
                    self._native_client.start_search(request, queue, tag=row)
                    sent_count += 1
                if len(results) == sent_count:
                    return results
                while len(results) not in outcomes:
                    queue.wait_for_outcome()
                    queue.deliver_outcomes(outcomes.__setitem__)
                outcome = outcomes.pop(len(results))
                if isinstance(outcome, FlashvecError):
                    raise outcome
                results.append(outcome)
