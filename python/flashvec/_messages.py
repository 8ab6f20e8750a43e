"""Conversions between NumPy arrays and the search messages."""

import itertools
import operator
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Any, Literal, SupportsIndex, TypedDict

import numpy as np
import numpy.typing as npt

from flashvec._columns import check_index_holds_no_ids, pack_integers, read_column
from flashvec._connection import MAX_REQUEST_BYTES
from flashvec._errors import DeadlineExceededError, InvalidArgumentError
from flashvec._filters import MAX_FILTER_BYTES, Filter, add_conditions
from flashvec._raw_messages import derive_raw_message_type
from flashvec._returned_attributes import decode_attributes
from flashvec.v1 import search_pb2

Ids = Iterable[int] | npt.NDArray[np.integer[Any]]
Vectors = npt.NDArray[np.float32]
Priority = Literal["interactive", "batch"] | None

_DEFAULT_TIMEOUT_SECONDS = 5.0
_MAX_TIMEOUT_SECONDS = 3600.0
_MAX_VECTOR_COUNT = 32
_PRIORITIES = {
    None: search_pb2.PRIORITY_UNSPECIFIED,
    "interactive": search_pb2.PRIORITY_INTERACTIVE,
    "batch": search_pb2.PRIORITY_BATCH,
}


class SearchOptions(TypedDict, total=False):
    """The keyword arguments of `search` and `search_batch`."""

    # In seconds from the call, over all attempts; 5 by default.
    timeout: float
    # The embedding model of the query.
    model_tag: str
    # Other than 0, it selects a canary or standby version.
    version: int
    # These do not count toward `k`.
    exclude_ids: Ids | None
    # Conditions on attributes, such as {"country": "us", "price": {"$lt": 50}}.
    filter: Filter | None
    # The names of the attributes that `SearchResult.attributes` has.
    return_attributes: str | Iterable[str] | None
    # The answer has only rows that are among this many nearest of one of the query's vectors.
    k_per_vector: int | None
    # The answer has at most `max_per_group` rows with one value of this attribute, except null.
    group_by: str | None
    max_per_group: int | None
    # The answer's epoch is at least this, and at least that of every earlier answer of the client.
    min_epoch: int
    # By default "interactive" for a timeout of up to 0.25 s, and "batch" above.
    priority: Priority
    # The answer includes every write up to this revision, such as one of another client.
    min_revision: int
    # Returns an answer that the node estimates to be below the recall target, instead of an error.
    allow_below_target: bool


@dataclass(frozen=True)
class SearchCost:
    """What one answer cost the cluster. Unlike the answer itself, it varies between calls."""

    lists_scanned: int = 0
    drive_reads: int = 0
    drive_bytes_read: int = 0
    # The nodes that worked on the query.
    node_count: int = 0


@dataclass(frozen=True, eq=False)
class SearchResult:
    """A complete answer from one published version, nearest first."""

    # int64 if the index has negative ids.
    ids: npt.NDArray[np.uint64 | np.int64]
    # Squared Euclidean distance for l2, 1 - similarity for cosine, the negated product for ip.
    distances: npt.NDArray[np.float32]
    version: int
    # Increases with every publication, rollback and denylist change of the index.
    epoch: int
    denylist_revision: int
    # The answer includes exactly the writes up to this revision.
    revision: int = 0
    # Set only for a search with `allow_below_target`.
    is_below_target: bool = False
    # By name, a value for each id. The dtype is object for strings and lists, and beside a null,
    # which is None.
    attributes: dict[str, npt.NDArray[Any]] = field(default_factory=dict)
    cost: SearchCost = SearchCost()


RawSearchRequest = derive_raw_message_type(search_pb2.SearchRequest)
RawSearchResponse = derive_raw_message_type(search_pb2.SearchResponse)


def replace_masked_values(values: Any) -> Any:
    """Replaces masked components, which `np.asarray` would unmask, by NaN."""
    if isinstance(values, np.ma.MaskedArray):
        return np.where(np.ma.getmaskarray(values), np.nan, values.data)
    if isinstance(values, list | tuple) and np.ma.MaskedArray in set(map(type, values)):
        return list(map(replace_masked_values, values))
    return values


def convert_queries(values: npt.ArrayLike, *, axis_count: int) -> Vectors:
    """Returns little-endian float32 for one query (one axis) or a batch (two axes).

    With one further axis, each query has several vectors.
    """
    name = "query" if axis_count == 1 else "queries"
    array = np.asarray(replace_masked_values(values))
    if array.dtype.kind not in "fiu":
        raise InvalidArgumentError(f"{name} has dtype {array.dtype}; expected real numbers")
    has_vector_axis = array.ndim == axis_count + 1 and 0 < array.shape[-2] <= _MAX_VECTOR_COUNT
    if array.ndim != axis_count and not has_vector_axis:
        expected_shape = (
            "(dimension,) or (vector_count, dimension)"
            if axis_count == 1
            else "(query_count, dimension) or (query_count, vector_count, dimension)"
        )
        raise InvalidArgumentError(
            f"{name} has shape {array.shape}; expected {expected_shape}, with a vector_count "
            f"from 1 to {_MAX_VECTOR_COUNT}"
        )
    with np.errstate(over="ignore"):
        converted: Vectors = array.astype("<f4", copy=False)
    if not np.isfinite(converted).all():
        position = np.argwhere(~np.isfinite(converted))[0].tolist()
        raise InvalidArgumentError(
            f"{name}{position} is {array[tuple(position)]}, which is not a finite float32"
        )
    return converted


def _convert_id(row: int, value: object) -> int:
    if isinstance(value, bool | np.bool_) or not isinstance(value, SupportsIndex):
        raise TypeError(f"row {row}, ids: the value is {value!r:.64}; expected an integer")
    integer = operator.index(value)
    if not -(2**63) <= integer < 2**64:
        raise InvalidArgumentError(f"row {row}, ids: id {integer} is not a 64-bit integer")
    return integer


def read_ids(ids: Ids) -> npt.NDArray[Any]:
    """Returns an array of integers, whose dtype is object if they fit neither int64 nor uint64."""
    check_index_holds_no_ids(ids)
    values = read_column("the list of ids", ids)
    if isinstance(values, list) or values.dtype == bool:
        values = pack_integers(list(itertools.starmap(_convert_id, enumerate(values))))
    return np.array(values, object) if isinstance(values, list) else values


def convert_ids(ids: Ids, max_request_bytes: int = MAX_REQUEST_BYTES) -> npt.NDArray[np.uint64]:
    """Returns little-endian uint64; a negative id becomes its two's complement."""
    values = read_ids(ids)
    array = (values % 2**64 if values.dtype == object else values).astype("<u8", copy=False)
    # The transport would report RESOURCE_EXHAUSTED, which callers take for overload and retry.
    if array.nbytes >= max_request_bytes:
        raise InvalidArgumentError(
            f"{array.size} ids exceed the {max_request_bytes} bytes of a request"
        )
    return array


def check_timeout(timeout: float) -> None:
    if not 0 < timeout <= _MAX_TIMEOUT_SECONDS:
        raise InvalidArgumentError(
            f"timeout is {timeout}; expected seconds above 0 and up to {_MAX_TIMEOUT_SECONDS:g}"
        )


def compute_remaining_us(timeout: float, start_time: float) -> int:
    """Returns at least 1, because a `timeout_us` of 0 selects the default."""
    return max(1, int((timeout - (time.monotonic() - start_time)) * 1e6))


def check_deadline(options: SearchOptions, start_time: float) -> None:
    """A thread or task may resume long after its answer has arrived."""
    if time.monotonic() - start_time > options.get("timeout", _DEFAULT_TIMEOUT_SECONDS):
        raise DeadlineExceededError("the caller did not receive the answer before the deadline")


def create_request_encoder(
    index: str,
    k: int,
    *,
    timeout: float = _DEFAULT_TIMEOUT_SECONDS,
    model_tag: str = "",
    version: int = 0,
    exclude_ids: Ids | None = None,
    filter: Filter | None = None,
    return_attributes: str | Iterable[str] | None = None,
    k_per_vector: int | None = None,
    group_by: str | None = None,
    max_per_group: int | None = None,
    min_epoch: int = 0,
    priority: Priority = None,
    min_revision: int = 0,
    allow_below_target: bool = False,
) -> Callable[..., bytes]:
    """Returns a function from one query of `convert_queries` to its serialized SearchRequest.

    Its optional second argument is the `time.monotonic()` from which `timeout` counts.
    """
    for name, count in {
        "k": k,
        "k_per_vector": k_per_vector,
        "max_per_group": max_per_group,
    }.items():
        if count is not None and not 0 < count < 2**32:
            raise InvalidArgumentError(f"{name} is {count}; expected a positive 32-bit integer")
    check_timeout(timeout)
    if priority not in _PRIORITIES:
        raise InvalidArgumentError(f"priority is {priority!r}; expected interactive or batch")
    request = RawSearchRequest(
        index=index,
        k=k,
        model_tag=model_tag,
        version=version,
        exclude_ids=b"" if exclude_ids is None else convert_ids(exclude_ids).tobytes(),
        return_attributes=[return_attributes]
        if isinstance(return_attributes, str)
        else return_attributes,
        k_per_vector=k_per_vector,
        group_by=group_by,
        max_per_group=max_per_group,
        min_epoch=min_epoch,
        priority=_PRIORITIES[priority],
        min_revision=min_revision,
        allow_below_target=allow_below_target,
    )
    if filter is not None:
        add_conditions(request.filter, filter)

    def encode_request(query: Vectors, start_time: float | None = None) -> bytes:
        request.timeout_us = compute_remaining_us(timeout, start_time or time.monotonic())
        request.query = query.tobytes()
        request.vector_count = len(query) if query.ndim == 2 else 0
        message = bytes(request.SerializeToString())
        # ByteSize serializes the filter again.
        if len(message) > MAX_FILTER_BYTES and request.filter.ByteSize() > MAX_FILTER_BYTES:
            raise InvalidArgumentError(
                f"filter has {request.filter.ByteSize()} bytes; the limit is {MAX_FILTER_BYTES}"
            )
        if len(message) > MAX_REQUEST_BYTES:
            raise InvalidArgumentError(
                f"a query of dimension {query.size} with {len(request.exclude_ids) // 8} "
                f"exclude_ids exceeds the {MAX_REQUEST_BYTES} bytes of a request"
            )
        return message

    return encode_request


def encode_search(
    index: str,
    query: npt.ArrayLike | None,
    k: int,
    options: SearchOptions,
    start_time: float,
    query_id: int | None = None,
) -> bytes:
    if (query is None) == (query_id is None):
        raise InvalidArgumentError("expected exactly one of query and query_id")
    vector = convert_queries([] if query is None else query, axis_count=1)
    request = create_request_encoder(index, k, **options)(vector, start_time)
    if query_id is not None:
        # A parser merges concatenated messages.
        request += search_pb2.SearchRequest(
            query_id=int(convert_ids([query_id])[0])
        ).SerializeToString()
    return request


def convert_response(response: Any) -> SearchResult:
    return SearchResult(
        ids=np.frombuffer(response.ids, "<i8" if response.has_signed_ids else "<u8").copy(),
        distances=np.frombuffer(response.distances, "<f4").copy(),
        version=response.version,
        epoch=response.epoch,
        denylist_revision=response.denylist_revision,
        revision=response.revision,
        is_below_target=response.is_below_target,
        attributes=decode_attributes(response.attributes),
    )
