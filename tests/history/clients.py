"""The ways to send a query. Each call of `send_requests` adds Search events."""

import asyncio
import json
import random
import subprocess
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Protocol

import grpc
import numpy as np

import flashvec
from flashvec._connection import Credentials, get_security_arguments, read_config
from flashvec._filters import convert_filter
from flashvec._messages import RawSearchRequest, RawSearchResponse, SearchResult, convert_response
from history.events import (
    FAILOVER_SEARCH_TIMEOUT_SECONDS,
    RAW_CLIENT_PREFIX,
    History,
    Search,
    get_time,
)
from history.workload import QUERY_COUNT, Workload

# With the first, many deadlines expire while a query is running.
TIMEOUTS_SECONDS = (0.005, 0.05, FAILOVER_SEARCH_TIMEOUT_SECONDS)


@dataclass(frozen=True)
class Target:
    """An index of a running cluster, with the workload that it is built from."""

    config_paths: list[Path]
    index: str
    workload: Workload

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        configs = [f"--config={path}" for path in self.config_paths]
        command = [str(self.workload.binary), *map(str, arguments), *configs]
        return subprocess.run(command, capture_output=True, text=True)


class RecordingClient(Protocol):
    name: str

    def send_requests(self, generator: random.Random) -> None: ...

    def close(self) -> None: ...


def record_result(history: History, search: Search, result: SearchResult) -> None:
    history.add_event(
        replace(
            search,
            end_time=get_time(),
            answer=history.add_answer(result.ids, result.distances),
            version=result.version,
            epoch=result.epoch,
            denylist_revision=result.denylist_revision,
        )
    )


def record_error(history: History, search: Search, code: str, message: str) -> None:
    history.add_event(replace(search, end_time=get_time(), code=code, message=message))


class NodeClient:
    """Raw gRPC to one node, with no retry. Half of its requests carry `get_min_epoch()`."""

    def __init__(
        self, target: Target, history: History, address: str, get_min_epoch: Callable[[], int]
    ) -> None:
        self.name = RAW_CLIENT_PREFIX + address
        self._target = target
        self._history = history
        self._get_min_epoch = get_min_epoch
        settings = read_config(target.config_paths)
        credentials = Credentials(**get_security_arguments(settings, ("query",)))
        self._metadata = credentials.get_metadata()
        self._channel = credentials.open_channel(address)
        self._search = self._channel.unary_unary(
            "/flashvec.v1.SearchService/Search",
            RawSearchRequest.SerializeToString,
            RawSearchResponse.FromString,
        )

    def send_requests(self, generator: random.Random) -> None:
        request = generator.randrange(len(self._target.workload.requests))
        query, kind = self._target.workload.requests[request]
        timeout = generator.choice(TIMEOUTS_SECONDS)
        min_epoch = generator.choice((0, self._get_min_epoch()))
        message = RawSearchRequest(
            index=self._target.index,
            query=query.tobytes(),
            k=kind.k,
            filter=convert_filter(kind.filter),
            exclude_ids=np.array(kind.excluded_ids, np.uint64).tobytes(),
            min_epoch=min_epoch,
        )
        search = Search(self.name, request, get_time(), 0, "OK", "", timeout, min_epoch)
        try:
            response = self._search(message, timeout=timeout, metadata=self._metadata)
        except grpc.RpcError as error:
            record_error(self._history, search, error.code().name, error.details())
        else:
            record_result(self._history, search, convert_response(response))

    def close(self) -> None:
        self._channel.close()


class PythonClient:
    """flashvec.Client, which uses all nodes and tracks the epoch itself."""

    _client_type: Any = flashvec.Client

    def __init__(
        self, target: Target, history: History, name: str, *, has_session: bool = True
    ) -> None:
        self.name = name
        self._has_session = has_session
        self._target = target
        self._history = history
        self._client = self._client_type.from_config(*target.config_paths)

    def send_requests(self, generator: random.Random) -> None:
        request = generator.randrange(len(self._target.workload.requests))
        query, kind = self._target.workload.requests[request]
        timeout = generator.choice(TIMEOUTS_SECONDS[1:])
        search = Search(
            self.name, request, get_time(), 0, "OK", timeout=timeout, has_session=self._has_session
        )
        try:
            options = {"filter": kind.filter, "exclude_ids": kind.excluded_ids, "timeout": timeout}
            call = self._client.search(self._target.index, query, kind.k, **options)
            result = self._finish_call(call)
        except flashvec.FlashvecError as error:
            record_error(self._history, search, error.code, str(error))
        else:
            record_result(self._history, search, result)

    def close(self) -> None:
        self._finish_call(self._client.close())

    def _finish_call(self, call: Any) -> Any:
        return call


class AsyncPythonClient(PythonClient):
    _client_type = flashvec.AsyncClient

    def __init__(self, target: Target, history: History, name: str) -> None:
        super().__init__(target, history, name)
        self._loop = asyncio.new_event_loop()

    def close(self) -> None:
        super().close()
        self._loop.close()

    def _finish_call(self, call: Any) -> Any:
        return self._loop.run_until_complete(call)


class NewPythonClient:
    """A new flashvec.Client for each request, which therefore remembers no epoch."""

    name = "new python"

    def __init__(self, target: Target, history: History) -> None:
        self._target = target
        self._history = history

    def send_requests(self, generator: random.Random) -> None:
        client = PythonClient(self._target, self._history, self.name, has_session=False)
        client.send_requests(generator)
        client.close()

    def close(self) -> None:
        pass


class NativeClient:
    """The C++ client, through `flashvec search`. Each process is a session of its own."""

    name = "native"

    def __init__(self, target: Target, history: History) -> None:
        self._target = target
        self._history = history

    def send_requests(self, generator: random.Random) -> None:
        workload = self._target.workload
        kind_index = generator.randrange(len(workload.request_kinds))
        kind = workload.request_kinds[kind_index]
        timeout = generator.choice(TIMEOUTS_SECONDS)
        start_time = get_time()
        with tempfile.TemporaryDirectory() as directory:
            output_path = Path(directory, "rows.jsonl")
            ids_path = Path(directory, "ids.txt")
            ids_path.write_text("\n".join(["id", *map(str, kind.excluded_ids)]))
            process = self._target.run_command(
                "search", self._target.index, "--queries", workload.queries_path,
                "-k", kind.k, "--filter", json.dumps(kind.filter), "--output", output_path,
                "--details", "--timeout-ms", 1000 * timeout,
                *(["--exclude-ids", ids_path] if kind.excluded_ids else []),
            )  # fmt: skip
            lines = output_path.read_text().splitlines() if output_path.exists() else []
        run = Search(self.name, kind_index * QUERY_COUNT, start_time, get_time(), "OK")
        if len(lines) != QUERY_COUNT:
            record_error(self._history, run, f"EXIT_{process.returncode}", process.stderr)
        searches = [self._parse_row(replace(run, timeout=timeout), line) for line in lines]
        for search in searches:
            # The queries overlap, so only those that ended before this one began bound its epoch.
            epochs = (other.epoch or 0 for other in searches if other.end_time < search.start_time)
            self._history.add_event(replace(search, min_epoch=max(epochs, default=0)))

    def close(self) -> None:
        pass

    def _parse_row(self, run: Search, line: str) -> Search:
        row = json.loads(line)
        start_time = row["start_time_us"] / 1e6
        search = replace(
            run,
            request=run.request + row["query_index"],
            start_time=start_time,
            end_time=start_time + row["latency_us"] / 1e6,
        )
        if "error" in row:
            code, _, message = row["error"].partition(": ")
            return replace(search, code=code, message=message)
        return replace(
            search,
            answer=self._history.add_answer(row["ids"], row["distances"]),
            version=row["version"],
            epoch=row["epoch"],
            denylist_revision=row["denylist_revision"],
        )
