"""Client of flashvec, a sharded vector search engine that keeps its index on flash.

with flashvec.Client.from_config("cluster.toml") as client:
    result = client.search("items", query, k=2000, timeout=0.02)
    result.ids, result.distances, result.version
"""

from flashvec._admin import AdminClient
from flashvec._async_client import AsyncClient
from flashvec._client import Client
from flashvec._errors import (
    CancelledError,
    DataLossError,
    DeadlineExceededError,
    FailedPreconditionError,
    FlashvecError,
    InvalidArgumentError,
    NotFoundError,
    PermissionDeniedError,
    ResourceExhaustedError,
    UnauthenticatedError,
    UnavailableError,
)
from flashvec._messages import SearchCost, SearchOptions, SearchResult
from flashvec._rows import GetOptions, Rows
from flashvec._writes import WriteOptions

__all__ = [
    "AdminClient",
    "AsyncClient",
    "CancelledError",
    "Client",
    "DataLossError",
    "DeadlineExceededError",
    "FailedPreconditionError",
    "FlashvecError",
    "GetOptions",
    "InvalidArgumentError",
    "NotFoundError",
    "PermissionDeniedError",
    "ResourceExhaustedError",
    "Rows",
    "SearchCost",
    "SearchOptions",
    "SearchResult",
    "UnauthenticatedError",
    "UnavailableError",
    "WriteOptions",
]
