"""The conversion of the arguments of writes, which needs no cluster."""

import itertools

import numpy as np
import pyarrow as pa
import pytest

from flashvec import InvalidArgumentError
from flashvec._writes import WriteOperation, encode_write
from flashvec.v1.write_service_pb2 import WriteRequest
from harness.call_count import count_calls

VECTORS = np.arange(6, dtype=np.float32).reshape(3, 2)
LARGE = 2**62 + 1


def encode_upsert(ids=(1, 2, 3), vectors=VECTORS, attributes=None):
    return encode_write(WriteOperation.UPSERT, "items", ids, vectors, attributes)


def decode_attribute(write):
    (message,) = WriteRequest.FromString(write.request).attributes
    bounds = itertools.pairwise(itertools.accumulate(message.string_sizes, initial=0))
    strings = [message.string_data[start:end].decode() for start, end in bounds]
    values = [*message.bool_values, *message.int_values, *strings]
    pairs = itertools.zip_longest(values, message.is_null)
    return [None if is_null else value for value, is_null in pairs]


@pytest.mark.parametrize(
    "create_attributes",
    [
        lambda values: {"a": values},
        lambda values: {"a": iter(values)},
        lambda values: {"a": np.array(values)},
        lambda values: {"a": pa.array(values)},
        lambda values: pa.table({"a": values}),
        lambda values: pa.record_batch({"a": values}),
        lambda values: pa.table({"a": pa.array(values).dictionary_encode()}),
    ],
)
@pytest.mark.parametrize(
    "values",
    [
        [-1, 0, 2**63 - 1],
        [5, None, -7],
        [LARGE, None, 0],
        [True, False, True],
        [None, False, True],
        ["", "größe", "us"],
        ["de", None, "us"],
        [None, None, None],
    ],
)
def test_attribute_keeps_its_values_and_type(create_attributes, values):
    assert repr(decode_attribute(encode_upsert(attributes=create_attributes(values)))) == repr(
        values
    )


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (np.array([1, np.nan, 3]), [1, None, 3]),
        (["us", np.nan, np.str_("de")], ["us", None, "de"]),
        ([np.int8(1), 2.0, LARGE], [1, 2, LARGE]),
        (np.ma.array([1, 2, 3], mask=[0, 1, 0]), [1, None, 3]),
    ],
)
def test_nan_and_masked_values_are_null(values, expected):
    assert decode_attribute(encode_upsert(attributes={"a": values})) == expected


@pytest.mark.parametrize(
    "vectors",
    [
        VECTORS.tolist(),
        np.asfortranarray(VECTORS.astype(">f8")),
        pa.array(list(VECTORS)),
        pa.FixedSizeListArray.from_arrays(VECTORS.ravel(), 2),
    ],
)
def test_vectors_may_have_any_real_type_and_layout(vectors):
    assert bytes(encode_upsert(vectors=vectors).vectors.data) == VECTORS.tobytes()


@pytest.mark.parametrize(
    ("ids", "has_signed_ids"),
    [([1, -2, 3], True), ([1, 2**64 - 2, 3], False), (np.arange(3), False)],
)
def test_only_negative_ids_are_signed(ids, has_signed_ids):
    request = WriteRequest.FromString(encode_upsert(ids).request)
    assert request.has_signed_ids == has_signed_ids
    assert request.ids == [int(value) % 2**64 for value in ids]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"ids": [-1, 2, 2**63]}, "row 2, ids"),
        ({"ids": [1, 2**64, 3]}, "row 1, ids"),
        ({"ids": range(10_001)}, "10001 rows"),
        ({"vectors": VECTORS[:2]}, r"shape \(2, 2\)"),
        ({"vectors": None}, r"shape \(\)"),
        ({"vectors": [[1, 2], [3], [5, 6]]}, "row 1, vectors"),
        ({"vectors": pa.array([[1, 2], [3, 4], None])}, "row 2, vectors"),
        ({"vectors": [[1, 2], [3, None], [5, 6]]}, "row 1, vectors"),
        ({"vectors": [[1, 2], [3, 4], [5, "6"]]}, "row 2, vectors"),
        ({"attributes": {"a": [1, 2]}}, "'a' has 2 values for 3 ids"),
        ({"attributes": {"a": [LARGE, 2.5, 3]}}, "row 1, attribute 'a'"),
        ({"attributes": {"a": [[1], [], [2, None]]}}, "row 2, attribute 'a'"),
        ({"attributes": {"a": [1, None, "3"]}}, "row 2, attribute 'a'"),
        ({"attributes": {"a": [1, True, 3]}}, "row 1, attribute 'a'"),
        ({"attributes": {"a": [1, -2, 2**63]}}, "row 2, attribute 'a'"),
        ({"attributes": {"a": [1, 2, 2**63]}}, "row 2, attribute 'a'"),
        ({"attributes": {"a": ["a", b"b", "c"]}}, "row 1, attribute 'a'"),
        ({"attributes": {"a": np.zeros(3, "timedelta64[ns]")}}, "row 0, attribute 'a'"),
        ({"attributes": {"a": [["us"], None, "us"]}}, "row 2, attribute 'a'"),
    ],
)
def test_error_names_the_row_and_the_field(arguments, message):
    with pytest.raises(InvalidArgumentError, match=message):
        encode_upsert(**arguments)


@pytest.mark.parametrize(
    "arguments",
    [
        {"ids": {1, 2, 3}},
        {"ids": [1, None, 3]},
        {"attributes": {"a": "abc"}},
        {"attributes": {"a": {1, 2, 3}}},
        {"attributes": {"a": 1}},
        {"attributes": [{"a": 1}] * 3},
    ],
)
def test_arguments_that_are_not_columns_are_refused(arguments):
    with pytest.raises(TypeError):
        encode_upsert(**arguments)


@pytest.mark.parametrize("create_attributes", [dict, pa.table])
def test_encoding_needs_no_python_call_for_each_row(create_attributes):
    columns = {"a": [1, None] * 5000, "b": ["us", None] * 5000, "c": [True, None] * 5000}
    attributes = create_attributes(columns)
    assert count_calls(encode_upsert, range(10_000), np.ones((10_000, 4)), attributes) < 1000


def test_polars_column_of_fixed_size_lists_is_a_list_attribute():
    lists = [[1, 2], None, [3, LARGE]]

    class Series:
        """Has the methods of a Polars series, which is no dependency of the tests."""

        dtype = type("Array", (), {})()

        def __array__(self):
            return np.array([row or [np.nan] * 2 for row in lists])

        def to_list(self):
            return lists

    (message,) = WriteRequest.FromString(
        encode_upsert(attributes={"a": Series()}).request
    ).attributes
    assert message.list_sizes == [2, 0, 2]
    assert message.int_values == [1, 2, 3, LARGE]
