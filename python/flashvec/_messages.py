"""Conversions between NumPy arrays and the search messages."""

import operator
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, Literal, SupportsIndex, TypedDict

import numpy as np
import numpy.typing as npt
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from flashvec._columns import check_index_holds_no_ids, list_column_values
from flashvec._connection import MAX_REQUEST_BYTES
from flashvec._errors import InvalidArgumentError
from flashvec._filters import MAX_FILTER_BYTES, Filter, convert_filter
from flashvec.v1 import search_pb2

Ids = Iterable[int] | npt.NDArray[np.integer[Any]]
Vectors = npt.NDArray[np.float32]
Priority = Literal["interactive", "batch"] | None

_DEFAULT_TIMEOUT_SECONDS = 5.0
_MAX_TIMEOUT_SECONDS = 3600.0
_PRIORITIES = {
    None: search_pb2.PRIORITY_UNSPECIFIED,
    "interactive": search_pb2.PRIORITY_INTERACTIVE,
    "batch": search_pb2.PRIORITY_BATCH,
}


class SearchOptions(TypedDict, total=False):
    """The keyword arguments of `search` and `search_batch`."""

    # In seconds, over all attempts; 5 by default.
    timeout: float
    # The embedding model of the query.
    model_tag: str
    # Other than 0, it selects a canary or standby version.
    version: int
    # These do not count toward `k`.
    exclude_ids: Ids | None
    # Conditions on attributes, such as {"country": "us", "price": {"$lt": 50}}.
    filter: Filter | None
    # The answer's epoch is at least this, and at least that of every earlier answer of the client.
    min_epoch: int
    # By default "interactive" for a timeout of up to 0.25 s, and "batch" above.
    priority: Priority


@dataclass(frozen=True, eq=False)
class SearchResult:
    """A complete answer from one published version, nearest first."""

    ids: npt.NDArray[np.uint64]
    # Squared Euclidean distance for l2, 1 - similarity for cosine, the negated product for ip.
    distances: npt.NDArray[np.float32]
    version: int
    # Increases with every publication, rollback and denylist change of the index.
    epoch: int
    denylist_revision: int


def _derive_raw_message_types() -> tuple[Any, Any]:
    """Returns SearchRequest and SearchResponse with `bytes` in place of their repeated numbers.

    A packed array of fixed-width numbers has the same encoding as a byte string, so NumPy can
    copy it without creating a Python object for each element.
    """
    field_type = descriptor_pb2.FieldDescriptorProto
    file = descriptor_pb2.FileDescriptorProto.FromString(search_pb2.DESCRIPTOR.serialized_pb)
    for message in file.message_type:
        for field in message.field:
            is_fixed_width = field.type in (field_type.TYPE_FLOAT, field_type.TYPE_FIXED64)
            if field.label == field_type.LABEL_REPEATED and is_fixed_width:
                field.label = field_type.LABEL_OPTIONAL
                field.type = field_type.TYPE_BYTES
    types = message_factory.GetMessages([file], descriptor_pool.DescriptorPool())
    return types["flashvec.v1.SearchRequest"], types["flashvec.v1.SearchResponse"]


RawSearchRequest, RawSearchResponse = _derive_raw_message_types()


def convert_queries(values: npt.ArrayLike, *, axis_count: int) -> Vectors:
    """Returns little-endian float32 for one query (one axis) or a batch (two axes)."""
    name = "query" if axis_count == 1 else "queries"
    array = np.asarray(values)
    if array.dtype.kind not in "fiu":
        raise InvalidArgumentError(f"{name} has dtype {array.dtype}; expected real numbers")
    if array.ndim != axis_count:
        expected_shape = "(dimension,)" if axis_count == 1 else "(query_count, dimension)"
        raise InvalidArgumentError(f"{name} has shape {array.shape}; expected {expected_shape}")
    with np.errstate(over="ignore"):
        converted: Vectors = array.astype("<f4", copy=False)
    if not np.isfinite(converted).all():
        position = np.argwhere(~np.isfinite(converted))[0].tolist()
        raise InvalidArgumentError(
            f"{name}{position} is {array[tuple(position)]}, which is not a finite float32"
        )
    return converted


def _convert_id(value: SupportsIndex) -> int:
    if isinstance(value, bool | np.bool_):
        raise TypeError(f"an id is {value}; expected an integer, not a boolean mask")
    integer = operator.index(value)
    if not -(2**63) <= integer < 2**64:
        raise InvalidArgumentError(f"id {integer} is not a 64-bit integer")
    return integer % 2**64


def convert_ids(ids: Ids, max_request_bytes: int = MAX_REQUEST_BYTES) -> npt.NDArray[np.uint64]:
    """Returns little-endian uint64; a negative id becomes its two's complement."""
    if isinstance(ids, np.ndarray) and ids.dtype.kind in "iu":
        if ids.ndim > 1 and ids.size != len(ids):
            raise TypeError(f"the list of ids has {ids.size // len(ids)} columns; select one")
        if np.ma.is_masked(ids):
            raise TypeError("the list of ids has masked values")
        array = ids.ravel().astype("<u8", copy=False)
    else:
        check_index_holds_no_ids(ids)
        # NumPy would convert a list that mixes negative and large ids to float64.
        values = list_column_values("the list of ids", ids)
        array = np.array([_convert_id(value) for value in values], dtype="<u8")
    # The transport would report RESOURCE_EXHAUSTED, which callers take for overload and retry.
    if array.nbytes >= max_request_bytes:
        raise InvalidArgumentError(
            f"{array.size} ids exceed the {max_request_bytes} bytes of a request"
        )
    return array


def create_request_encoder(
    index: str,
    k: int,
    *,
    timeout: float = _DEFAULT_TIMEOUT_SECONDS,
    model_tag: str = "",
    version: int = 0,
    exclude_ids: Ids | None = None,
    filter: Filter | None = None,
    min_epoch: int = 0,
    priority: Priority = None,
) -> Callable[[Vectors], bytes]:
    """Returns a function from one query of `convert_queries` to its serialized SearchRequest."""
    if not 0 < k < 2**32:
        raise InvalidArgumentError(f"k is {k}; expected a positive 32-bit integer")
    if not 0 < timeout <= _MAX_TIMEOUT_SECONDS:
        raise InvalidArgumentError(
            f"timeout is {timeout}; expected seconds above 0 and up to {_MAX_TIMEOUT_SECONDS:g}"
        )
    if priority not in _PRIORITIES:
        raise InvalidArgumentError(f"priority is {priority!r}; expected interactive or batch")
    request = RawSearchRequest(
        index=index,
        k=k,
        timeout_us=max(1, int(timeout * 1e6)),
        model_tag=model_tag,
        version=version,
        exclude_ids=b"" if exclude_ids is None else convert_ids(exclude_ids).tobytes(),
        min_epoch=min_epoch,
        filter=None if filter is None else convert_filter(filter),
        priority=_PRIORITIES[priority],
    )
    if filter and (byte_count := request.filter.ByteSize()) > MAX_FILTER_BYTES:
        raise InvalidArgumentError(
            f"filter has {byte_count} bytes; the limit is {MAX_FILTER_BYTES}"
        )

    def encode_request(query: Vectors) -> bytes:
        request.query = query.tobytes()
        message = bytes(request.SerializeToString())
        if len(message) > MAX_REQUEST_BYTES:
            raise InvalidArgumentError(
                f"a query of dimension {query.size} with {len(request.exclude_ids) // 8} "
                f"exclude_ids exceeds the {MAX_REQUEST_BYTES} bytes of a request"
            )
        return message

    return encode_request


def convert_response(response: Any) -> SearchResult:
    return SearchResult(
        ids=np.frombuffer(response.ids, "<u8").copy(),
        distances=np.frombuffer(response.distances, "<f4").copy(),
        version=response.version,
        epoch=response.epoch,
        denylist_revision=response.denylist_revision,
    )
