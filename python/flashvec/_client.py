"""The synchronous client."""

import contextlib
import itertools
import time
from collections.abc import Iterable
from typing import Any, Self, Unpack

import numpy.typing as npt

from flashvec._attributes import Attributes
from flashvec._base_client import (
    CONNECT_POLL_INTERVAL_SECONDS,
    DEFAULT_BATCH_CONCURRENCY,
    BaseClient,
    check_concurrency,
)
from flashvec._errors import FlashvecError
from flashvec._messages import (
    Ids,
    SearchOptions,
    SearchResult,
    check_deadline,
    convert_queries,
    create_request_encoder,
    encode_search,
)
from flashvec._native import CompletionQueue, Outcome, Request
from flashvec._rows import GetOptions, Rows, encode_get
from flashvec._writes import (
    DEFAULT_WRITE_TIMEOUT_SECONDS,
    EncodedWrite,
    WriteOperation,
    WriteOptions,
    encode_revision_request,
    encode_write,
)


class Client(BaseClient):
    """Sends each query to a node that holds its lists, and around slow or failed ones. Thread-safe.

    The constructor waits up to a second for the connections, and succeeds even if nodes are down.
    """

    def search(
        self,
        index: str,
        query: npt.ArrayLike | None = None,
        k: int = 0,
        *,
        query_id: int | None = None,
        **options: Unpack[SearchOptions],
    ) -> SearchResult:
        """Returns the `k` nearest ids, or raises a FlashvecError; there are no partial answers.

        `query` has shape (dimension,) and any real dtype. With shape (vector_count, dimension), the
        distance of a row is its smallest to up to 32 vectors. SearchOptions describes `options`.
        `query_id` replaces `query` by the vector of that row, which the answer omits.
        """
        start_time = time.monotonic()
        request = encode_search(index, query, k, options, start_time, query_id)
        result: SearchResult = self._run_requests([request], concurrency=1)[0]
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

    def get(self, index: str, ids: Ids, **options: Unpack[GetOptions]) -> Rows:
        """Returns the vector and the attributes of each of up to 10,000 ids, in their order."""
        rows: Rows = self._run_requests([encode_get(index, ids, **options)], concurrency=1)[0]
        return rows

    def upsert(
        self,
        index: str,
        ids: Ids,
        vectors: npt.ArrayLike,
        attributes: Attributes | None = None,
        **options: Unpack[WriteOptions],
    ) -> int:
        """Inserts or replaces up to 10,000 whole rows atomically, and returns their revision.

        The rows are then durable, and every later search of this client includes them. `vectors`
        has one row for each id. `attributes` is a mapping from names to columns, a pyarrow table or
        a DataFrame. None and an omitted attribute are null. WriteOptions describes `options`.
        """
        request = encode_write(WriteOperation.UPSERT, index, ids, vectors, attributes, **options)
        return self._run_write(request)

    def update(
        self, index: str, ids: Ids, attributes: Attributes, **options: Unpack[WriteOptions]
    ) -> int:
        """Is like `upsert`, but sets only the given attributes, and ignores absent ids."""
        request = encode_write(WriteOperation.UPDATE, index, ids, None, attributes, **options)
        return self._run_write(request)

    def delete(self, index: str, ids: Ids, **options: Unpack[WriteOptions]) -> int:
        """Is like `upsert`, but removes the rows, and ignores absent ids."""
        return self._run_write(encode_write(WriteOperation.DELETE, index, ids, **options))

    def get_revision(self, index: str, *, timeout: float = DEFAULT_WRITE_TIMEOUT_SECONDS) -> int:
        """Returns a revision with every acknowledged write, which later searches include."""
        return self._run_write(encode_revision_request(index, timeout))

    def close(self) -> None:
        self._native_client.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _finish_initialization(self) -> None:
        while self._is_connecting():
            time.sleep(CONNECT_POLL_INTERVAL_SECONDS)

    def _run_write(self, request: EncodedWrite) -> int:
        return int(self._run_requests([request], concurrency=1)[0])

    def _run_requests(self, requests: Iterable[Request], concurrency: int) -> list[Any]:
        unsent_requests = enumerate(requests)
        outcomes: dict[int, Outcome] = {}
        results: list[SearchResult | Rows | int] = []
        sent_count = 0
        with contextlib.closing(CompletionQueue()) as queue:
            while True:
                free_count = concurrency - (sent_count - len(results))
                for row, request in itertools.islice(unsent_requests, free_count):
                    self._native_client.start_request(request, queue, tag=row)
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
