"""An index whose versions have disjoint ids, and query load that checks every answer."""

import collections
import concurrent.futures
import itertools
import threading

import numpy as np

from flashvec.v1 import admin_service_pb2 as admin_pb
from harness.command import wait_until
from harness.datasets import write_matrix

K = 50
QUERY_COUNT = 40
QUERY_TIMEOUT_SECONDS = 60
# The ids of a version are in [n, n + 1) times this, where n counts the builds of the index.
ID_STRIDE = 1_000_000
# Small partitions give every node several, even with few vectors.
BUILD_OPTIONS = {"k_range": (K, K), "recall_target": 0.8, "partition_vector_count": 500}


class ServedIndex:
    """Builds versions of one index and remembers the first answer of each version to each query."""

    def __init__(self, cluster, dataset, name="items"):
        self.cluster = cluster
        self.name = name
        self.admin = cluster.connect_admin()
        self.queries = dataset.queries[:QUERY_COUNT]
        self._dataset = dataset
        self._row_count = len(dataset.base)
        self._build_count = 0
        self._first_ids = {}
        self._answers = {}

    def build_version(self, base_options=BUILD_OPTIONS, **options):
        """Returns the number of the new version. `options` are those of AdminClient.build."""
        self._build_count += 1
        first_id = self._build_count * ID_STRIDE
        ids_path = self.cluster.directory / f"{self.name}-{first_id}.u64bin"
        write_matrix(ids_path, first_id + np.arange(self._row_count, dtype=np.uint64)[:, None])
        options = {"ids": ids_path, **base_options, **options}
        version = self.admin.start_build(
            self.name, self._dataset.base_path, "l2", **options
        ).version
        self._first_ids[version] = first_id
        self.admin.wait_for_build(self.name, version)
        return version

    def check_query(self, client, query_index, timeout=QUERY_TIMEOUT_SECONDS, **options):
        """Returns the result after checking it against the version that it names."""
        query = self.queries[query_index]
        result = client.search(self.name, query, K, timeout=timeout, **options)
        assert len(set(result.ids.tolist())) == K
        assert set(result.ids // ID_STRIDE * ID_STRIDE) == {self._first_ids[result.version]}
        answer = (result.ids.tolist(), result.distances.tolist())
        key = (result.version, result.denylist_revision, query_index)
        assert self._answers.setdefault(key, answer) == answer
        return result

    def check_queries(self, node_name=None, **options):
        """Checks every query through a new client, and returns the version that answered all."""
        client = self.cluster.connect(node_name)
        results = [self.check_query(client, index, **options) for index in range(QUERY_COUNT)]
        (version,) = {result.version for result in results}
        return version

    def get_version_states(self):
        """Returns, for example, {1: "STANDBY", 2: "SERVING"}."""
        return {
            version.version: admin_pb.VersionState.Name(version.state).removeprefix(
                "VERSION_STATE_"
            )
            for version in self.admin.get_index(self.name).versions
        }

    def get_served_shards(self):
        """Returns the ShardInfo of each non-empty shard of the only served version."""
        (shards,) = [
            version.shards
            for version in self.admin.get_index(self.name).versions
            if version.state == admin_pb.VERSION_STATE_SERVING
        ]
        return [shard for shard in shards if shard.list_bytes]

    def get_node(self, node_name):
        (node,) = [node for node in self.admin.get_status().nodes if node.id == node_name]
        return node

    def wait_for_node_state(self, node_name, state):
        expected_state = admin_pb.NodeState.Value(f"NODE_STATE_{state}")
        wait_until(lambda: self.get_node(node_name).state == expected_state)


class QueryLoad:
    """A context manager that queries without pause, and fails on any error or wrong answer.

    There is one thread and client for each of `node_names`; None stands for all nodes.
    """

    def __init__(self, index, node_names=(None, None), **options):
        self.answer_counts = collections.Counter()
        self._index = index
        self._clients = [index.cluster.connect(node_name) for node_name in node_names]
        self._options = options
        self._stop_event = threading.Event()
        self._executor = concurrent.futures.ThreadPoolExecutor(len(node_names))

    def __enter__(self):
        self._futures = [self._executor.submit(self._run, client) for client in self._clients]
        return self

    def __exit__(self, *exception):
        self._stop_event.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def wait_for_answers(self, version, count=QUERY_COUNT):
        """Waits for `count` further answers from `version`, or for a thread to fail."""
        expected_count = self.answer_counts[version] + count
        wait_until(
            lambda: (
                self.answer_counts[version] >= expected_count
                or any(future.done() for future in self._futures)
            )
        )

    def _run(self, client):
        epoch = 0
        for query_index in itertools.cycle(range(QUERY_COUNT)):
            if self._stop_event.wait(0.002):
                return
            result = self._index.check_query(client, query_index, **self._options)
            assert result.epoch >= epoch
            epoch = result.epoch
            self.answer_counts[result.version] += 1
