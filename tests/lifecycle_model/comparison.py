"""Compares `get` and searches of one version with its expected rows."""

import functools
from collections import Counter

import numpy as np

from harness import search_exactly
from harness.filters import meets_filter
from lifecycle_model.generator import MAX_K, draw_element, draw_filter

# Relative to the largest component of a row, and to the largest product of norms.
VECTOR_TOLERANCE = 2**-10
DISTANCE_TOLERANCE = 1e-5
MAX_GROUP_SIZE = 3


def assert_equal_ids(ids, expected_ids, request):
    missing_ids, extra_ids = set(expected_ids) - set(ids), set(ids) - set(expected_ids)
    assert len(set(ids)) == len(ids), f"{request} repeats an id"
    assert not missing_ids and not extra_ids, (
        f"{request} lacks {len(missing_ids)} ids {sorted(missing_ids)[:8]}, "
        f"and has {len(extra_ids)} unexpected ids {sorted(extra_ids)[:8]}"
    )


def assert_equal_attributes(columns, ids, rows, schema, request):
    assert columns.keys() == schema.keys(), f"{request} has the attributes {list(columns)}"
    for name, column in columns.items():
        for row_id, value in zip(ids, column.tolist(), strict=True):
            expected_value = rows[row_id].attributes.get(name) if row_id in rows else None
            if isinstance(value, list) and expected_value is not None:
                value, expected_value = sorted(value), sorted(expected_value)
            assert (type(value), value) == (type(expected_value), expected_value), (
                f"{request}: {name} of id {row_id} is {value!r}; expected {expected_value!r}"
            )


class VersionComparison:
    """`rows` are those of `version` without the denied ones. `options` select the version."""

    def __init__(self, client, index, profile, version, rows, options):
        self._get = functools.partial(client.get, index, **options)
        self._search = functools.partial(client.search, index, allow_below_target=True, **options)
        self._profile, self._version, self._rows = profile, version, rows

    def compare_get(self):
        ids = self._profile.list_ids()
        result = self._get(ids)
        assert result.version == self._version.number, f"get reached version {result.version}"
        found_ids = [ids[i] for i in np.flatnonzero(result.found)]
        assert_equal_ids(found_ids, self._rows, "get")
        assert_equal_attributes(result.attributes, ids, self._rows, self._version.schema, "get")
        vectors, expected_vectors = result.vectors[result.found], self._stack_vectors(found_ids)
        limits = VECTOR_TOLERANCE * np.abs(expected_vectors).max(1)
        wrong_rows = np.flatnonzero(np.abs(vectors - expected_vectors).max(1) > limits)
        assert len(wrong_rows) == 0, (
            f"get: {len(wrong_rows)} vectors differ; that of id {found_ids[wrong_rows[0]]} is "
            f"{vectors[wrong_rows[0]]}; expected {expected_vectors[wrong_rows[0]]}"
        )

    def compare_searches(self, random):
        """A search with MAX_K has all eligible rows. With a smaller k, any of them are correct."""
        schema = self._version.schema
        for k, vector_count, has_filter in [
            (MAX_K, 1, False),
            (MAX_K, draw_element(random, [1, 2, 5]), True),
            (draw_element(random, [1, 10, 100]), draw_element(random, [1, 3]), False),
            (draw_element(random, [1, 10, 100]), draw_element(random, [1, 3]), True),
        ]:
            self._compare_search(
                self._profile.draw_queries(random, self._version.space, vector_count),
                k,
                draw_filter(random, schema) if has_filter and schema else {},
                self._profile.draw_hot_ids(random) if random.random() < 0.3 else [],
            )
        if self._rows:
            self._compare_search_by_id(draw_element(random, sorted(self._rows)))
        if names := [name for name in schema if schema[name] != "string_list"]:
            query = self._profile.draw_queries(random, self._version.space, 1)
            self._compare_group_sizes(query, draw_element(random, names))

    def _compare_search_by_id(self, query_id):
        result = self._search(query_id=query_id, k=MAX_K)
        assert_equal_ids(
            result.ids.tolist(), self._rows.keys() - {query_id}, f"search({query_id=})"
        )

    def _compare_group_sizes(self, query, name):
        result = self._search(query, MAX_K, group_by=name, max_per_group=MAX_GROUP_SIZE)
        sizes = Counter(self._rows[row_id].attributes.get(name) for row_id in result.ids.tolist())
        expected_sizes = {
            value: size if value is None else min(size, MAX_GROUP_SIZE)
            for value, size in Counter(
                row.attributes.get(name) for row in self._rows.values()
            ).items()
        }
        assert sizes == expected_sizes, f"search(group_by={name}) has {sizes}; {expected_sizes=}"

    def _stack_vectors(self, ids):
        vectors = [self._rows[row_id].vector for row_id in ids]
        return np.reshape(vectors, (-1, self._version.space.dimension))

    def _compare_search(self, queries, k, conditions, excluded_ids):
        schema = self._version.schema
        request = f"search({len(queries)} vectors, {k=}, filter={conditions}, {excluded_ids=})"
        result = self._search(
            queries,
            k,
            filter=conditions or None,
            exclude_ids=excluded_ids,
            return_attributes=list(schema),
        )
        assert result.version == self._version.number, f"{request} reached {result.version}"
        ids = result.ids.tolist()
        eligible_ids = {
            row_id
            for row_id, row in self._rows.items()
            if row_id not in excluded_ids and meets_filter(row.attributes, conditions)
        }
        expected_ids = eligible_ids if k >= len(eligible_ids) else eligible_ids.intersection(ids)
        assert_equal_ids(ids, expected_ids, request)
        assert len(ids) == min(k, len(eligible_ids)), f"{request} has {len(ids)} ids"
        assert_equal_attributes(result.attributes, ids, self._rows, schema, request)
        assert np.all(np.diff(result.distances) >= 0), f"{request} is not sorted"
        if ids and self._profile.encoding == "raw":
            self._compare_distances(queries, ids, result.distances, request)

    def _compare_distances(self, queries, ids, distances, request):
        metric, vectors = self._profile.metric, self._stack_vectors(ids)
        order, sorted_distances = search_exactly(vectors, queries, len(ids), metric)
        expected_distances = np.take_along_axis(sorted_distances, order.argsort(1), 1).min(0)
        scale = 1 if metric == "cosine" else (np.vstack([vectors, queries]) ** 2).sum(1).max()
        i = np.abs(distances - expected_distances).argmax()
        assert abs(distances[i] - expected_distances[i]) <= DISTANCE_TOLERANCE * scale, (
            f"{request}: the distance of id {ids[i]} is {distances[i]}; "
            f"expected {expected_distances[i]}"
        )
