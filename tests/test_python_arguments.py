"""The conversion of id lists and filter values, which needs no cluster."""

import datetime
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from flashvec import InvalidArgumentError
from flashvec._filters import convert_filter
from flashvec._messages import convert_ids, create_request_encoder
from flashvec.v1.search_pb2 import AttributeValue
from harness.call_count import count_calls


class DataFrameStub:
    """Has the protocols of a pandas DataFrame, which iterates over its column labels."""

    def __init__(self, columns, index_name=None):
        self.columns = columns
        self.index = SimpleNamespace(names=[index_name])
        self.shape = np.asarray(self).shape

    def __iter__(self):
        return iter(self.columns)

    def __array__(self, dtype=None, copy=None):
        return np.array(list(self.columns.values()), dtype).T


@pytest.mark.parametrize(
    "ids",
    [
        DataFrameStub({0: [17, 2**62 + 1]}),
        DataFrameStub({"id": [17, 2**62 + 1]}),
        DataFrameStub({"video": [17, 2**62 + 1]}, index_name="user_id"),
        DataFrameStub({"item_id": [17, 2**62 + 1]}, index_name="id"),
        DataFrameStub({"id": [17, 2**62 + 1]}, index_name="seller_id"),
        DataFrameStub({"video_id": [17, 2**62 + 1]}),
        DataFrameStub({"video_id": [17, 2**62 + 1]}, index_name="video_id"),
        DataFrameStub({"video_id": [17, 2**62 + 1]}, index_name="user_id"),
        pa.table({"id": [17, 2**62 + 1]}),
        np.array([[17], [2**62 + 1]], object),
        memoryview(np.array([17, 2**62 + 1])),
    ],
)
def test_ids_are_the_values_of_a_single_column(ids):
    assert convert_ids(ids).tolist() == [17, 2**62 + 1]


@pytest.mark.parametrize("index_name", ["id", "itemId", "video_id", "sku"])
def test_column_beside_an_index_of_ids_is_refused(index_name):
    with pytest.raises(TypeError, match=f"index '{index_name}'"):
        convert_ids(DataFrameStub({"report_count": [3, 5]}, index_name))
    for name in ("count", None):
        counts = SimpleNamespace(name=name, index=SimpleNamespace(names=[index_name]))
        with pytest.raises(TypeError, match=f"index '{index_name}'"):
            convert_ids(counts)


@pytest.mark.parametrize(
    ("index_name", "column_name"), [("video_id", "seller_id"), ("orderId", "videoId")]
)
def test_id_column_beside_an_index_of_other_ids_is_refused(index_name, column_name):
    with pytest.raises(TypeError, match=f"index '{index_name}'"):
        convert_ids(DataFrameStub({column_name: [3, 5]}, index_name))


@pytest.mark.parametrize("index_name", ["item", "video", None])
def test_value_counts_are_refused_under_any_index_name(index_name):
    series = SimpleNamespace(name="count", index=SimpleNamespace(names=[index_name]))
    for counts in (series, DataFrameStub({"count": [3, 5]}, index_name)):
        with pytest.raises(TypeError, match=f"index {index_name!r}"):
            convert_ids(counts)


def test_group_sizes_are_refused():
    with pytest.raises(TypeError, match="index 'video'"):
        convert_ids(SimpleNamespace(name=None, index=SimpleNamespace(names=["video"])))


@pytest.mark.parametrize("operator", ["$in", "$nin"])
def test_filter_values_are_the_values_of_a_single_column(operator):
    expected = convert_filter({"country": {operator: ["us", "de"]}})
    frame = DataFrameStub({"country": ["us", "de"]})
    assert convert_filter({"country": {operator: frame}}) == expected


@pytest.mark.parametrize(
    ("values", "message"),
    [
        (DataFrameStub({0: [17], 1: [18]}), "2 columns"),
        (bytearray(8), "bytearray"),
        (memoryview(bytes(8)), "memoryview"),
    ],
)
def test_ambiguous_collections_are_refused(values, message):
    with pytest.raises(TypeError, match=message):
        convert_ids(values)
    with pytest.raises(TypeError, match=message):
        convert_filter({"seller": {"$nin": values}})


@pytest.mark.parametrize("ids", [np.array([17]).tobytes(), "", [True, False]])
def test_bytes_text_and_boolean_masks_are_not_ids(ids):
    with pytest.raises(TypeError):
        convert_ids(ids)


def test_durations_are_not_converted_to_integers():
    with pytest.raises(InvalidArgumentError, match="signed 64-bit integer"):
        convert_filter({"released": {"$lt": np.timedelta64(5, "ns")}})


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (np.datetime64("1970-01-02"), {"date_value": 1}),
        (datetime.date(1969, 12, 31), {"date_value": -1}),
        (np.datetime64("1970-01-01T00:00:01", "ns"), {"timestamp_value": 10**6}),
        (datetime.datetime.fromisoformat("1970-01-01T00:00:01"), {"timestamp_value": 10**6}),
        (datetime.datetime.fromisoformat("1970-01-01T02:00:00+02:00"), {"timestamp_value": 0}),
    ],
)
def test_times_keep_their_type(value, expected):
    (condition,) = convert_filter({"released": {"$lt": value}}).conditions
    assert list(condition.values) == [AttributeValue(**expected)]


@pytest.mark.parametrize(
    "ids",
    [
        np.array([[700, 7], [800, 8]]),
        np.array([[700, 7]]),
        {0: 700},
        np.ma.array([700, 800], mask=[0, 1]),
    ],
)
def test_ids_mixed_with_other_integers_are_refused(ids):
    with pytest.raises(TypeError, match="the list of ids has"):
        convert_ids(ids)


def test_filter_values_may_be_a_pyarrow_array():
    expected = convert_filter({"country": {"$in": ["us"]}})
    assert convert_filter({"country": {"$in": pa.array(["us"])}}) == expected


@pytest.mark.parametrize(("dimension", "id_count"), [(5_000_000, 0), (128, (2 << 20) - 1)])
def test_oversized_search_is_an_invalid_argument(dimension, id_count):
    encode_request = create_request_encoder("items", 1, exclude_ids=np.arange(id_count))
    with pytest.raises(InvalidArgumentError, match=f"dimension {dimension}"):
        encode_request(np.ones(dimension, np.float32))


INTEGERS = [
    0,
    *(sign * 2**bits - offset for sign in (1, -1) for bits in range(63) for offset in (0, 1)),
    2**63 - 1,
    -(2**63),
]
STRINGS = ["", "a", "\0", "größe", "a" * 126, "b" * 128, "語" * 6000]


@pytest.mark.parametrize(
    "convert", [list, tuple, pa.array, lambda values: np.array(values, object)]
)
@pytest.mark.parametrize(
    ("field", "values"),
    [("int_value", INTEGERS), ("string_value", STRINGS), ("bool_value", [True, False]), ("", [])],
)
def test_filter_values_are_encoded_exactly(convert, field, values):
    (condition,) = convert_filter({"seller": {"$nin": convert(values)}}).conditions
    assert list(condition.values) == [AttributeValue(**{field: value}) for value in values]


@pytest.mark.parametrize("values", [[1, 2**63], np.array([2**63], np.uint64), pa.array([1, None])])
def test_filter_values_outside_int64_are_refused(values):
    with pytest.raises(InvalidArgumentError, match="signed 64-bit integer"):
        convert_filter({"seller": {"$in": values}})


@pytest.mark.parametrize(
    ("convert", "values"),
    [
        (convert_ids, list(range(4000))),
        (convert_ids, set(np.arange(4000))),
        (convert_ids, pa.array(range(4000))),
        (convert_filter, {"seller": {"$nin": list(range(4000))}}),
        (convert_filter, {"seller": {"$nin": list(map(str, range(4000)))}}),
    ],
)
def test_long_lists_need_no_python_call_for_each_value(convert, values):
    assert count_calls(convert, values) < 1000
