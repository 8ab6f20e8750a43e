"""The C++ client, through the functions of src/client/c_interface.cc."""

import ctypes
import functools
import os
import select
import weakref
from collections.abc import Callable, Sequence
from ctypes import POINTER, c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint64, c_void_p
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from flashvec._connection import Credentials
from flashvec._errors import STATUS_CODES, FlashvecError, InvalidArgumentError, make_error
from flashvec._messages import SearchCost, SearchResult
from flashvec._returned_attributes import decode_attributes
from flashvec._rows import EncodedGet, Rows
from flashvec._writes import EncodedWrite
from flashvec.v1 import search_pb2

# A serialized SearchRequest, a get or a write.
Request = bytes | EncodedGet | EncodedWrite
# The result of a write is its revision.
Outcome = SearchResult | Rows | int | FlashvecError

_LIBRARY_PATH = Path(__file__).parent / "lib" / "libflashvec_client.so"
_MAX_ERROR_BYTES = 4096


class _Completion(ctypes.Structure):
    _fields_ = (
        ("tag", c_uint64),
        ("code", c_int64),
        ("error_message", c_char_p),
        ("result_count", c_uint64),
        ("ids", c_void_p),
        ("distances", c_void_p),
        ("version", c_uint64),
        ("epoch", c_uint64),
        ("denylist_revision", c_uint64),
        ("revision", c_uint64),
        ("attributes", c_void_p),
        ("attribute_byte_count", c_uint64),
        ("dimension", c_uint64),
        ("found", c_void_p),
        ("vectors", c_void_p),
        ("lists_scanned", c_uint64),
        ("drive_reads", c_uint64),
        ("drive_bytes_read", c_uint64),
        ("node_count", c_uint64),
        ("is_retryable", c_bool),
        ("has_signed_ids", c_bool),
        ("is_below_target", c_bool),
        ("is_write", c_bool),
        ("is_outcome_unknown", c_bool),
    )


# The result type and the parameter types of each function.
_SIGNATURES: dict[str, tuple[Any, list[Any]]] = {
    "FlashvecCreateClient": (
        c_void_p,
        [
            POINTER(c_char_p),
            c_size_t,
            c_char_p,
            c_char_p,
            c_char_p,
            c_bool,
            c_bool,
            c_char_p,
            c_size_t,
        ],
    ),
    "FlashvecCloseClient": (None, [c_void_p]),
    "FlashvecDestroyClient": (None, [c_void_p]),
    "FlashvecIsConnecting": (c_bool, [c_void_p]),
    "FlashvecCreateQueue": (c_void_p, [c_int]),
    "FlashvecDestroyQueue": (None, [c_void_p]),
    "FlashvecStartSearch": (c_bool, [c_void_p, c_char_p, c_size_t, c_void_p, c_uint64]),
    "FlashvecStartGet": (c_bool, [c_void_p, c_char_p, c_size_t, c_void_p, c_uint64]),
    "FlashvecStartWrite": (
        c_bool,
        [c_void_p, c_int, c_char_p, c_size_t, c_void_p, c_size_t, c_void_p, c_uint64],
    ),
    "FlashvecPeekCompletion": (c_bool, [c_void_p, POINTER(_Completion)]),
    "FlashvecPopCompletion": (None, [c_void_p]),
}


@functools.cache
def _load_library() -> ctypes.PyDLL:
    # PyDLL keeps the GIL: no function waits for the network, and regaining it can take 5 ms.
    library = ctypes.PyDLL(str(_LIBRARY_PATH))
    for name, signature in _SIGNATURES.items():
        function = getattr(library, name)
        function.restype, function.argtypes = signature
    return library


def _copy_array(address: int | None, count: int, dtype: npt.DTypeLike) -> npt.NDArray[Any]:
    return np.frombuffer(
        ctypes.string_at(address or 0, count * np.dtype(dtype).itemsize), dtype
    ).copy()


def _decode_attributes(completion: _Completion) -> dict[str, npt.NDArray[Any]]:
    if completion.attribute_byte_count == 0:
        return {}
    message = ctypes.string_at(completion.attributes, completion.attribute_byte_count)
    return decode_attributes(search_pb2.SearchResponse.FromString(message).attributes)


def _convert_completion(completion: _Completion) -> Outcome:
    if completion.code != 0:
        message = completion.error_message.decode(errors="replace")
        error = make_error(STATUS_CODES[completion.code], message)
        error.is_retryable = completion.is_retryable
        error.is_outcome_unknown = completion.is_outcome_unknown
        return error
    if completion.is_write:
        return int(completion.revision)
    if completion.dimension > 0:
        shape = completion.result_count, completion.dimension
        return Rows(
            found=_copy_array(completion.found, shape[0], bool),
            vectors=_copy_array(completion.vectors, shape[0] * shape[1], np.float32).reshape(shape),
            attributes=_decode_attributes(completion),
            version=completion.version,
            epoch=completion.epoch,
            denylist_revision=completion.denylist_revision,
            revision=completion.revision,
        )
    id_type = np.int64 if completion.has_signed_ids else np.uint64
    return SearchResult(
        ids=_copy_array(completion.ids, completion.result_count, id_type),
        distances=_copy_array(completion.distances, completion.result_count, np.float32),
        version=completion.version,
        epoch=completion.epoch,
        denylist_revision=completion.denylist_revision,
        revision=completion.revision,
        is_below_target=completion.is_below_target,
        attributes=_decode_attributes(completion),
        cost=SearchCost(
            lists_scanned=completion.lists_scanned,
            drive_reads=completion.drive_reads,
            drive_bytes_read=completion.drive_bytes_read,
            node_count=completion.node_count,
        ),
    )


class CompletionQueue:
    """Receives the outcomes of requests, and may be closed before them. Not thread-safe."""

    def __init__(self) -> None:
        self._library = _load_library()
        # Readable while there are outcomes. The library closes it after the last request.
        self.descriptor = os.eventfd(0)
        self.handle = self._library.FlashvecCreateQueue(self.descriptor)
        self._finalizer = weakref.finalize(self, self._library.FlashvecDestroyQueue, self.handle)
        # A daemon thread may still be reading the queue when the interpreter exits.
        self._finalizer.atexit = False  # type: ignore[misc]

    def close(self) -> None:
        self._finalizer()

    def wait_for_outcome(self) -> None:
        poller = select.poll()
        poller.register(self.descriptor, select.POLLIN)
        poller.poll()

    def deliver_outcomes(self, on_outcome: Callable[[int, Outcome], None]) -> None:
        """Calls `on_outcome` with each tag and outcome in the queue, without waiting.

        After an exception such as KeyboardInterrupt, the next call may repeat the last outcome.
        """
        completion = _Completion()
        while self._library.FlashvecPeekCompletion(self.handle, completion):
            on_outcome(completion.tag, _convert_completion(completion))
            self._library.FlashvecPopCompletion(self.handle)


def _destroy_client(handle: int, process_id: int) -> None:
    if os.getpid() == process_id:
        _load_library().FlashvecDestroyClient(handle)


class NativeClient:
    """Owns a flashvec::Client. Thread-safe, and callable from a signal handler."""

    def __init__(
        self,
        addresses: Sequence[str],
        credentials: Credentials,
        write_token: str | None,
        discover_nodes: bool,
    ) -> None:
        self._library = _load_library()
        self._process_id = os.getpid()
        error = ctypes.create_string_buffer(_MAX_ERROR_BYTES)
        self._handle: int | None = self._library.FlashvecCreateClient(
            (c_char_p * len(addresses))(*(address.encode() for address in addresses)),
            len(addresses),
            (credentials.token or "").encode(),
            (write_token or "").encode(),
            os.fsencode(credentials.tls_ca_file or ""),
            credentials.allow_insecure,
            discover_nodes,
            error,
            len(error),
        )
        if self._handle is None:
            raise InvalidArgumentError(error.value.decode(errors="replace"))
        finalizer = weakref.finalize(self, _destroy_client, self._handle, self._process_id)
        # A daemon thread may still use the handle when the interpreter exits.
        finalizer.atexit = False  # type: ignore[misc]

    def is_connecting(self) -> bool:
        return bool(self._library.FlashvecIsConnecting(self._handle))

    def start_request(self, request: Request, queue: CompletionQueue, tag: int) -> None:
        """`queue` receives one outcome with `tag`, at the latest when the request times out."""
        if os.getpid() != self._process_id:
            raise RuntimeError("the client was created before a fork; create one in this process")
        if isinstance(request, bytes):
            is_started = self._library.FlashvecStartSearch(
                self._handle, request, len(request), queue.handle, tag
            )
        elif isinstance(request, EncodedGet):
            is_started = self._library.FlashvecStartGet(
                self._handle, request.request, len(request.request), queue.handle, tag
            )
        else:
            is_started = self._library.FlashvecStartWrite(
                self._handle,
                request.operation,
                request.request,
                len(request.request),
                request.vectors.ctypes.data,
                request.vectors.size,
                queue.handle,
                tag,
            )
        if not is_started:
            raise ValueError("the client is closed")

    def close(self) -> None:
        """Does nothing in a forked process, which lacks the threads that it would wait for."""
        if os.getpid() == self._process_id:
            self._library.FlashvecCloseClient(self._handle)
