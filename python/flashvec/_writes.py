"""Converts the arguments of `upsert`, `update` and `delete` to a request."""

import enum
import time
from dataclasses import dataclass
from typing import Any, TypedDict

import numpy as np
import numpy.typing as npt

from flashvec._attributes import Attributes, encode_attributes
from flashvec._errors import InvalidArgumentError
from flashvec._messages import (
    Ids,
    Vectors,
    check_timeout,
    compute_remaining_us,
    read_ids,
    replace_masked_values,
)
from flashvec._raw_messages import derive_raw_message_type
from flashvec.v1 import write_service_pb2

DEFAULT_WRITE_TIMEOUT_SECONDS = 30.0
_MAX_ROW_COUNT = 10_000
_RawWriteRequest = derive_raw_message_type(write_service_pb2.WriteRequest)


class WriteOptions(TypedDict, total=False):
    """The keyword arguments of `upsert`, `update` and `delete`."""

    # A repetition of the call with this id changes nothing more. Random by default.
    request_id: str | None
    # The embedding model of the vectors.
    model_tag: str
    # In seconds from the call, over all attempts; 30 by default.
    timeout: float


class WriteOperation(enum.IntEnum):
    """Has the values of flashvec::WriteOperation."""

    UPSERT = 0
    UPDATE = 1
    DELETE = 2


@dataclass(frozen=True)
class EncodedWrite:
    operation: WriteOperation
    # A serialized WriteRequest without `vectors`, which the C++ client copies from the array.
    request: bytes
    vectors: Vectors


def _convert_ids(ids: Ids) -> npt.NDArray[np.integer[Any]]:
    array = read_ids(ids)
    if len(array) > _MAX_ROW_COUNT:
        raise InvalidArgumentError(
            f"ids has {len(array)} rows; a call takes at most {_MAX_ROW_COUNT}"
        )
    if array.dtype == object:
        raise InvalidArgumentError(
            f"row {array.argmax()}, ids: id {array.max()} needs an unsigned type, "
            f"but row {array.argmin()} has the negative id {array.min()}"
        )
    return array


def _stack_rows(rows: Any) -> npt.NDArray[Any]:
    try:
        return np.asarray(replace_masked_values(rows))
    except ValueError:
        shapes = list(map(np.shape, rows))
        row = next(row for row, shape in enumerate(shapes) if shape != shapes[0])
        raise InvalidArgumentError(
            f"row {row}, vectors: the shape is {shapes[row]}, but that of row 0 is {shapes[0]}"
        ) from None


def _convert_vectors(vectors: npt.ArrayLike | None, row_count: int) -> Vectors:
    array = _stack_rows(vectors)
    if array.dtype == object and array.ndim > 0:
        # A column of lists.
        array = _stack_rows(array.tolist())
    if array.size == 0 and row_count == 0:
        array = np.empty((0, 0))
    if array.ndim != 2 or len(array) != row_count:
        raise InvalidArgumentError(
            f"vectors has shape {array.shape}; expected ({row_count}, dimension)"
        )
    if array.dtype.kind not in "fiu":
        kinds = [np.asarray(vector).dtype.kind for vector in np.asarray(vectors, object).tolist()]
        row = next((row for row, kind in enumerate(kinds) if kind not in "fiu"), 0)
        raise InvalidArgumentError(f"row {row}, vectors: a component is not a real number")
    # The node refuses a component that has overflowed.
    with np.errstate(over="ignore"):
        return np.require(array, "<f4", ("C_CONTIGUOUS", "ALIGNED"))


def encode_write(
    operation: WriteOperation,
    index: str,
    ids: Ids,
    vectors: npt.ArrayLike | None = None,
    attributes: Attributes | None = None,
    /,
    *,
    request_id: str | None = None,
    model_tag: str = "",
    timeout: float = DEFAULT_WRITE_TIMEOUT_SECONDS,
) -> EncodedWrite:
    start_time = time.monotonic()
    check_timeout(timeout)
    if operation != WriteOperation.DELETE and isinstance(ids, set | frozenset):
        raise TypeError("ids is a set, which has no order; expected a list or an array")
    id_array = _convert_ids(ids)
    is_upsert = operation == WriteOperation.UPSERT
    matrix = _convert_vectors(vectors, len(id_array)) if is_upsert else np.empty((0, 0), "<f4")
    request = _RawWriteRequest(
        index=index,
        model_tag=model_tag,
        request_id=request_id,
        ids=id_array.astype("<u8", copy=False).tobytes(),
        has_signed_ids=bool(id_array.min(initial=0) < 0),
        dimension=matrix.shape[1],
    )
    if attributes is not None:
        for attribute in encode_attributes(attributes, len(id_array)):
            request.attributes.add().MergeFromString(attribute)
    request.timeout_us = compute_remaining_us(timeout, start_time)
    return EncodedWrite(operation, request.SerializeToString(), matrix)


def encode_revision_request(index: str, timeout: float) -> EncodedWrite:
    """The C++ client answers a write without rows with the current revision."""
    return encode_write(WriteOperation.DELETE, index, [], timeout=timeout)
