"""The arguments and the result of `get`."""

import time
from dataclasses import dataclass
from typing import Any, TypedDict

import numpy as np
import numpy.typing as npt

from flashvec._messages import Ids, Vectors, check_timeout, compute_remaining_us, convert_ids
from flashvec._raw_messages import derive_raw_message_type
from flashvec.v1 import row_service_pb2

_DEFAULT_TIMEOUT_SECONDS = 30.0
_RawGetRequest = derive_raw_message_type(row_service_pb2.GetRequest)


class GetOptions(TypedDict, total=False):
    """The keyword arguments of `get`. They are as in SearchOptions, but `timeout` is 30 s."""

    timeout: float
    model_tag: str
    version: int | None
    min_epoch: int
    min_revision: int


@dataclass(frozen=True, eq=False)
class Rows:
    """One row for each requested id, in their order, from one version and revision."""

    # False for an absent, deleted or denied id, whose vector is zero and whose attributes are None.
    found: npt.NDArray[np.bool_]
    # Shape (id_count, dimension): the original vectors, to at least the precision of float16.
    vectors: Vectors
    # Every attribute of the index, as in SearchResult.
    attributes: dict[str, npt.NDArray[Any]]
    version: int
    epoch: int
    denylist_revision: int
    revision: int


@dataclass(frozen=True)
class EncodedGet:
    request: bytes


def encode_get(
    index: str,
    ids: Ids,
    /,
    *,
    timeout: float = _DEFAULT_TIMEOUT_SECONDS,
    model_tag: str = "",
    version: int | None = None,
    min_epoch: int = 0,
    min_revision: int = 0,
) -> EncodedGet:
    start_time = time.monotonic()
    check_timeout(timeout)
    if isinstance(ids, set | frozenset):
        raise TypeError("ids is a set, which has no order; expected a list or an array")
    request = _RawGetRequest(
        index=index,
        ids=convert_ids(ids).tobytes(),
        model_tag=model_tag,
        version=version,
        min_epoch=min_epoch,
        min_revision=min_revision,
    )
    request.timeout_us = compute_remaining_us(timeout, start_time)
    return EncodedGet(request.SerializeToString())
