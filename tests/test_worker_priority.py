"""The workers of a local cluster yield their CPUs to its nodes."""

import os
from pathlib import Path

from harness import wait_until


def test_niceness_also_applies_to_the_scheduling_group_of_a_worker(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    worker_pid, node_pid = cluster.get_pid("worker0"), cluster.get_pid("node0")

    def get_effective_niceness(pid):
        """Where the kernel groups processes by session, it compares the groups' niceness."""
        path = Path(f"/proc/{pid}/autogroup")
        fields = path.read_text().split() if path.exists() else []
        return int(fields[-1]) if fields else os.getpriority(os.PRIO_PROCESS, pid)

    wait_until(lambda: get_effective_niceness(worker_pid) > get_effective_niceness(node_pid), 30)
