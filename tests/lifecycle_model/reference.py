"""The rows of each version as the manual defines them. Nothing here calls the cluster."""

import dataclasses
import math
from dataclasses import dataclass, field

import numpy as np


@dataclass(frozen=True)
class Space:
    """An embedding model."""

    seed: int
    dimension: int


@dataclass(frozen=True)
class Row:
    vector: np.ndarray
    # An absent name is null.
    attributes: dict

    def __eq__(self, other):
        names = self.attributes.keys() | other.attributes.keys()
        return np.array_equal(self.vector, other.vector) and all(
            self.attributes.get(name) == other.attributes.get(name) for name in names
        )


@dataclass(frozen=True, eq=False)
class Write:
    operation: str
    ids: list
    # One value for each id, by attribute name.
    attributes: dict
    vectors: np.ndarray | None
    tag: str
    space: Space
    # The attributes that the call could have set.
    schema: dict
    request_id: str
    revision: int = 0


def convert_value(value, type_name):
    """Returns `value` in an attribute of `type_name`, or None if that would lose something."""
    if value is None or type_name not in ("integer", "float"):
        return value
    converted_value = int(value) if type_name == "integer" else float(value)
    return converted_value if converted_value == value else None


@dataclass(frozen=True, eq=False)
class Version:
    number: int
    # The number of the build from which compactions have derived this version.
    origin: int
    tag: str
    space: Space
    # Type names by attribute name.
    schema: dict
    export_revision: int
    # `base_rows` include the writes up to this revision, even if the log loses them later.
    base_revision: int
    base_rows: dict
    # That of the last write before the start of the build.
    start_revision: int = 0
    # The number of the build that read the export.
    export_number: int = 0
    # Whether the export lacks a write up to `export_revision`.
    is_export_stale: bool = False

    def receives_vectors(self, write):
        return write.operation == "upsert" and (write.tag, write.space) == (self.tag, self.space)

    def compute_rows(self, log, revision=math.inf):
        """Returns the rows by id after the writes of `log` up to `revision`."""
        rows, deleted_rows = dict(self.base_rows), {}
        for write in log:
            if self.base_revision < write.revision <= revision:
                self._apply_write(write, rows, deleted_rows)
        return rows

    def _apply_write(self, write, rows, deleted_rows):
        for i, row_id in enumerate(write.ids):
            values = {
                name: convert_value(column[i], self.schema[name])
                for name, column in write.attributes.items()
                if name in self.schema
            }
            if write.operation == "delete":
                if row_id in rows:
                    deleted_rows[row_id] = rows.pop(row_id)
            elif write.operation == "upsert" and write.tag == self.tag:
                old_row = rows.get(row_id) or deleted_rows.get(row_id)
                if write.revision <= self.start_revision and old_row:
                    # An attribute that the build adds keeps the value of the export.
                    added_names = self.schema.keys() - write.schema.keys()
                    values |= {name: old_row.attributes.get(name) for name in added_names}
                if self.receives_vectors(write):
                    rows[row_id] = Row(write.vectors[i], values)
                elif row_id in rows:
                    rows[row_id] = Row(rows[row_id].vector, values)
            elif row_id in rows:
                rows[row_id] = Row(rows[row_id].vector, rows[row_id].attributes | values)

    def merge_writes(self, log, revision, **changes):
        """Returns a version with the same rows, whose lists have the writes up to `revision`."""
        rows = self.compute_rows(log, revision)
        revision = max(revision, self.base_revision)
        return dataclasses.replace(self, base_revision=revision, base_rows=rows, **changes)

    def find_missing_upserts(self, log):
        """Maps each id that only other models have upserted since the export to such an upsert."""
        received_ids, other_upserts = set(), {}
        for write in log:
            for row_id in write.ids if write.revision > self.export_revision else []:
                if write.operation == "delete":
                    received_ids.discard(row_id)
                    other_upserts.pop(row_id, None)
                elif self.receives_vectors(write):
                    received_ids.add(row_id)
                elif write.operation == "upsert":
                    other_upserts[row_id] = write
        return {i: write for i, write in other_upserts.items() if i not in received_ids}

    def lacks_earlier_writes(self, log):
        """Whether `base_rows` contradict a write of `log` up to `base_revision`."""
        earlier_writes = [write for write in log if write.revision <= self.base_revision]
        replayed_rows = dataclasses.replace(self, base_revision=0).compute_rows(log)
        return replayed_rows != self.compute_rows(log) or any(
            write.operation == "upsert" and not self.receives_vectors(write)
            for write in earlier_writes
        )

    def has_invalid_values(self, log):
        """Whether a write since the export has a value that this version reads as null."""
        return any(
            value is not None and convert_value(value, self.schema[name]) is None
            for write in log
            if write.revision > self.export_revision
            for name in self.schema.keys() & write.attributes.keys()
            for value in write.attributes[name]
        )

    def has_incomplete_upserts(self, log):
        """Whether an upsert since the start of the build omits an attribute of this version."""
        return any(
            self.receives_vectors(write) and self.schema.keys() - write.attributes.keys()
            for write in log
            if write.revision > self.start_revision
        )


@dataclass
class IndexModel:
    default_tag: str
    log: list = field(default_factory=list)
    trimmed_revision: int = 0
    # The writes up to this revision may be trimmed at any time.
    expired_revision: int = 0
    # The versions in the object store, by number.
    versions: dict = field(default_factory=dict)
    # The numbers of the versions that are loaded, and of those that a restored backup lacks.
    loaded_versions: frozenset = frozenset()
    lost_versions: frozenset = frozenset()
    # Maps (tag, state) to the `origin` of a loaded version. The states are those of `versions`.
    roles: dict = field(default_factory=dict)
    denied_ids: set = field(default_factory=set)
    paused_tags: set = field(default_factory=set)
    # The tags that are or were served.
    published_tags: frozenset = frozenset()

    def is_being_trimmed(self, revision):
        """Whether the log may lose the writes after `revision` at any time."""
        return self.trimmed_revision <= revision < self.expired_revision

    def list_tags(self, state="serving"):
        return sorted(tag for tag, role_state in self.roles if role_state == state)

    def list_searchable_roles(self):
        return sorted(role for role in self.roles if role[1] != "rolled_back")

    def find_newest_version(self, origin):
        """Prefers the loaded one to a later compaction that was never published."""
        versions = [version for version in self.versions.values() if version.origin == origin]
        return max(
            versions,
            key=lambda each: (each.number in self.loaded_versions, each.number),
            default=None,
        )

    def get_version(self, tag, state="serving"):
        """Returns None if no version has that role."""
        return self.find_newest_version(self.roles.get((tag, state)))

    def list_stored_versions(self):
        origins = {version.origin for version in self.versions.values()}
        return [self.find_newest_version(i) for i in sorted(origins - set(self.roles.values()))]

    def replace_roles(self, tag, **versions_by_state):
        """The manual leaves the other states of `tag` open, so they are read from the cluster."""
        self.roles = {role: origin for role, origin in self.roles.items() if role[0] != tag}
        for state, version in versions_by_state.items():
            if version is not None:
                self.roles[tag, state] = version.origin
                self.published_tags |= {tag}

    def copy_state(self):
        return dataclasses.replace(
            self,
            log=list(self.log),
            versions=dict(self.versions),
            roles=dict(self.roles),
            denied_ids=set(self.denied_ids),
            paused_tags=set(self.paused_tags),
        )
