"""The schedules of serving_faults, with further rounds that concern only writes."""

import contextlib
import time

from serving_faults import faults
from serving_faults.cluster import CONTROLLERS, LEASE_SECONDS
from serving_faults.schedules import ALL_CONTROLLERS, ANY_NODE, WHOLE_CLUSTER, Round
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
