"""The exact answers of requests with several vectors, caps, filters and exclusions."""

import collections

import numpy as np

from harness.datasets import search_exactly
from harness.filters import find_eligible_rows


class Oracle:
    """Answers requests exactly from the present rows of a WrittenIndex."""

    def __init__(self, index):
        self.metric = index.metric
        self.ids = np.array(sorted(index.rows))
        self.rows = [index.rows[row_id] for row_id in self.ids.tolist()]
        self.vectors = np.array([row["vector"] for row in self.rows])
        self.matches = {}

    def search(self, query, k, **options):
        conditions = options.get("filter") or {}
        if str(conditions) not in self.matches:
            self.matches[str(conditions)] = find_eligible_rows(self.rows, conditions)
        rows = self.matches[str(conditions)]
        rows = rows[~np.isin(self.ids[rows], options.get("exclude_ids", []))]
        if "k_per_vector" in options:
            nearest, _ = search_exactly(
                self.vectors[rows], query, options["k_per_vector"], self.metric
            )
            union_rows = rows[np.unique(nearest)]
        else:
            union_rows = rows
        depth = len(union_rows) if "group_by" in options else k
        nearest, distances = search_exactly(self.vectors[union_rows], query, depth, self.metric)
        ranking = union_rows[nearest.ravel()[np.argsort(distances.ravel())]]
        group_sizes = collections.Counter()
        answer = []
        for row in dict.fromkeys(ranking.tolist()):
            group = self.rows[row].get(options.get("group_by"))
            group_sizes[group] += 1
            if group is None or group_sizes[group] <= options["max_per_group"]:
                answer.append(self.ids[row])
            if len(answer) == k:
                break
        return np.array(answer), set(self.ids[rows].tolist())
