"""Checks the recall promise of one dataset against an independent exact search.

Builds the dataset on a new local cluster and searches queries that the build did not see. For each
k, without exclusions and with the most, it prints one row:

  recall, error  the mean recall and its standard error
  gate           the mean recall that the build reported
  tail           the share of queries more than 0.10 below the target
  cell, fifth    the lowest mean among 20 k-means cells of the queries, and fifths by lists read
  tripled        the lowest overall mean if the share of one cell or fifth triples
  lists, MB      the mean cost of a query

The audit's figure follows the first row, whose answers it samples.

The exit status is 1 if a row fails: its recall or tripled recall is below the target, or a cell or
fifth is more than three standard errors below it. The first two limits do not allow for the
sampling noise of a small k.
"""

import argparse
import re
import shlex
import sys
import tempfile
import time
import tomllib
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import grpc
import numpy as np

from benchmarks.datasets.matrix_file import read_matrix, write_matrix
from benchmarks.exact_search import ExactSearch
from benchmarks.run_benchmark import (
    INDEX,
    find_split,
    parse_dataset_arguments,
    run_cluster,
    run_flashvec,
)
from flashvec.v1 import search_pb2

TARGET = 0.9
PART_STANDARD_ERROR_COUNT = 3
CELL_COUNT = 20
MIN_AUDITED_QUERY_COUNT = 300
HEADER = "     k excluded        recall  error   gate   tail   cell  fifth tripled   lists     MB"


@dataclass(frozen=True)
class Answers:
    ids: list[np.ndarray]
    list_counts: np.ndarray
    byte_counts: np.ndarray


def assign_cells(queries: np.ndarray, metric: str) -> np.ndarray:
    """Returns the k-means cell of each query. Only under l2 does its norm affect its neighbors."""
    points = queries.astype(np.float64)
    if metric != "l2":
        points /= np.linalg.norm(points, axis=1, keepdims=True)
    centroids = points[np.random.default_rng(0).choice(len(points), CELL_COUNT, replace=False)]
    for _ in range(25):
        cells: np.ndarray = np.argmin((centroids**2).sum(axis=1) / 2 - points @ centroids.T, axis=1)
        for cell in np.unique(cells):
            centroids[cell] = points[cells == cell].mean(axis=0)
    return cells


def search_queries(
    address: str, queries: np.ndarray, k: int, excluded_ids: list[np.ndarray]
) -> Answers:
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        call_search = channel.unary_unary(
            "/flashvec.v1.SearchService/Search",
            search_pb2.SearchRequest.SerializeToString,
            search_pb2.SearchResponse.FromString,
        )
        ids, list_counts, byte_counts = [], [], []
        for query, excluded in zip(queries, excluded_ids, strict=True):
            request = search_pb2.SearchRequest(
                index=INDEX,
                query=query.tolist(),
                k=k,
                timeout_us=60_000_000,
                exclude_ids=excluded.tolist(),
            )
            response = call_search(request)
            ids.append(np.array(response.ids, np.int64))
            list_counts.append(response.cost.lists_scanned)
            byte_counts.append(response.cost.drive_bytes_read)
    return Answers(ids, np.array(list_counts), np.array(byte_counts))


def compute_tripled_recall(recalls: np.ndarray, part: np.ndarray) -> float:
    """Returns the mean recall if the queries at the indices `part` had three times their share."""
    share = min(1.0, 3 * len(part) / len(recalls))
    return float(share * recalls[part].mean() + (1 - share) * np.delete(recalls, part).mean())


def report_row(
    label: str, recalls: np.ndarray, gate_recall: float | None, cells: np.ndarray, answers: Answers
) -> bool:
    """Prints one row below HEADER, and returns whether it passes."""
    cell_parts = [np.flatnonzero(cells == cell) for cell in np.unique(cells)]
    fifths = np.array_split(np.argsort(answers.list_counts, kind="stable"), 5)
    cell_recall = min(recalls[part].mean() for part in cell_parts)
    fifth_recall = min(recalls[part].mean() for part in fifths)
    tripled_recall = min(compute_tripled_recall(recalls, part) for part in cell_parts + fifths)
    has_passed = tripled_recall >= TARGET and all(
        recalls[part].mean() + PART_STANDARD_ERROR_COUNT * recalls.std() / np.sqrt(len(part))
        >= TARGET
        for part in cell_parts + fifths
    )
    print(
        f"{label:22} {recalls.mean():.4f} {recalls.std() / np.sqrt(len(recalls)):.4f}",
        "     -" if gate_recall is None else f"{gate_recall:.4f}",
        f"{np.mean(recalls < TARGET - 0.1 - 1e-9):6.2%} {cell_recall:.4f} {fifth_recall:.4f}",
        f"{tripled_recall:7.4f} {answers.list_counts.mean():7.1f}",
        f"{answers.byte_counts.mean() / 1e6:6.3f}",
        "pass" if has_passed else "FAIL",
        flush=True,
    )
    return has_passed


def report_audit(http_address: str, timeout_s: float) -> None:
    """Waits for the audit of the answers so far, and prints its result."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with opener.open(f"http://{http_address}/metrics", timeout=60) as response:
            values = dict(
                re.findall(r"^flashvec_audited_(\w+)\{.* (\S+)$", response.read().decode(), re.M)
            )
        if float(values.get("queries", 0)) >= MIN_AUDITED_QUERY_COUNT:
            print(
                f"{'':7}{'audit':15} {float(values['recall']):.4f} on {values['queries']} queries"
            )
            return
        time.sleep(1)
    print(f"{'':7}no audit within {timeout_s:g} s")


def check_index(
    options: argparse.Namespace, base: np.ndarray, node: dict[str, str], build: dict[str, Any]
) -> bool:
    queries = read_matrix(find_split(options.dataset, "query"))[: options.query_count]
    address = node["grpc_address"]
    excluded_count = options.max_excluded_ids
    cache_directory = options.cache_directory or options.dataset
    exact = ExactSearch(
        base, queries, options.metric, max(options.k) + excluded_count, cache_directory
    )
    cells = assign_cells(queries, options.metric)
    gate_recalls = {row["k"]: row["recall_mean"] for row in build["summary"]["recall"]["results"]}
    results = []

    def check_requests(k: int, name: str, excluded_ids: list[np.ndarray]) -> None:
        answers = search_queries(address, queries, k, excluded_ids)
        recalls = [
            exact.compute_recall(i, k, ids, excluded_ids[i]) for i, ids in enumerate(answers.ids)
        ]
        gate_recall = gate_recalls.get(k) if name == "none" else None
        results.append(report_row(f"{k:6} {name}", np.array(recalls), gate_recall, cells, answers))

    print(HEADER)
    no_ids = list(exact.neighbors[:, :0])
    for k in options.k:
        check_requests(k, "none", no_ids)
        if k == options.k[0]:
            report_audit(node["http_address"], options.audit_timeout_s)
    if excluded_count > 0:
        min_k, max_k = build["summary"]["min_k"], build["summary"]["max_k"]
        check_requests(min_k, "nearest rows", list(exact.neighbors[:, :excluded_count]))
        previous = search_queries(address, queries, min(excluded_count, max_k), no_ids)
        check_requests(min_k, "previous answer", previous.ids)
    return all(results)


def build_and_check(options: argparse.Namespace, directory: Path) -> bool:
    base_path = find_split(options.dataset, "base")
    base = read_matrix(base_path)[: options.row_count]
    if options.row_count is not None:
        base_path = write_matrix(directory / base_path.name, base)
    config_path = directory / "cluster" / "cluster.toml"
    build = run_flashvec(
        options.binary, "--config", config_path, "build", INDEX, "--metric", options.metric,
        "--input", base_path, "--queries", find_split(options.dataset, "learn"),
        *shlex.split(options.build_arguments),
    )  # fmt: skip
    print(
        f"{options.dataset}: {len(base)} rows, {build['cpu_seconds']:.0f} CPU s,",
        f"{build['summary']['list_bytes'] / len(base):.0f} bytes of lists per row",
    )
    (node_config_path,) = config_path.parent.glob("node*/*.toml")
    node = tomllib.loads(node_config_path.read_text())["node"]
    return check_index(options, base, node, build)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("dataset", type=Path, help="a directory with base, query and learn files")
    parser.add_argument("--metric", help="default: that of a directory named sift, text or rec")
    parser.add_argument("--binary", default="flashvec")
    parser.add_argument("--row-count", type=int, help="index only the first rows")
    parser.add_argument("--query-count", type=int, default=4000)
    parser.add_argument("-k", type=int, nargs="+", default=[1000, 2000, 3000])
    parser.add_argument("--max-excluded-ids", type=int, default=1000, help="of the requests")
    parser.add_argument("--build-arguments", default="--k-range 1000:3000 --max-excluded-ids 1000")
    parser.add_argument("--audit-timeout-s", type=float, default=60)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--cluster-arguments", default="", help="appended to `cluster up`")
    parser.add_argument("--work-directory", type=Path, help="parent of the temporary cluster")
    parser.add_argument("--cache-directory", type=Path, help="of ground truth; default: dataset")
    return parse_dataset_arguments(parser)


def main() -> None:
    options = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="flashvec-", dir=options.work_directory) as directory:
        arguments = shlex.split(options.cluster_arguments)
        with run_cluster(
            options.binary, Path(directory, "cluster"), "--nodes", 1, "--workers", options.workers,
            "--drive-profile", "unlimited", *arguments,
        ):  # fmt: skip
            has_passed = build_and_check(options, Path(directory))
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
