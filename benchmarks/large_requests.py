"""Measures what one large request at a time costs the interactive queries of another client.

For each case, one process repeats a request that is at a stated limit, and another sends Poisson
arrivals of plain queries. A third repeats GET /healthz and reports the *longest slice*: the most
CPU time that the first node's serving thread used while one of those waited. It depends little on
the machine's load, but the kernel counts it in ticks, so it may be a tick (often 4 ms) too high.

Prints a Markdown table. The cluster in --directory and its indexes are kept between invocations.
"""

import argparse
import asyncio
import collections
import functools
import http.client
import json
import multiprocessing
import socket
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.parquet as pq

import flashvec
from benchmarks.run_benchmark import run_cluster, run_flashvec

MAX_K = 100_000
MAX_VECTOR_COUNT = 32
MAX_ROW_COUNT = 10_000
ITEM_COUNT = 150_000
WRITTEN_COUNT = 50_000
# Writes of MAX_ROW_COUNT rows then have nearly 64 MiB, as JSON and as a message.
JSON_DIMENSION = 300
MESSAGE_DIMENSION = 1600
# For the start of the processes, and for the first large request.
START_DELAY_SECONDS = 2

Vectors = npt.NDArray[np.float32]
Request = Callable[[], object]


def draw_vectors(row_count: int, dimension: int = 32, seed: int = 0) -> Vectors:
    centers = np.random.default_rng(1).standard_normal((200, dimension), np.float32)
    random = np.random.default_rng(seed)
    noise = random.standard_normal((row_count, dimension), np.float32)
    return np.asarray(
        centers[random.integers(len(centers), size=row_count)] + noise / 2, np.float32
    )


def build_indexes(binary: str, directory: Path) -> None:
    def build_index(name: str, vectors: Vectors, *options: str, **attributes: Any) -> None:
        embeddings = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
        path = directory / f"{name}.parquet"
        columns = {"id": np.arange(len(vectors)), "embedding": embeddings, **attributes}
        pq.write_table(pa.table(columns), path)
        if attributes:
            options += (f"--attribute-columns={','.join(attributes)}",)
        arguments = ["--input", path, "--metric=l2", "--config", directory / "cluster.toml"]
        run_flashvec(binary, "build", name, *arguments, *options)
        path.unlink()

    marker_path = directory / "has-indexes"
    if marker_path.exists():
        return
    ids = np.arange(ITEM_COUNT)
    limits = (f"--k-range=100:{MAX_K}", f"--max-excluded-ids={MAX_K}")
    build_index("items", draw_vectors(ITEM_COUNT), *limits, seller=ids % 50_000, price=ids % 100)
    tags = [[f"tag-{row + index:036d}" for index in range(256)] for row in range(10)] * 1000
    build_index("tagged", draw_vectors(len(tags)), "--k-range=10:10000", tags=tags)
    build_index("written", draw_vectors(MAX_ROW_COUNT), f"--k-range=100:{WRITTEN_COUNT}")
    for dimension in (JSON_DIMENSION, MESSAGE_DIMENSION):
        build_index(f"wide{dimension}", draw_vectors(MAX_ROW_COUNT, dimension), "--k-range=10:10")
    with flashvec.Client.from_config(directory / "cluster.toml") as client:
        for first_id in range(0, WRITTEN_COUNT, MAX_ROW_COUNT):
            vectors = draw_vectors(MAX_ROW_COUNT, seed=first_id + 1)
            client.upsert("written", first_id + np.arange(MAX_ROW_COUNT), vectors)
    marker_path.touch()


def send_http_request(address: str, path: str, body: bytes) -> None:
    connection = http.client.HTTPConnection(address, timeout=60)
    connection.request("POST", f"/v1/indexes/{path}", body)
    response = connection.getresponse()
    response.read()
    connection.close()
    if response.status != http.HTTPStatus.OK:
        raise http.client.HTTPException(response.status)


def create_cases(client: flashvec.Client, address: str) -> dict[str, Callable[[], Request]]:
    """Each value prepares the arguments of a request."""
    vectors = draw_vectors(MAX_VECTOR_COUNT, seed=2)
    similar_vectors = vectors[0] + vectors / 100
    ids = np.arange(MAX_ROW_COUNT)

    def prepare_search(index: str, query: Vectors, k: int, **options: Any) -> Callable[[], Request]:
        options.setdefault("timeout", 60)
        return lambda: lambda: client.search(index, query, k, **options)

    def prepare_get(index: str) -> Callable[[], Request]:
        return lambda: lambda: client.get(index, ids, timeout=60)

    def prepare_http_request(path: str, **fields: Any) -> Request:
        body = json.dumps(fields, default=np.ndarray.tolist, separators=(",", ":")).encode()
        return functools.partial(send_http_request, address, path, body)

    tags = {"return_attributes": ["tags"]}
    return {
        "alone": lambda: lambda: time.sleep(0.1),
        "k": prepare_search("items", vectors[0], MAX_K),
        "exclusions": prepare_search("items", vectors[0], MAX_K, exclude_ids=np.arange(MAX_K)),
        "filter": prepare_search("items", vectors[0], MAX_K, filter={"price": {"$lt": 50}}),
        "cap": prepare_search("items", vectors[0], MAX_K, group_by="seller", max_per_group=1),
        "vectors": prepare_search("items", vectors, 3000, k_per_vector=1000),
        "vectors-k": prepare_search("items", vectors, MAX_K),
        "union": prepare_search("items", similar_vectors, MAX_K, k_per_vector=MAX_K),
        "union-timeout": prepare_search("items", vectors, MAX_K, k_per_vector=MAX_K, timeout=0.25),
        "vectors-timeout": prepare_search("items", vectors, 3000, k_per_vector=1000, timeout=0.02),
        "written": prepare_search("written", vectors, WRITTEN_COUNT, k_per_vector=WRITTEN_COUNT),
        "answer": prepare_search("tagged", vectors[0], 1400, **tags),
        "oversized-answer": prepare_search("tagged", vectors[0], 10_000, **tags),
        "candidates": prepare_search("tagged", vectors, 1000, k_per_vector=1000, **tags),
        "get": prepare_get("items"),
        "get-attributes": prepare_get("tagged"),
        "get-wide": prepare_get(f"wide{JSON_DIMENSION}"),
        "get-written": prepare_get("written"),
        "http-answer": lambda: prepare_http_request(
            "tagged/search", query=vectors[0], k=1400, timeout_us=60_000_000, **tags
        ),
        "http-upsert": lambda: prepare_http_request(
            f"wide{JSON_DIMENSION}/upsert", ids=ids, vectors=draw_vectors(len(ids), JSON_DIMENSION)
        ),
        "upsert": lambda: functools.partial(
            client.upsert,
            f"wide{MESSAGE_DIMENSION}",
            ids,
            draw_vectors(len(ids), MESSAGE_DIMENSION),
        ),
    }


def repeat_request(address: str, name: str, start_time: float, end_time: float) -> str:
    outcomes: collections.Counter[str] = collections.Counter()
    durations = []
    with flashvec.Client(address, discover_nodes=False) as client:
        send_request = create_cases(client, address)[name]()
        time.sleep(max(0, start_time - time.monotonic()))
        while (send_time := time.monotonic()) < end_time:
            try:
                send_request()
                outcomes["OK"] += 1
            except flashvec.FlashvecError as error:
                outcomes[error.code] += 1
            except (OSError, http.client.HTTPException) as error:
                outcomes[repr(error)] += 1
            durations.append(time.monotonic() - send_time)
            # The write log and the RAM for writes would otherwise fill up.
            time.sleep(2 if name.endswith("upsert") else 0)
    counts = ", ".join(f"{count} {outcome}" for outcome, count in outcomes.items())
    return f"{counts} | {1000 * np.median(durations or [np.nan]):.0f}"


def send_queries(
    address: str, options: argparse.Namespace, start_time: float, end_time: float
) -> str:
    queries = draw_vectors(round(options.rate * (end_time - start_time)), seed=3)
    send_times = np.sort(np.random.default_rng(0).uniform(start_time, end_time, len(queries)))

    async def time_queries() -> list[float]:
        async with flashvec.AsyncClient(address, discover_nodes=False) as client:

            async def time_query(query: Vectors) -> float:
                send_time = time.monotonic()
                try:
                    await client.search("items", query, 100, timeout=options.timeout_ms / 1000)
                except flashvec.FlashvecError:
                    return np.inf
                return time.monotonic() - send_time

            await client.search("items", queries[0], 100, timeout=60)
            tasks = []
            for query, send_time in zip(queries, send_times, strict=True):
                await asyncio.sleep(send_time - time.monotonic())
                tasks.append(asyncio.create_task(time_query(query)))
            return await asyncio.gather(*tasks)

    latencies = 1000 * np.array(asyncio.run(time_queries()))
    median, p99 = np.quantile(latencies, [0.5, 0.99], method="higher")
    return f"{np.isinf(latencies).mean():.2%} | {median:.1f} | {p99:.1f}"


def measure_longest_slice(address: str, pid: int, start_time: float, end_time: float) -> str:
    thread_directories = sorted(Path(f"/proc/{pid}/task").iterdir(), key=lambda path: path.name)
    # The helper threads of a serving thread may have its name, but not its CPU time at the start.
    serving_directory = max(
        (path for path in thread_directories if (path / "comm").read_text() == "serving\n"),
        key=lambda path: int((path / "schedstat").read_text().split()[0]),
    )

    def read_cpu_nanoseconds() -> int:
        return int((serving_directory / "schedstat").read_text().split()[0])

    host, port = address.rsplit(":", 1)
    longest_nanoseconds = 0
    time.sleep(max(0, start_time - time.monotonic()))
    with socket.create_connection((host, int(port))) as connection:
        while time.monotonic() < end_time:
            start_nanoseconds = read_cpu_nanoseconds()
            connection.sendall(b"GET /healthz HTTP/1.1\r\n\r\n")
            connection.recv(4096)
            longest_nanoseconds = max(
                longest_nanoseconds, read_cpu_nanoseconds() - start_nanoseconds
            )
            time.sleep(0.001)
    return f"{longest_nanoseconds / 1e6:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="default: all")
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--binary", default="flashvec")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--rate", type=float, default=300, help="plain queries per second")
    parser.add_argument("--timeout-ms", type=float, default=20, help="of the plain queries")
    parser.add_argument("--duration-s", type=float, default=7)
    options = parser.parse_args()
    with run_cluster(
        options.binary, options.directory, "--nodes", options.nodes, "--replicas", 1,
        "--workers", 4, "--set=controller.auto_compaction=false",
        "--set=controller.min_audit_interval_s=86400", list_cache_mb=64,
    ):  # fmt: skip
        build_indexes(options.binary, options.directory)
        config = tomllib.loads((options.directory / "node0/config.toml").read_text())
        address = config["node"]["native_address"]
        pid = int((options.directory / "node0/pid").read_text())
        with flashvec.Client(address) as client:
            names = options.cases or list(create_cases(client, address))
        print(
            "| Case | Missed | Median ms | p99 ms | Longest slice, ms | Large requests | Their ms |"
        )
        print("| --- " * 7 + "|")
        with ProcessPoolExecutor(3, multiprocessing.get_context("spawn")) as pool:
            for name in names:
                start_time = time.monotonic() + START_DELAY_SECONDS
                times = (start_time, start_time + options.duration_s)
                cells = [
                    pool.submit(send_queries, address, options, *times),
                    pool.submit(measure_longest_slice, address, pid, *times),
                    pool.submit(repeat_request, address, name, *times),
                ]
                print("|", " | ".join([name, *(cell.result() for cell in cells)]), "|", flush=True)


if __name__ == "__main__":
    main()
