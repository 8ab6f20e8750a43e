"""Conversions between NumPy arrays and the search messages."""

import operator
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, SupportsIndex

import numpy as np
import numpy.typing as npt
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from flashvec._connection import MAX_REQUEST_BYTES
from flashvec._errors import InvalidArgumentError
from flashvec.v1 import search_pb2

Ids = Iterable[int] | npt.NDArray[np.integer[Any]]
Vectors = npt.NDArray[np.float32]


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
    integer = operator.index(value)
    if not -(2**63) <= integer < 2**64:
        raise InvalidArgumentError(f"id {integer} is not a 64-bit integer")
    return integer % 2**64


def convert_ids(ids: Ids) -> npt.NDArray[np.uint64]:
    """Returns little-endian uint64; a negative id becomes its two's complement."""
    if isinstance(ids, np.ndarray) and ids.dtype.kind in "iu":
        array = ids.ravel().astype("<u8", copy=False)
    else:
        # NumPy would convert a list that mixes negative and large ids to float64.
        array = np.array([_convert_id(value) for value in ids], dtype="<u8")
    # gRPC would report RESOURCE_EXHAUSTED, which callers take for overload and retry.
    if array.nbytes >= MAX_REQUEST_BYTES:
        raise InvalidArgumentError(
            f"{array.size} ids exceed the {MAX_REQUEST_BYTES} bytes of a request"
        )
    return array


def convert_response(response: Any) -> SearchResult:
    return SearchResult(
        ids=np.frombuffer(response.ids, "<u8").copy(),
        distances=np.frombuffer(response.distances, "<f4").copy(),
        version=response.version,
        epoch=response.epoch,
        denylist_revision=response.denylist_revision,
    )
