"""The asyncio search client."""

import asyncio
from typing import Self

import grpc
import numpy.typing as npt

from flashvec._base_client import (
    CONNECT_TIMEOUT_SECONDS,
    DEFAULT_BATCH_CONCURRENCY,
    DEFAULT_TIMEOUT_SECONDS,
    BaseClient,
    Node,
    check_concurrency,
)
from flashvec._messages import Ids, SearchResult, convert_ids, convert_queries


class AsyncClient(BaseClient):
    """Client for one event loop, in which it must be created. `async with` connects in advance."""

    _grpc_api = grpc.aio

    async def search(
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
        """See Client.search."""
        vector = convert_queries(query, axis_count=1)
        call = self._prepare_call(
            index, vector, k, timeout, model_tag, version, exclude_ids, min_epoch
        )
        while True:
            node, attempt_timeout = call.start_attempt()
            try:
                response = await node.search(
                    call.request, timeout=attempt_timeout, metadata=self._metadata
                )
            except grpc.RpcError as error:
                call.handle_error(node, error)
            else:
                return call.handle_response(node, response)

    async def search_batch(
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
        """See Client.search_batch."""
        check_concurrency(concurrency)
        rows = enumerate(convert_queries(queries, axis_count=2))
        shared_ids = None if exclude_ids is None else convert_ids(exclude_ids)
        results: dict[int, SearchResult] = {}

        async def search_remaining_rows() -> None:
            for row, vector in rows:
                results[row] = await self.search(
                    index,
                    vector,
                    k,
                    timeout=timeout,
                    model_tag=model_tag,
                    version=version,
                    exclude_ids=shared_ids,
                    min_epoch=min_epoch,
                )

        tasks = [asyncio.create_task(search_remaining_rows()) for _ in range(concurrency)]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        return [results[row] for row in range(len(results))]

    async def close(self) -> None:
        for node in self._nodes:
            await node.channel.close()

    async def __aenter__(self) -> Self:
        async def connect_node(node: Node) -> None:
            try:
                await node.check_health(b"", timeout=CONNECT_TIMEOUT_SECONDS)
            except grpc.RpcError:
                node.record_failure()

        await asyncio.gather(*map(connect_node, self._nodes))
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()
