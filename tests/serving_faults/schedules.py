"""A schedule is a list of rounds. Every shard keeps a running replica until a round ends."""

from dataclasses import dataclass

from history.events import get_time
from serving_faults import faults
from serving_faults.cluster import CONTROLLERS, ETCD_MEMBERS, NODES, WORKERS


@dataclass(frozen=True)
class Round:
    # Pairs of a fault and a function that selects its targets. The faults end in reverse order.
    faults: list
    # Otherwise, the faults last until a change of the index is acknowledged.
    blocks_operator: bool = False

    def start_faults(self, stack, cluster, generator):
        """They end when the ExitStack `stack` closes."""
        for fault, select_targets in self.faults:
            for name in select_targets(generator):
                print(f"{get_time():.3f} {fault.__name__} {name}", flush=True)
                stack.enter_context(fault(cluster, name, generator))


def select_any(names):
    return lambda generator: [generator.choice(names)]


def select_all(names):
    return lambda generator: names


ANY_NODE = select_any(NODES)
ANY_MEMBER = select_any(ETCD_MEMBERS)
ANY_CONTROLLER = select_any(CONTROLLERS)
ANY_WORKER = select_any(WORKERS)
ALL_CONTROLLERS = select_all(CONTROLLERS)
WHOLE_CLUSTER = select_all(["cluster"])
STORE_OUTAGE = (faults.disconnect_store, select_all(NODES + CONTROLLERS))

SCHEDULES = {
    "processes": [
        Round([(faults.kill_process, ANY_NODE), (faults.kill_process, ANY_WORKER)]),
        Round([(faults.pause_process, ANY_NODE), (faults.kill_process, ANY_MEMBER)]),
        Round(
            [(faults.terminate_process, ANY_NODE), (faults.pause_process, ANY_CONTROLLER)],
            blocks_operator=True,
        ),
        Round(
            [(faults.wipe_disk, ANY_NODE), (faults.kill_process, ALL_CONTROLLERS)],
            blocks_operator=True,
        ),
        Round([(faults.restore_old_disk, ANY_NODE), (faults.pause_process, ANY_WORKER)]),
        Round([(faults.flip_bits, ANY_NODE), (faults.pause_process, ANY_MEMBER)]),
        Round([(faults.lose_etcd_quorum, ANY_MEMBER)], blocks_operator=True),
    ],
    "catalog": [
        Round([STORE_OUTAGE, (faults.pause_process, ANY_NODE), (faults.wipe_etcd, WHOLE_CLUSTER)]),
        Round([(faults.kill_process, ANY_NODE), (faults.restore_old_etcd, WHOLE_CLUSTER)]),
        Round(
            [(faults.restart_all_on_old_etcd, WHOLE_CLUSTER), (faults.restore_old_disk, ANY_NODE)]
        ),
        Round(
            [
                (faults.lose_newest_backup, WHOLE_CLUSTER),
                (faults.disconnect_etcd, ANY_NODE),
                (faults.disconnect_etcd, ANY_CONTROLLER),
            ]
        ),
        Round(
            [
                STORE_OUTAGE,
                (faults.kill_process, select_all(ETCD_MEMBERS + CONTROLLERS)),
                (faults.kill_process, ANY_NODE),
            ],
            blocks_operator=True,
        ),
    ],
    "network": [
        Round([(faults.partition_from_all, ANY_NODE), (faults.partition_from_all, ANY_WORKER)]),
        Round([(faults.partition_from_etcd, ANY_NODE)]),
        Round(
            [(faults.partition_from_nodes, ANY_NODE), (faults.partition_from_etcd, ANY_CONTROLLER)]
        ),
        Round([(faults.partition_one_way, ANY_NODE), (faults.partition_one_way, ANY_MEMBER)]),
        Round([(faults.lose_packets, ANY_NODE), (faults.lose_packets, ANY_CONTROLLER)]),
        Round([(faults.fill_disk, ANY_NODE)]),
    ],
    "clocks": [
        Round(
            [(faults.skew_clocks, selector) for selector in (ANY_NODE, ANY_WORKER, ALL_CONTROLLERS)]
        )
    ],
}
