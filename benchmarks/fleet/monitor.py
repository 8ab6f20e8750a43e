"""Prints this host's cumulative usage counters as one JSON line for each interval.

Usage: monitor.py DIRECTORY

DIRECTORY has the .pid files of the processes that the driver has started.
"""

import json
import sys
import time
from pathlib import Path

INTERVAL_S = 1
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_S = 100
SECTOR_BYTES = 512


def read_cpu_seconds() -> dict[str, float]:
    """Returns the seconds of each core in each of CPU_FIELDS, with keys such as cpu0.idle."""
    return {
        f"{name}.{field}": int(ticks) / TICKS_PER_S
        for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines()[1:])
        if name.startswith("cpu")
        for field, ticks in zip(CPU_FIELDS, values, strict=False)
    }


def read_disk_counters() -> dict[str, float]:
    disks = [
        [int(value) for value in (path / "stat").read_text().split()]
        for path in Path("/sys/block").iterdir()
        if (path / "device").exists()
    ]
    return {
        "disk.read_count": sum(disk[0] for disk in disks),
        "disk.read_bytes": sum(disk[2] for disk in disks) * SECTOR_BYTES,
        "disk.read_wait_s": sum(disk[3] for disk in disks) / 1000,
        "disk.written_bytes": sum(disk[6] for disk in disks) * SECTOR_BYTES,
        "disk.busy_s": sum(disk[9] for disk in disks) / 1000,
    }


def read_network_counters() -> dict[str, float]:
    """Counts only physical interfaces, since a tunnel would repeat their bytes."""
    interfaces = [path for path in Path("/sys/class/net").iterdir() if (path / "device").exists()]
    sent_bytes = sum(int((path / "statistics/tx_bytes").read_text()) for path in interfaces)
    return {"network.tx_bytes": sent_bytes}


class ProcessCounters:
    """The seconds for which the threads of each role have run, and have waited for a core."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.totals: dict[str, float] = {}
        self.previous_values: dict[tuple[Path, str], int] = {}

    def read_counters(self) -> dict[str, float]:
        values = {}
        for pid_path in self.directory.glob("*.pid"):
            role = pid_path.stem.rstrip("0123456789")
            try:
                for task in Path("/proc", pid_path.read_text().split()[0], "task").iterdir():
                    run_ns, wait_ns, _ = map(int, (task / "schedstat").read_text().split())
                    values[task, f"{role}.run_s"] = run_ns
                    values[task, f"{role}.runnable_s"] = wait_ns
            except (OSError, IndexError):
                continue
        for (task, name), value in values.items():
            increase_ns = value - self.previous_values.get((task, name), 0)
            self.totals[name] = self.totals.get(name, 0) + increase_ns / 1e9
        self.previous_values |= values
        return {name: round(total, 3) for name, total in self.totals.items()}


def print_samples(directory: Path) -> None:
    processes = ProcessCounters(directory)
    while True:
        time.sleep(INTERVAL_S - time.time() % INTERVAL_S)
        sample = {"time": round(time.time(), 3)} | read_cpu_seconds() | read_disk_counters()
        print(json.dumps(sample | read_network_counters() | processes.read_counters()), flush=True)


if __name__ == "__main__":
    print_samples(Path(sys.argv[1]))
