"""Draws the kind of index, and its ids, vectors, attribute values and filters."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

# A write of this many ids starts a compaction.
COMPACTION_ROW_COUNT = 600
MAX_K = 4000
MAX_EXCLUDED_ID_COUNT = 16

ARROW_TYPES = {
    "integer": pa.int64(),
    "float": pa.float64(),
    "string": pa.string(),
    "boolean": pa.bool_(),
    "string_list": pa.list_(pa.string()),
}
# The types that a schema may give each attribute.
ATTRIBUTE_TYPES = {
    "price": ["integer", "float"],
    "stock": ["integer", "float"],
    "color": ["string"],
    "is_new": ["boolean"],
    "labels": ["string_list"],
}
# Exports start with the first three values, so that writes also add to the dictionaries. Each
# numeric type has values that the other cannot hold.
VALUES = {
    "integer": [0, 2, 7, -3, 40, 2**53 + 1],
    "float": [0.5, 2.0, 7.0, -3.25, 40.0, 1e12 + 0.5],
    "string": ["blue", "green", "red", "", "amber", "zöld"],
    "boolean": [False, True],
    "string_list": [["a"], ["a", "b"], [], ["c"], ["b", "d", "e"]],
}


def draw_element(random, elements):
    return elements[random.integers(len(elements))]


def draw_subset(random, elements, probability):
    return [element for element in elements if random.random() < probability]


def draw_schema(random):
    names = draw_subset(random, ATTRIBUTE_TYPES, 0.6)
    return {name: draw_element(random, ATTRIBUTE_TYPES[name]) for name in names}


def draw_changed_schema(random, schema):
    """Adds, removes or retypes one or two attributes."""
    schema = dict(schema)
    for name in random.choice(list(ATTRIBUTE_TYPES), 2).tolist():
        other_types = [each for each in ATTRIBUTE_TYPES[name] if each != schema.get(name)]
        if other_types:
            schema[name] = draw_element(random, other_types)
        else:
            del schema[name]
    return schema


def draw_values(random, type_name, count, distinct_count=None):
    values = [*VALUES[type_name][:distinct_count], None]
    return [values[i] for i in random.integers(len(values), size=count)]


def draw_filter(random, schema, depth=0):
    if depth < 2 and random.random() < 0.3:
        operands = [draw_filter(random, schema, depth + 1) for _ in range(2)]
        return draw_element(random, [{"$and": operands}, {"$or": operands}, {"$not": operands[0]}])
    name = draw_element(random, list(schema))
    values = VALUES[schema[name]]
    if schema[name] == "string_list":
        values = list("abcdef")
    operator = draw_element(random, ["$eq", "$ne", "$lt", "$gte", "$in", "$nin", "$exists"])
    if operator == "$exists":
        return {name: {operator: random.random() < 0.5}}
    operands = [draw_element(random, values) for _ in range(2)]
    return {name: {operator: operands if operator in ("$in", "$nin") else operands[0]}}


@dataclass(frozen=True)
class Profile:
    """What stays the same throughout a scenario."""

    node_count: int
    # Of the first export.
    row_count: int
    metric: str
    encoding: str
    element_type: str
    id_type: str
    first_tag: str

    @classmethod
    def draw_profile(cls, random):
        return cls(
            node_count=draw_element(random, [1, 2, 3]),
            row_count=draw_element(random, [1, 8, 60, 400, 400, 1200]),
            metric=draw_element(random, ["l2", "l2", "ip", "cosine"]),
            encoding=draw_element(random, ["raw", "raw", "residual"]),
            element_type=draw_element(random, ["float32", "float32", "int8", "uint8"]),
            id_type=draw_element(random, ["small", "small", "negative", "unsigned"]),
            first_tag=draw_element(random, ["", "first"]),
        )

    def list_ids(self, count=None):
        """Returns the first `count` of the ids that a scenario uses."""
        numbers = range(self.row_count + COMPACTION_ROW_COUNT if count is None else count)
        if self.id_type == "negative":
            return [-1 - number for number in numbers]
        return [
            number + 2**63 * (self.id_type == "unsigned" and number % 2 == 0) for number in numbers
        ]

    def draw_hot_ids(self, random):
        """Returns 1 to 4 of 8 ids, so that writes collide. The first export lacks at least 3."""
        ids = self.list_ids(self.row_count + 7)
        hot_ids = ids[:5] + ids[-3:]
        return [hot_ids[i] for i in random.permutation(8)[: random.integers(1, 5)]]

    def draw_vectors(self, random, space, ids, is_integral):
        """The vectors of one id in one space are close. Components are exact in float16."""
        centers = np.random.default_rng(space.seed).normal(size=(MAX_K, space.dimension))
        vectors = centers[[row_id % 2**63 % MAX_K for row_id in ids]]
        vectors = np.clip(24 * (vectors + 0.2 * random.normal(size=vectors.shape)), -100, 100)
        vectors += 100 * (self.element_type == "uint8")
        return (np.round(vectors) if is_integral else np.round(4 * vectors) / 4).astype(np.float32)

    def draw_queries(self, random, space, count):
        return self.draw_vectors(random, space, random.permutation(MAX_K)[:count].tolist(), False)

    def write_export(self, path, rows, schema):
        vectors = np.array([row.vector for row in rows.values()])
        attributes = {name: [row.attributes.get(name) for row in rows.values()] for name in schema}
        self.write_table(path, list(rows), vectors, attributes, schema)

    def write_table(self, path, ids, vectors, attributes, schema):
        """Writes `vectors`, which may be None, as `element_type` if they fit it."""
        columns = {"id": pa.array(ids, pa.uint64() if self.id_type == "unsigned" else pa.int64())}
        if vectors is not None:
            converted_vectors = vectors.astype(self.element_type)
            is_exact = np.array_equal(converted_vectors, vectors)
            columns["embedding"] = list(converted_vectors if is_exact else vectors)
        for name, values in attributes.items():
            columns[name] = pa.array(values, ARROW_TYPES[schema[name]])
        pq.write_table(pa.table(columns), path)
