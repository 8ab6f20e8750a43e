"""One index on a cluster beside its model, and the check that follows every step."""

import itertools

import numpy as np

from flashvec.v1.admin_service_pb2 import VersionState
from flashvec.v1.build_service_pb2 import BUILD_STATE_FAILED, BUILD_STATE_PUBLISHED
from harness import wait_until
from lifecycle_model.comparison import VersionComparison
from lifecycle_model.generator import COMPACTION_ROW_COUNT, draw_element
from lifecycle_model.reference import IndexModel

INDEX = "items"
TIMEOUT_SECONDS = 60


def get_state_name(version_info):
    return VersionState.Name(version_info.state).removeprefix("VERSION_STATE_").lower()


def is_obsolete_compaction(version_info, index_info):
    """Whether a publication overtook this compaction, so that commands must name its base."""
    return (
        version_info.compacted_version
        and version_info.refusal
        and not version_info.replaced_versions
        and get_state_name(version_info) == "stored"
        and all(info.compacted_version != version_info.version for info in index_info.versions)
    )


class Scenario:
    """Steps change the cluster and `model` alike, and draw their arguments from `random`."""

    def __init__(self, cluster, profile):
        self.cluster, self.profile = cluster, profile
        self.node_names = [f"node{i}" for i in range(profile.node_count)]
        self.client, self.admin = cluster.connect(), cluster.connect_admin()
        self.node_clients = [cluster.connect(name) for name in self.node_names]
        self.model = IndexModel(profile.first_tag)
        # The model at the time of the backup.
        self.backup = None
        self.has_rollback_since_backup = False
        # The writes that a restore or a repair has given up.
        self.lost_writes = []
        # The log object of each write, by revision.
        self.segment_paths = {}
        # The function that has sent each write, by request id.
        self.senders = {}
        # The highest that the cluster has ever returned.
        self.revision = self.version_number = 0
        self.unique_numbers = itertools.count(1)
        self.messages = []
        self.seed_step([0])

    def seed_step(self, seed):
        """Each step has its own seed, so that skipping one leaves the draws of the others alone."""
        self.random, self._request_random = np.random.default_rng(seed).spawn(2)

    def log_message(self, message):
        self.messages.append(f"    {message}")

    def draw_tag(self, state="serving"):
        return draw_element(self.random, self.model.list_tags(state))

    def get_index_info(self):
        return self.admin.get_index(INDEX)

    def add_version(self, version):
        """`version` has just been built. The time of its build decides its base revision."""
        assert version.number > self.version_number, f"version {version.number} is reused"
        self.version_number = version.number
        infos = {info.version: info for info in self.get_index_info().versions}
        base_revision = infos[version.number].summary.base_revision
        self.model.versions[version.number] = version.merge_writes(self.model.log, base_revision)

    def check_processes(self):
        for name in ("controller0", "worker0", *self.node_names):
            assert self.cluster.is_running(name), (
                f"{name} has exited:\n{self.cluster.read_log(name)[-1500:]}"
            )

    def wait_for_build(self, number):
        return self.admin.wait_for_build(INDEX, number, lambda _: self.check_processes())

    def wait_for_compaction_start(self):
        def has_started():
            builds = self.admin.list_builds(INDEX)
            return any(build.version > self.version_number for build in builds)

        wait_until(lambda: has_started() or self._poll_compactions(), poll_interval=0.01)

    def check_index(self):
        """Compares every loaded version, after the compactions that are due."""
        self._update_versions(wait_until(self._poll_compactions))
        for tag, state in self.model.list_searchable_roles():
            self.compare_version(tag, state)
        self.check_processes()

    def compare_version(self, tag, state):
        random, version = self._request_random, self.model.get_version(tag, state)
        options = {"timeout": TIMEOUT_SECONDS, "model_tag": tag}
        options["min_revision"] = self.revision if self.model.log else 0
        if state != "serving":
            options["version"] = version.number
        elif tag == self.model.default_tag and random.random() < 0.5:
            del options["model_tag"]
        rows = version.compute_rows(self.model.log)
        rows = {row_id: row for row_id, row in rows.items() if row_id not in self.model.denied_ids}
        client = draw_element(random, self.node_clients)
        comparison = VersionComparison(client, INDEX, self.profile, version, rows, options)
        try:
            comparison.compare_get()
            comparison.compare_searches(random)
        except Exception as error:
            error.add_note(
                f"in the {state} version {version.number} of {tag=}, with {len(rows)} rows, "
                f"base_revision={version.base_revision} and schema={version.schema}"
            )
            raise

    def _poll_compactions(self):
        """Returns the IndexInfo if no compaction is running or due, and otherwise None."""
        self.check_processes()
        builds, index_info = self.admin.list_builds(INDEX), self.get_index_info()
        for build in builds:
            assert not (build.compacted_version and build.state == BUILD_STATE_FAILED), (
                f"the compaction of version {build.compacted_version} failed: {build.error}"
            )
        is_running = any(build.state < BUILD_STATE_PUBLISHED for build in builds)
        is_due = any(map(self._may_need_compaction, index_info.versions))
        return None if is_running or is_due else index_info

    def _may_need_compaction(self, info):
        writes = [each for each in self.model.log if each.revision > info.summary.base_revision]
        if get_state_name(info) not in ("serving", "standby"):
            return False
        # The version itself counts fewer rows if it lacks the attributes of an update.
        return sum(len(write.ids) for write in writes) >= COMPACTION_ROW_COUNT and (
            info.writes.applied_revision < writes[-1].revision
            or info.writes.changed_row_count >= COMPACTION_ROW_COUNT
        )

    def _update_versions(self, index_info):
        """Adds the results of compactions to the model, and checks the roles of all versions."""
        model, roles = self.model, {}
        infos = [
            info
            for info in index_info.versions
            if info.version not in model.lost_versions
            and not is_obsolete_compaction(info, index_info)
        ]
        for info in index_info.versions:
            self.version_number = max(self.version_number, info.version)
            assert info in infos or get_state_name(info) == "stored", (
                f"the store lacks the {get_state_name(info)} version {info.version}"
            )
        for info in infos:
            if info.version not in model.versions:
                assert info.compacted_version, f"version {info.version} is unexpected"
                model.versions[info.version] = model.versions[info.compacted_version].merge_writes(
                    model.log, info.summary.base_revision, number=info.version
                )
                self.log_message(f"version {info.version} compacts {info.compacted_version}")
            version, state = model.versions[info.version], get_state_name(info)
            if state != "stored":
                roles[version.tag, state] = version.origin
        assert model.roles.items() <= roles.items(), (
            f"the roles are {roles}; expected {model.roles}"
        )
        model.loaded_versions = {info.version for info in infos if get_state_name(info) != "stored"}
        served_tags, model.roles = model.list_tags(), roles
        assert model.list_tags() == served_tags, f"{roles=}; expected only the tags {served_tags}"
        model.versions = {info.version: model.versions[info.version] for info in infos}
