"""Rounds of concurrent faults at fixed times, which every machine derives from the same seed."""

import contextlib
import random
import shutil
import time
from dataclasses import dataclass

from fleet_faults.host import CLIENTS, NODES, STORE, WORKERS, ZONES
from fleet_faults.load import send_load
from serving_faults import faults
from serving_faults.cluster import CONTROLLERS, ETCD_MEMBERS

# Longer than the leases of nodes, leaders and tasks.
FAULT_SECONDS = 12
# Machines differ by less than this in the time of a step.
BARRIER_SECONDS = 1.5


@dataclass(frozen=True)
class Round:
    # Maps each fault to its targets. The faults of one process end in reverse order.
    targets: dict
    max_failure_share: float = 0.01

    def get_duration(self):
        """Includes the recovery, which takes longer after an outage."""
        return FAULT_SECONDS + (20 if self.max_failure_share == 1 else 9)

    def describe_faults(self):
        return "; ".join(
            f"{fault.__name__} {','.join(names)}" for fault, names in self.targets.items()
        )


@contextlib.contextmanager
def restart_process(host, name, generator):
    """Kills the process as the round ends, and starts it when all other targets have stopped."""
    yield
    with faults.kill_process(host, name, generator):
        time.sleep(BARRIER_SECONDS)


@contextlib.contextmanager
def wipe_etcd(host, name, generator, saved_directory=None):
    yield
    with faults.kill_process(host, name, generator):
        shutil.rmtree(host.get_state_directory(name))
        if saved_directory:
            saved_directory.rename(host.get_state_directory(name))
        time.sleep(BARRIER_SECONDS)


def restore_old_etcd(host, name, generator):
    """All members are paused together, so that their copies are consistent."""
    with faults.pause_process(host, name, generator):
        time.sleep(BARRIER_SECONDS)
        shutil.copytree(host.get_state_directory(name), host.directory / "saved")
    return wipe_etcd(host, name, generator, host.directory / "saved")


def partition_from_nodes(host, name, generator):
    return faults.cut_links(host, faults.list_links_from(name, NODES))


def partition_from_servers(host, name, generator):
    """Only clients reach the node, which misses every change of the catalog."""
    servers = set(host.get_endpoint_names()) - set(CLIENTS)
    return faults.cut_links(host, faults.list_links_from(name, servers))


def send_overload(host, name, generator):
    return send_load(host, "learn.fbin", 6, "--timeout-ms=50")


def list_rounds(seed):
    """Returns pairs of a start time, in seconds from the first, and a round."""
    generator = random.Random(seed)

    def select_any(*groups):
        return [generator.choice(names) for names in groups]

    kill, pause, cut_off = faults.kill_process, faults.pause_process, faults.partition_from_all
    control_processes = (*ETCD_MEMBERS, *CONTROLLERS)
    rounds = [
        Round({kill: WORKERS[:2], pause: WORKERS[2:3], cut_off: WORKERS[3:4]}, 0),
        Round({faults.terminate_process: select_any(NODES, CONTROLLERS, ETCD_MEMBERS)}, 0),
        Round({kill: select_any(NODES, WORKERS), pause: CONTROLLERS[:1]}),
        Round({pause: select_any(NODES, CONTROLLERS[1:]), kill: select_any(ETCD_MEMBERS)}),
        Round({cut_off: select_any(NODES, WORKERS), faults.partition_from_etcd: CONTROLLERS[:1]}),
        Round({partition_from_servers: select_any(NODES), pause: select_any(WORKERS)}),
        Round({partition_from_nodes: NODES[:1], faults.partition_from_etcd: NODES[1:3]}),
        Round({faults.partition_one_way: select_any(NODES, ETCD_MEMBERS, CONTROLLERS[1:])}),
        Round({faults.lose_packets: select_any(NODES, CONTROLLERS, WORKERS)}),
        Round({faults.wipe_disk: select_any(NODES), kill: CONTROLLERS}),
        Round({faults.restore_old_disk: select_any(NODES), pause: select_any(ETCD_MEMBERS)}),
        Round({faults.flip_bits: select_any(NODES), kill: [STORE]}),
        Round({kill: [*ZONES[0], *select_any(WORKERS, ETCD_MEMBERS)]}),
        Round({pause: [*ZONES[1], *select_any(WORKERS, ETCD_MEMBERS)]}),
        Round({cut_off: [*ZONES[2], *select_any(CONTROLLERS, ETCD_MEMBERS)]}),
        Round({kill: [*control_processes, *select_any(NODES)], pause: [STORE]}),
        Round({wipe_etcd: ETCD_MEMBERS, pause: select_any(NODES), cut_off: [STORE]}),
        Round({restore_old_etcd: ETCD_MEMBERS, kill: select_any(NODES)}),
        Round({restore_old_etcd: ETCD_MEMBERS, restart_process: NODES + CONTROLLERS}, 1),
        Round({kill: generator.sample(NODES, 5), pause: CONTROLLERS}, 1),
        Round({send_overload: CLIENTS, kill: select_any(NODES)}, 1),
    ]
    start_time, timed_rounds = 0, []
    for fault_round in generator.sample(rounds, len(rounds)):
        timed_rounds.append((start_time, fault_round))
        start_time += fault_round.get_duration()
    return timed_rounds


def inject_faults(host, first_start_time, seed):
    """Injects this machine's faults of each round that has not begun. Times are Unix seconds."""
    generator = random.Random(f"{seed} {host.name}")
    clock_offset = time.time() - time.monotonic() - first_start_time

    def sleep_until(schedule_time):
        """Returns false if `schedule_time` has passed."""
        delay = schedule_time - clock_offset - time.monotonic()
        time.sleep(max(0, delay))
        return delay > 0

    for start_time, fault_round in list_rounds(seed):
        if not sleep_until(start_time):
            print(f"Skipped: {fault_round.describe_faults()}", flush=True)
            continue
        with contextlib.ExitStack() as stack:
            for fault, names in fault_round.targets.items():
                if host.name in names:
                    print(f"{time.time():.3f} {fault.__name__}", flush=True)
                    stack.enter_context(fault(host, host.name, generator))
            sleep_until(start_time + FAULT_SECONDS)
    sleep_until(start_time + fault_round.get_duration())
