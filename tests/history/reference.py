"""The oracle: answers of indexes that are built and queried after all faults have ended.

Builds are deterministic, so a version that was built during faults must equal its reference.
"""

import numpy as np

import flashvec
from history.clients import Target
from history.events import Denial, History, ReferenceAnswer, ReferenceRecall
from history.operations import connect_admin
from history.workload import RECALL_TARGET, SNAPSHOT_COUNT

QUERY_TIMEOUT_SECONDS = 60.0


def record_reference_answers(target: Target, history: History) -> None:
    """Builds one temporary index for each snapshot, and repeats the history's denials on it."""
    workload = target.workload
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
            for denial_count, denial in enumerate([None, *history.get_events(Denial)]):
                if denial is not None:
                    epoch = admin.deny_ids(index, denial.ids).epoch
                results = [
                    client.search(index, query, k, timeout=QUERY_TIMEOUT_SECONDS, min_epoch=epoch)
                    for query, k in workload.requests
                ]
                for request, result in enumerate(results):
                    answer = history.add_answer(result.ids, result.distances)
                    history.add_event(ReferenceAnswer(snapshot, denial_count, request, answer))
                if denial is None:
                    pairs = zip(workload.exact_ids[snapshot], results, strict=True)
                    recalls = [float(np.isin(ids, result.ids).mean()) for ids, result in pairs]
                    history.add_event(ReferenceRecall(snapshot, RECALL_TARGET, recalls))
            admin.drop_index(index)
