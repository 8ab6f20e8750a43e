"""The schedules of serving_faults, with further rounds that concern only writes."""

import contextlib
import time

from serving_faults import faults
from serving_faults.cluster import CONTROLLERS, LEASE_SECONDS
from serving_faults.schedules import (
    ALL_CONTROLLERS,
    ANY_NODE,
    ANY_WORKER,
    STORE_OUTAGE,
    WHOLE_CLUSTER,
    Round,
)
from serving_faults.schedules import SCHEDULES as SERVING_SCHEDULES
from write_faults.power_loss import lose_power
from write_history.checker import MAX_STALENESS_SECONDS


@contextlib.contextmanager
def exceed_staleness_limit(cluster, name, generator):
    """Extends the preceding faults of its round."""
    time.sleep(MAX_STALENESS_SECONDS)
    yield


def partition_from_controllers(cluster, name, generator):
    return faults.cut_links(cluster, faults.list_links_from(name, CONTROLLERS))


def list_leader_rounds(fault):
    """The controllers have the fault in turn, so a leader is deposed and then continues."""

    @contextlib.contextmanager
    def depose_leader(cluster, name, generator):
        with fault(cluster, name, generator):
            time.sleep(3 * LEASE_SECONDS)
        yield

    return [Round([(depose_leader, ALL_CONTROLLERS)], blocks_operator=True)]


LONG_DURATION = (exceed_staleness_limit, WHOLE_CLUSTER)

SCHEDULES = {
    "processes": [
        *SERVING_SCHEDULES["processes"],
        *list_leader_rounds(faults.pause_process),
        Round([(faults.pause_process, ANY_NODE), LONG_DURATION]),
    ],
    "catalog": [*SERVING_SCHEDULES["catalog"], *list_leader_rounds(faults.disconnect_etcd)],
    "network": [
        *SERVING_SCHEDULES["network"],
        *list_leader_rounds(faults.partition_from_all),
        Round([(partition_from_controllers, ANY_NODE), LONG_DURATION]),
        *[Round([(lose_power, WHOLE_CLUSTER)])] * 2,
    ],
}


def get_availability_end_times(fault_round, start_time, fault_end_time, recovery_time):
    """Returns until when searches and writes must succeed, by "Outages" in the manual."""
    if STORE_OUTAGE in fault_round.faults:
        # The leader fails too, so the nodes soon refuse queries as stale.
        return {"search": min(fault_end_time, start_time + MAX_STALENESS_SECONDS / 2)}
    if any(fault is faults.restart_all_on_old_etcd for fault, _ in fault_round.faults):
        return {"search": fault_end_time}
    if (lose_power, WHOLE_CLUSTER) in fault_round.faults:
        return {"search": fault_end_time, "write": fault_end_time}
    # A fault of etcd or of a controller may replace the leader.
    selectors = {entry[1] for entry in fault_round.faults if entry != LONG_DURATION}
    if selectors <= {ANY_NODE, ANY_WORKER}:
        return {"search": recovery_time, "write": recovery_time}
    return {"search": recovery_time}
