"""Checks answers while nodes fail and versions change."""

import argparse
import json
import statistics
import subprocess
import time
from collections import Counter, defaultdict

from . import dataset
from .host import INDEX_NAME, Host

K = 2000
QUERY_COUNT = 200


def check_answers(host: Host, options: argparse.Namespace) -> None:
    """On the controller: repeat queries, and compare all answers of one version."""
    output_path = host.directory / "answers.jsonl"
    command = host.create_command(
        "search", INDEX_NAME, "--queries", dataset.generate_unseen_queries(host),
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
