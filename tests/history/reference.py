"""The oracle: answers of indexes that are built and queried after all faults have ended.

Builds are deterministic, so a version that was built during faults must equal its reference.
"""

import collections

import numpy as np

import flashvec
from history.clients import Target
from history.denylists import Batches, Denylists
from history.events import Build, History, ReferenceAnswer, ReferenceRecall, Search
from history.operations import connect_admin
from history.workload import RECALL_TARGET, SNAPSHOT_COUNT

QUERY_TIMEOUT_SECONDS = 60.0


def list_requests(target: Target, history: History, snapshot: int) -> dict[Batches, set[int]]:
    """Returns the requests that `snapshot` may have answered with each denylist."""
    versions = {build.version for build in history.get_events(Build) if build.snapshot == snapshot}
    denylists = Denylists(history)
    requests: dict[Batches, set[int]] = collections.defaultdict(set)
    requests[()] = set(range(len(target.workload.requests)))
    for search in history.get_events(Search):
        if search.version in versions:
            for batches in denylists.list_allowed(search):
                requests[batches].add(search.request)
    return requests


def record_reference_answers(target: Target, history: History) -> None:
    """Builds one temporary index for each snapshot, and repeats the history's denials on it."""
    workload, denylists = target.workload, Denylists(history)
    indexes = [f"{target.index}-reference{snapshot}" for snapshot in range(SNAPSHOT_COUNT)]
    with (
        connect_admin(target) as admin,
        flashvec.Client.from_config(*target.config_paths) as client,
    ):
        for snapshot, index in enumerate(indexes):
            workload.start_build(admin, index, snapshot)
        for snapshot, index in enumerate(indexes):
            admin.wait_for_build(index)
            epoch = admin.get_index(index).epoch
            denied_ids: set[int] = set()
            for batches, requests in list_requests(target, history, snapshot).items():
                previous_ids, denied_ids = denied_ids, denylists.get_ids(batches)
                if added_ids := denied_ids - previous_ids:
                    epoch = admin.deny_ids(index, added_ids).epoch
                if removed_ids := previous_ids - denied_ids:
                    epoch = admin.allow_ids(index, removed_ids).epoch
                recalls = []
                for request in sorted(requests):
                    query, kind = workload.requests[request]
                    result = client.search(
                        index,
                        query,
                        kind.k,
                        filter=kind.filter,
                        exclude_ids=kind.excluded_ids,
                        timeout=QUERY_TIMEOUT_SECONDS,
                        min_epoch=epoch,
                    )
                    answer = history.add_answer(result.ids, result.distances)
                    history.add_event(ReferenceAnswer(snapshot, list(batches), request, answer))
                    exact_ids = workload.exact_ids[snapshot][request]
                    recalls.append(float(np.isin(exact_ids, result.ids).mean()))
                if not batches:
                    history.add_event(ReferenceRecall(snapshot, RECALL_TARGET, recalls))
            admin.drop_index(index)
