"""The asyncio client."""

import asyncio
import itertools
import time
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


class AsyncClient(BaseClient):
    """Client for one event loop. `async with` connects in advance."""

    async def search(
        self,
        index: str,
        query: npt.ArrayLike | None = None,
        k: int = 0,
        *,
        query_id: int | None = None,
        **options: Unpack[SearchOptions],
    ) -> SearchResult:
        """See Client.search."""
        start_time = time.monotonic()
        request = encode_search(index, query, k, options, start_time, query_id)
        result: SearchResult = await self._run_request(request)
        check_deadline(options, start_time)
        return result

    async def search_batch(
        self,
        index: str,
        queries: npt.ArrayLike,
        k: int,
        *,
        concurrency: int = DEFAULT_BATCH_CONCURRENCY,
        **options: Unpack[SearchOptions],
    ) -> list[SearchResult]:
        """See Client.search_batch."""
        check_concurrency(concurrency)
        rows = enumerate(convert_queries(queries, axis_count=2))
        encode_request = create_request_encoder(index, k, **options)
        results: dict[int, SearchResult] = {}

        async def search_remaining_rows() -> None:
            for row, vector in rows:
                results[row] = await self._run_request(encode_request(vector))

        tasks = [asyncio.create_task(search_remaining_rows()) for _ in range(concurrency)]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        return [results[row] for row in range(len(results))]

    async def get(self, index: str, ids: Ids, **options: Unpack[GetOptions]) -> Rows:
        """See Client.get."""
        rows: Rows = await self._run_request(encode_get(index, ids, **options))
        return rows

    async def upsert(
        self,
        index: str,
        ids: Ids,
        vectors: npt.ArrayLike,
        attributes: Attributes | None = None,
        **options: Unpack[WriteOptions],
    ) -> int:
        """See Client.upsert."""
        request = encode_write(WriteOperation.UPSERT, index, ids, vectors, attributes, **options)
        return await self._run_write(request)

    async def update(
        self, index: str, ids: Ids, attributes: Attributes, **options: Unpack[WriteOptions]
    ) -> int:
        """See Client.update."""
        request = encode_write(WriteOperation.UPDATE, index, ids, None, attributes, **options)
        return await self._run_write(request)

    async def delete(self, index: str, ids: Ids, **options: Unpack[WriteOptions]) -> int:
        """See Client.delete."""
        return await self._run_write(encode_write(WriteOperation.DELETE, index, ids, **options))

    async def get_revision(
        self, index: str, *, timeout: float = DEFAULT_WRITE_TIMEOUT_SECONDS
    ) -> int:
        """See Client.get_revision."""
        return await self._run_write(encode_revision_request(index, timeout))

    async def close(self) -> None:
        self._native_client.close()

    async def __aenter__(self) -> Self:
        while self._is_connecting():
            await asyncio.sleep(CONNECT_POLL_INTERVAL_SECONDS)
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    def _finish_initialization(self) -> None:
        self._queue = CompletionQueue()
        self._tags = itertools.count()
        self._futures: dict[int, asyncio.Future[Outcome]] = {}
        # The loop that watches `_queue`.
        self._reader_loop: asyncio.AbstractEventLoop | None = None

    async def _run_write(self, request: EncodedWrite) -> int:
        return int(await self._run_request(request))

    async def _run_request(self, request: Request) -> Any:
        loop = asyncio.get_running_loop()
        tag = next(self._tags)
        self._native_client.start_request(request, self._queue, tag)
        # The loop references the client only during requests, so an unclosed one can be collected.
        if self._reader_loop is not loop:
            loop.add_reader(
                self._queue.descriptor, self._queue.deliver_outcomes, self._resolve_future
            )
            self._reader_loop = loop
        self._futures[tag] = loop.create_future()
        try:
            outcome = await self._futures[tag]
        finally:
            del self._futures[tag]
            if not self._futures:
                self._reader_loop = None
                loop.remove_reader(self._queue.descriptor)
        if isinstance(outcome, FlashvecError):
            raise outcome
        return outcome

    def _resolve_future(self, tag: int, outcome: Outcome) -> None:
        future = self._futures.get(tag)
        if future is not None and not future.done():
            future.set_result(outcome)
