"""Checks answers while nodes fail and versions change."""

import argparse
import functools
import json
import statistics
import subprocess
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

from . import dataset
from .host import Host

K = 2000
QUERY_COUNT = 200
LOW_RECALL = 0.8


def check_answers(host: Host, options: argparse.Namespace) -> None:
    """On the controller: repeat queries, and compare all answers of one version."""
    output_path = host.directory / "answers.jsonl"
    command = host.create_command(
        "search", host.index, "--queries", dataset.generate_unseen_queries(host),
        "--limit", QUERY_COUNT, "-k", K, "--output", output_path,
    )  # fmt: skip
    exact_ids = dataset.read_neighbor_ids(dataset.download_ground_truth(host, options.vectors))
    digests: dict[tuple[int, int], int] = {}
    recalls = defaultdict(list)
    counts = Counter(answered=0, refused=0, wrong=0)
    end_time = time.monotonic() + options.duration_s
    while time.monotonic() < end_time:
        output_path.unlink(missing_ok=True)
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        for answer in map(json.loads, output_path.read_text().splitlines()):
            counts["refused" if "error" in answer else "answered"] += 1
            if "error" in answer:
                continue
            version, query_index = key = answer["version"], answer["query_index"]
            ids = set(answer["ids"])
            digest = hash((*answer["ids"], *answer["distances"]))
            if key not in digests:
                recalls[version].append(len(ids & set(exact_ids[query_index, :K].tolist())) / K)
            counts["wrong"] += digests.setdefault(key, digest) != digest or len(ids) != K
    mean_recalls = {version: statistics.fmean(values) for version, values in recalls.items()}
    print(json.dumps({**counts, "recall_by_version": mean_recalls}))
    if counts["wrong"]:
        raise SystemExit(f"error: {counts['wrong']} answers are incomplete or inconsistent")


def measure_recall(host: Host, vector_count: int, k: int) -> dict[str, float]:
    output_path = host.directory / f"answers-{k}.jsonl"
    host.run_flashvec(
        "search", host.index, "--queries", dataset.generate_unseen_queries(host), "-k", k,
        "--limit", dataset.SCORED_QUERY_COUNT, "--timeout-ms", 2000, "--output", output_path,
    )  # fmt: skip
    exact_ids = dataset.read_neighbor_ids(dataset.download_ground_truth(host, vector_count))
    with open(output_path) as answers:
        recalls = [
            len(set(answer["ids"]) & set(exact_ids[answer["query_index"], :k].tolist())) / k
            for answer in map(json.loads, answers)
        ]
    output_path.unlink()
    return {
        "k": k,
        "query_count": len(recalls),
        "recall_mean": statistics.fmean(recalls),
        "low_recall_share": statistics.fmean(recall < LOW_RECALL for recall in recalls),
    }


def print_recall(host: Host, options: argparse.Namespace) -> None:
    """On the controller: score each query that has exact neighbors, at three values of k."""
    dataset.generate_unseen_queries(host)
    dataset.download_ground_truth(host, options.vectors)
    with ProcessPoolExecutor() as executor:
        measure = functools.partial(measure_recall, host, options.vectors)
        print(json.dumps(list(executor.map(measure, (1000, 2000, 3000)))))
