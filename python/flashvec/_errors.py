"""One exception type for each status code of the API."""

import grpc

STATUS_CODES = {code.value[0]: code for code in grpc.StatusCode}

# Another controller may answer the call. A gRPC server that is shutting down cancels the calls that
# arrive before its GOAWAY frame, and a proxy that resets a stream causes INTERNAL. Retrying
# RESOURCE_EXHAUSTED would add to the overload.
FAILOVER_CODES = (
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.CANCELLED,
    grpc.StatusCode.INTERNAL,
)


class FlashvecError(Exception):
    """The base of all errors. `code` is the name of the gRPC status code.

    `is_retryable` says whether repeating the call unchanged, after a backoff, can succeed. A write
    or a command must then have the same `request_id`.

    `is_outcome_unknown` says that a write or a command has failed but may take effect. The message
    then names the `request_id` with which to repeat it.
    """

    code = "UNKNOWN"
    is_retryable = False
    is_outcome_unknown = False


class InvalidArgumentError(FlashvecError, ValueError):
    """The message names the field and its value. Repeating the call cannot succeed."""

    code = "INVALID_ARGUMENT"


class NotFoundError(FlashvecError):
    """The index, version or input file does not exist."""

    code = "NOT_FOUND"


class FailedPreconditionError(FlashvecError):
    """The model tag or version is not served, or a publication was refused."""

    code = "FAILED_PRECONDITION"


class ResourceExhaustedError(FlashvecError):
    """The cluster is overloaded and did not admit the query, or its drives are full."""

    code = "RESOURCE_EXHAUSTED"


class DeadlineExceededError(FlashvecError, TimeoutError):
    """There was no complete answer within the timeout."""

    code = "DEADLINE_EXCEEDED"
    is_retryable = True


class UnavailableError(FlashvecError):
    """No node, replica or controller could be reached."""

    code = "UNAVAILABLE"
    is_retryable = True


class UnauthenticatedError(FlashvecError):
    """The token is missing or unknown."""

    code = "UNAUTHENTICATED"


class PermissionDeniedError(FlashvecError):
    """The token does not grant this call."""

    code = "PERMISSION_DENIED"


class DataLossError(FlashvecError):
    """A stored object is missing or corrupt."""

    code = "DATA_LOSS"


class CancelledError(FlashvecError):
    """The build or call was cancelled."""

    code = "CANCELLED"


_ERROR_TYPES = {error_type.code: error_type for error_type in FlashvecError.__subclasses__()}


def make_error(code: grpc.StatusCode, message: str | None) -> FlashvecError:
    error = _ERROR_TYPES.get(code.name, FlashvecError)(message)
    error.code = code.name
    error.is_retryable |= code == grpc.StatusCode.UNKNOWN
    return error
