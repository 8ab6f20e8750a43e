"""Runs the commands of docs/guides/operations.md on an index with writes and denials."""

import os
import re
import signal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import flashvec
from harness.command import BINARY, ENVIRONMENT, REPOSITORY, run_command, wait_until

ROW_COUNT = 400
DIMENSION = 8
K = 1000
SETTINGS = {
    "node.lease_ttl_s": 2,
    "controller.leader_ttl_s": 2,
    "controller.garbage_collection_interval_s": 1,
}


def list_runbook_commands(heading):
    """Returns the `sh` blocks of the section `heading`."""
    text = (REPOSITORY / "docs/guides/operations.md").read_text()
    section = re.split(r"^#{2,} ", text.split(f"# {heading}\n")[1], flags=re.M)[0]
    return re.findall(r"```sh\n(.*?)```", section, re.S)


def run_runbook_commands(cluster, commands, **variables):
    environment = ENVIRONMENT | {
        "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
        "FLASHVEC_CONFIG": str(cluster.config_path),
        "STORE": str(cluster.directory / "store"),
        "BACKUP": str(cluster.directory / "backup"),
        **{name: str(value) for name, value in variables.items()},
    }
    return run_command("bash", "-euc", commands, cwd=cluster.directory, env=environment).stdout


def restart_processes(cluster, names, action=lambda: None):
    """Calls `action` while the processes `names` are stopped, and does not wait for them."""
    for name in names:
        cluster.kill(name, signal.SIGTERM)
    action()
    cluster.restart(*names, wait=False)


def retry_call(call):
    """Returns the first result of `call` that is no error of the cluster."""

    def try_call():
        try:
            return [call()]
        except flashvec.FlashvecError as error:
            print(error)
            return None

    return wait_until(try_call, poll_interval=0.2)[0]


class SmallIndex:
    """An index whose searches return all ids, beside the expected `live_ids` and `denied_ids`."""

    def __init__(self, cluster, name="items"):
        self.cluster, self.name = cluster, name
        self.client = cluster.connect()
        self.live_ids = set(range(ROW_COUNT))
        self.denied_ids = set()
        self._vectors = np.random.default_rng(1).normal(size=(K, DIMENSION)).astype(np.float32)
        self.build_export(k_range=f"100:{K}")

    def write_export(self):
        path = self.cluster.directory / f"{self.name}.parquet"
        ids = sorted(self.live_ids)
        pq.write_table(pa.table({"id": ids, "embedding": list(self._vectors[ids])}), path)
        return path

    def build_export(self, **options):
        return self.cluster.build(self.name, self.write_export(), **options)

    def upsert_rows(self, ids):
        options = {"request_id": f"upsert-{ids[0]}", "timeout": 30}
        self.live_ids |= set(ids)
        vectors = self._vectors[list(ids)]
        return retry_call(lambda: self.client.upsert(self.name, list(ids), vectors, **options))

    def delete_row(self, row_id):
        options = {"request_id": f"delete-{row_id}", "timeout": 30}
        self.live_ids.discard(row_id)
        return retry_call(lambda: self.client.delete(self.name, [row_id], **options))

    def delete_with_new_id(self, row_id):
        """Uses a generated request id, which cannot be that of a lost write."""
        self.live_ids.discard(row_id)
        return retry_call(lambda: self.client.delete(self.name, [row_id], timeout=30))

    def deny_ids(self, ids):
        self.cluster.run("deny", self.name, *ids)
        self.denied_ids |= set(ids)

    def search_all(self, client=None, **options):
        options = {"timeout": 30} | options
        return (client or self.client).search(self.name, np.ones(DIMENSION), k=K, **options)

    def check_rows(self, revision, node_names=("node0",)):
        """Asserts that each node returns the expected ids once it has `revision`."""
        for client in map(self.cluster.connect, node_names):
            result = retry_call(lambda c=client: self.search_all(c, min_revision=revision))
            assert set(result.ids.tolist()) == self.live_ids - self.denied_ids

    def get_served_version(self):
        return int(self.cluster.get_versions_by_state(self.name)["serving"]["version"])

    def list_segment_paths(self):
        """Oldest first."""
        paths = self.cluster.directory.glob(f"store/log/{self.name}/segments/*/*/*")
        return sorted((path for path in paths if path.suffix != ".tmp"), reverse=True)
