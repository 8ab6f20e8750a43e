"""Builds and version management."""

import os
import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import grpc
from google.protobuf.message import Message

from flashvec._connection import (
    ControllerChannel,
    Credentials,
    PathLike,
    get_security_arguments,
    list_addresses,
    read_config,
)
from flashvec._errors import (
    FAILOVER_CODES,
    STATUS_CODES,
    FlashvecError,
    InvalidArgumentError,
    NotFoundError,
    UnavailableError,
    make_error,
)
from flashvec._messages import Ids, convert_ids
from flashvec.v1 import admin_service_pb2 as admin_pb
from flashvec.v1 import build_service_pb2 as build_pb
from flashvec.v1 import input_pb2, metric_pb2

Response = TypeVar("Response", bound=Message)

_METRICS = {
    None: metric_pb2.METRIC_UNSPECIFIED,
    "l2": metric_pb2.METRIC_L2,
    "ip": metric_pb2.METRIC_INNER_PRODUCT,
    "cosine": metric_pb2.METRIC_COSINE,
}
_FILE_ORDERS = {
    None: input_pb2.FILE_ORDER_UNSPECIFIED,
    "numeric": input_pb2.FILE_ORDER_NUMERIC,
    "listed": input_pb2.FILE_ORDER_LISTED,
}
_REQUEST_TIMEOUT_SECONDS = 15.0
# Publish answers only when the nodes have loaded the version.
_PUBLISH_TIMEOUT_SECONDS = 24 * 3600.0
_RETRY_DELAY_SECONDS = 0.1
# As in src/rpc/grpc/slow_transfer.h.
_MIN_BYTES_PER_SECOND = 32e3
# The limits of one denylist request, and of all requests of StreamDenylistUpdate.
_MAX_REQUEST_ID_COUNT = 2_000_000
_MAX_STREAM_BYTES = 77 << 20
# The errors of attempts that reached no leader, as in src/rpc/grpc/leader_channel.cc.
_UNSENT_PREFIXES = (
    "this controller is not the leader",
    "failed to connect to all addresses",
    "errors resolving",
    "DNS resolution failed",
)


def _make_unknown_outcome_error(cause: FlashvecError, recovery_hint: str) -> FlashvecError:
    prefix = "the outcome is unknown: "
    error_type = UnavailableError if isinstance(cause, UnavailableError) else FlashvecError
    error = error_type(f"{prefix}{str(cause).removeprefix(prefix)}; {recovery_hint}")
    error.is_retryable = error.is_outcome_unknown = True
    return error


def _generate_request_id() -> str:
    """The format of GenerateRequestId in src/util/request_id.h."""
    return f"fv-{int(time.time())}-{uuid.uuid4().hex}"


def _format_retry_hint(request_id: str) -> str:
    return f"repeat the call with request_id={request_id!r}" if request_id else "repeat the call"


def _resolve_location(location: PathLike | None) -> str:
    """Workers do not share this process's working directory."""
    text = os.fspath(location or "")
    if not text or "://" in text:
        return text
    # The parent of a symbolic link is that of its target.
    path = Path()
    for component in Path(text).absolute().parts:
        path = path.resolve().parent if component == ".." else path / component
    return str(path)


def _split_denylist_update(request: admin_pb.UpdateDenylistRequest) -> Iterator[bytes]:
    for field in ("deny_ids", "allow_ids"):
        ids = getattr(request, field)
        for start in range(0, len(ids), _MAX_REQUEST_ID_COUNT):
            chunk = {field: ids[start : start + _MAX_REQUEST_ID_COUNT]}
            yield admin_pb.UpdateDenylistRequest(**chunk).SerializeToString()
    yield admin_pb.UpdateDenylistRequest(
        index=request.index,
        request_id=request.request_id,
        replace_lost_denylist=request.replace_lost_denylist,
    ).SerializeToString()


def _send_request(channel: grpc.Channel, method: str, request: Message, **options: Any) -> Any:
    """Streams a denylist update that does not fit in one request."""
    if (
        isinstance(request, admin_pb.UpdateDenylistRequest)
        and len(request.deny_ids) + len(request.allow_ids) > _MAX_REQUEST_ID_COUNT
    ):
        send = channel.stream_unary("/flashvec.v1.AdminService/StreamDenylistUpdate")
        return send(_split_denylist_update(request), **options)
    return channel.unary_unary(f"/flashvec.v1.{method}")(request.SerializeToString(), **options)


class AdminClient:
    """Calls the leading controller. Results are the messages of `flashvec.v1`. Thread-safe.

    Calls block; under asyncio, run them with `asyncio.to_thread`. A changing call takes effect at
    most once for each `request_id`, which by default is random.
    """

    def __init__(
        self,
        controllers: str | Sequence[str],
        *,
        token: str | None = None,
        tls_ca_file: PathLike | None = None,
        allow_insecure: bool = False,
        failover_timeout: float = 30.0,
    ) -> None:
        """A call tries every controller, and raises UnavailableError if it finds no leader within
        `failover_timeout` seconds.
        """
        credentials = Credentials(token, tls_ca_file, allow_insecure)
        self._metadata = credentials.get_metadata()
        self._channels = [
            ControllerChannel(address, credentials) for address in list_addresses(controllers)
        ]
        self._leader_index = 0
        self._failover_timeout = failover_timeout

    @classmethod
    def from_config(cls, *paths: PathLike) -> Self:
        """Reads `cluster.controllers` and `[security]` from TOML files or FLASHVEC_CONFIG."""
        settings = read_config(paths)
        if not settings.get("cluster.controllers"):
            raise InvalidArgumentError("the configuration must set cluster.controllers")
        security = get_security_arguments(settings, ("admin", "query", "cluster"))
        return cls(settings["cluster.controllers"], **security)

    def start_build(
        self,
        index: str,
        inputs: PathLike | Sequence[PathLike],
        metric: Literal["l2", "ip", "cosine"] | None = None,
        *,
        ids: PathLike | None = None,
        row_index_ids: bool = False,
        file_order: Literal["numeric", "listed"] | None = None,
        allow_incomplete_export: bool = False,
        allow_table_files: bool = False,
        exclude: str | Sequence[str] = (),
        expected_rows: int | None = None,
        as_of_revision: int | None = None,
        attribute_columns: str | Sequence[str] | None = None,
        attribute_types: Mapping[str, str] | None = None,
        selective_attribute: str | None = None,
        queries: PathLike | None = None,
        model_tag: str = "",
        recall_target: float | None = None,
        k_range: tuple[int, int] | None = None,
        max_excluded_ids: int | None = None,
        allow_schema_change: bool = False,
        publish: bool = True,
        request_id: str | None = None,
        **options: Any,
    ) -> build_pb.BuildInfo:
        """Starts a build, which continues without this client.

        `inputs` are files, directories, globs or s3:// URIs that the workers can read. `queries`
        is a sample of the query log. Repeating the call with one `request_id` returns the same
        build, unless it failed. `options` are other fields of StartBuildRequest.

        The inputs contain every write up to `as_of_revision`, and the build adds the later ones.

        `metric`, the recall promise and the columns default to those of the served version. The
        first version of a model tag needs `metric`, and has a `recall_target` of 0.9, a `k_range`
        of (1, 10_000) and `max_excluded_ids` of 100,000. A change that would give callers other
        neighbors or errors needs `allow_schema_change`.
        """
        if metric not in _METRICS:
            raise InvalidArgumentError(f"metric is {metric!r}; expected l2, ip or cosine")
        if file_order not in _FILE_ORDERS:
            raise InvalidArgumentError(f"file_order is {file_order!r}; expected numeric or listed")
        locations = [inputs] if isinstance(inputs, str | os.PathLike) else inputs
        if isinstance(attribute_columns, str):
            attribute_columns = attribute_columns.split(",") if attribute_columns else []
        min_k, max_k = (None, None) if k_range is None else k_range
        request = build_pb.StartBuildRequest(
            index=index,
            request_id=request_id or _generate_request_id(),
            inputs=map(_resolve_location, locations),
            metric=_METRICS[metric],
            ids_file=_resolve_location(ids),
            input_options=input_pb2.InputOptions(
                file_order=_FILE_ORDERS[file_order],
                use_row_index_ids=row_index_ids,
                allow_incomplete_export=allow_incomplete_export,
                allow_table_files=allow_table_files,
                exclude_globs=[exclude] if isinstance(exclude, str) else exclude,
                expected_row_count=expected_rows,
                attribute_columns=attribute_columns,
                no_attribute_columns=attribute_columns is not None and len(attribute_columns) == 0,
                attribute_types=map("=".join, (attribute_types or {}).items()),
                selective_attribute=selective_attribute,
            ),
            as_of_revision=as_of_revision,
            queries_file=_resolve_location(queries),
            model_tag=model_tag,
            recall_target=recall_target,
            min_k=min_k,
            max_k=max_k,
            max_excluded_ids=max_excluded_ids,
            allow_schema_change=allow_schema_change,
            no_publish=not publish,
            **options,
        )
        return self._send_change("BuildService/StartBuild", request, build_pb.BuildInfo)

    def recalibrate(self, index: str, **options: Any) -> build_pb.BuildInfo:
        """Publishes the served lists with a new probe model. `options` are as in `start_build`."""
        return self._build_from_served_version(index, recalibrate=True, **options)

    def rebuild(self, index: str, **options: Any) -> build_pb.BuildInfo:
        """Publishes new lists of the served rows, with all writes so far."""
        return self._build_from_served_version(index, rebuild=True, **options)

    def reshard(self, index: str, **options: Any) -> build_pb.BuildInfo:
        """Is like `recalibrate`, and also designs new shards for the present nodes and queries."""
        return self.recalibrate(index, reshard=True, **options)

    def wait_for_build(
        self,
        index: str,
        version: int = 0,
        on_progress: Callable[[build_pb.BuildInfo], object] | None = None,
    ) -> build_pb.BuildInfo:
        """Returns the finished build or raises its error. Version 0 selects the newest build."""
        return self._follow_build(index, version, "", on_progress)

    def build(
        self,
        index: str,
        inputs: PathLike | Sequence[PathLike],
        metric: Literal["l2", "ip", "cosine"] | None = None,
        **options: Any,
    ) -> build_pb.BuildInfo:
        """Calls `start_build` with these arguments, and then `wait_for_build`."""
        options["request_id"] = options.get("request_id") or _generate_request_id()
        started_build = self.start_build(index, inputs, metric, **options)
        return self._follow_build(index, started_build.version, options["request_id"])

    def list_builds(self, index: str = "") -> list[build_pb.BuildInfo]:
        request = build_pb.ListBuildsRequest(index=index)
        response = self._call("BuildService/ListBuilds", request, build_pb.ListBuildsResponse)
        return list(response.builds)

    def cancel_build(self, index: str, version: int) -> build_pb.BuildInfo:
        request = build_pb.CancelBuildRequest(index=index, version=version)
        return self._send_change("BuildService/CancelBuild", request, build_pb.BuildInfo)

    def get_status(self) -> admin_pb.ClusterStatus:
        request = admin_pb.GetClusterStatusRequest()
        return self._call("AdminService/GetClusterStatus", request, admin_pb.ClusterStatus)

    def get_index(self, index: str) -> admin_pb.IndexInfo:
        """Returns the versions of `index` with their states and measured recall."""
        request = admin_pb.GetIndexRequest(index=index)
        return self._call("AdminService/GetIndex", request, admin_pb.IndexInfo)

    def load_version(self, index: str, version: int, **options: Any) -> admin_pb.IndexInfo:
        """Returns when searches can name `version`. `options` are fields of PublishRequest."""
        request = admin_pb.PublishRequest(
            index=index, version=version, mode=admin_pb.PUBLISH_MODE_LOAD, **options
        )
        return self._change_index("Publish", request, _PUBLISH_TIMEOUT_SECONDS)

    def unload_version(self, index: str, version: int, **options: Any) -> admin_pb.IndexInfo:
        """Unloads a canary or the previous version, or stops the publication of a loading one."""
        request = admin_pb.PublishRequest(
            index=index, version=version, mode=admin_pb.PUBLISH_MODE_UNLOAD, **options
        )
        return self._change_index("Publish", request)

    def publish(
        self,
        index: str,
        version: int,
        *,
        allow_shrink: bool = False,
        allow_space_change: bool = False,
        allow_schema_change: bool = False,
        allow_missing_upserts: bool = False,
        allow_stale_export: bool = False,
        discard_rollback_version: bool = False,
        request_id: str = "",
    ) -> admin_pb.IndexInfo:
        """Returns when the stored `version` is served."""
        request = admin_pb.PublishRequest(
            index=index,
            version=version,
            allow_shrink=allow_shrink,
            allow_space_change=allow_space_change,
            allow_schema_change=allow_schema_change,
            allow_missing_upserts=allow_missing_upserts,
            allow_stale_export=allow_stale_export,
            discard_rollback_version=discard_rollback_version,
            request_id=request_id,
        )
        return self._change_index("Publish", request, _PUBLISH_TIMEOUT_SECONDS)

    def rollback(
        self,
        index: str,
        model_tag: str = "",
        *,
        allow_missing_upserts: bool = False,
        request_id: str = "",
    ) -> admin_pb.IndexInfo:
        """Serves the previous version, and holds automatic publication until `release`.

        A version in another embedding space lacks the rows that were upserted for the served one,
        which needs `allow_missing_upserts`.
        """
        request = admin_pb.RollbackRequest(
            index=index,
            model_tag=model_tag,
            allow_missing_upserts=allow_missing_upserts,
            request_id=request_id,
        )
        return self._change_index("Rollback", request)

    def release(
        self, index: str, model_tag: str | None = None, *, request_id: str = ""
    ) -> admin_pb.IndexInfo:
        """Resumes the automatic publication of `model_tag`, or by default of all tags."""
        request = admin_pb.ReleaseRequest(index=index, model_tag=model_tag, request_id=request_id)
        return self._change_index("Release", request)

    def unpublish(
        self,
        index: str,
        model_tag: str = "",
        *,
        delete_versions: bool = False,
        request_id: str = "",
    ) -> admin_pb.IndexInfo:
        """Stops serving one model tag. Its versions stay stored unless `delete_versions` is set.

        If it is the default tag, requests without a tag are then refused; see `set_default`.
        """
        request = admin_pb.UnpublishRequest(
            index=index, model_tag=model_tag, delete_versions=delete_versions, request_id=request_id
        )
        return self._change_index("Unpublish", request)

    def set_default(
        self, index: str, model_tag: str, *, allow_schema_change: bool = False, request_id: str = ""
    ) -> admin_pb.IndexInfo:
        """Makes requests without a model tag reach the served `model_tag`."""
        request = admin_pb.SetDefaultTagRequest(
            index=index,
            model_tag=model_tag,
            allow_schema_change=allow_schema_change,
            request_id=request_id,
        )
        return self._change_index("SetDefaultTag", request)

    def set_quota(
        self, index: str, quota_bytes: int, *, request_id: str = ""
    ) -> admin_pb.IndexInfo:
        """Sets the drive space of one version with all of its replicas. 0 selects a fair share."""
        if not 0 <= quota_bytes < 2**64:
            raise InvalidArgumentError(f"quota_bytes is {quota_bytes}; expected 0 to 2**64 - 1")
        request = admin_pb.SetDriveQuotaRequest(
            index=index, quota_bytes=quota_bytes, request_id=request_id
        )
        return self._change_index("SetDriveQuota", request)

    def drop_index(self, index: str, *, request_id: str = "") -> admin_pb.IndexInfo:
        """Deletes the index with all of its versions and its denylist."""
        request = admin_pb.DropIndexRequest(index=index, request_id=request_id)
        return self._change_index("DropIndex", request)

    def deny_ids(
        self, index: str, ids: Ids, *, request_id: str = "", replace_lost_denylist: bool = False
    ) -> admin_pb.IndexInfo:
        """Removes `ids` from the answer to every later query.

        With `replace_lost_denylist`, they become the whole denylist if all of its copies are lost.
        """
        request = admin_pb.UpdateDenylistRequest(
            index=index,
            deny_ids=convert_ids(ids, _MAX_STREAM_BYTES).tolist(),
            replace_lost_denylist=replace_lost_denylist,
            request_id=request_id,
        )
        return self._change_index("UpdateDenylist", request)

    def allow_ids(self, index: str, ids: Ids, *, request_id: str = "") -> admin_pb.IndexInfo:
        request = admin_pb.UpdateDenylistRequest(
            index=index,
            allow_ids=convert_ids(ids, _MAX_STREAM_BYTES).tolist(),
            request_id=request_id,
        )
        return self._change_index("UpdateDenylist", request)

    def close(self) -> None:
        for channel in self._channels:
            channel.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _build_from_served_version(
        self,
        index: str,
        *,
        queries: PathLike | None = None,
        request_id: str | None = None,
        **options: Any,
    ) -> build_pb.BuildInfo:
        request = build_pb.StartBuildRequest(
            index=index,
            request_id=request_id or _generate_request_id(),
            queries_file=_resolve_location(queries),
            **options,
        )
        started_build = self._send_change("BuildService/StartBuild", request, build_pb.BuildInfo)
        return self._follow_build(index, started_build.version, request.request_id)

    def _follow_build(
        self,
        index: str,
        version: int,
        request_id: str,
        on_progress: Callable[[build_pb.BuildInfo], object] | None = None,
    ) -> build_pb.BuildInfo:
        request = build_pb.GetBuildRequest(index=index, version=version, wait_seconds=1)
        while True:
            try:
                build = self._call("BuildService/GetBuild", request, build_pb.BuildInfo)
            except (NotFoundError, InvalidArgumentError):
                raise
            except FlashvecError as error:
                raise _make_unknown_outcome_error(error, _format_retry_hint(request_id)) from None
            request.version = build.version
            if on_progress is not None:
                on_progress(build)
            if build.state >= build_pb.BUILD_STATE_PUBLISHED:
                if build.error_code:
                    raise make_error(STATUS_CODES[build.error_code], build.error)
                return build

    def _change_index(
        self, method: str, request: Any, timeout: float = _REQUEST_TIMEOUT_SECONDS
    ) -> admin_pb.IndexInfo:
        request.request_id = request.request_id or _generate_request_id()
        return self._send_change(f"AdminService/{method}", request, admin_pb.IndexInfo, timeout)

    def _send_change(
        self,
        method: str,
        request: Message,
        response_type: type[Response],
        timeout: float = _REQUEST_TIMEOUT_SECONDS,
    ) -> Response:
        try:
            return self._call(method, request, response_type, timeout, is_change=True)
        except FlashvecError as error:
            if error.code not in ("UNKNOWN", "UNAVAILABLE"):
                raise
            retry_hint = _format_retry_hint(getattr(request, "request_id", ""))
            raise _make_unknown_outcome_error(error, retry_hint) from None

    def _call(
        self,
        method: str,
        request: Message,
        response_type: type[Response],
        timeout: float = _REQUEST_TIMEOUT_SECONDS,
        *,
        is_change: bool = False,
    ) -> Response:
        """Followers answer UNAVAILABLE, and every method is safe to repeat.

        With `is_change`, an error that follows an attempt with an unknown outcome has the code
        UNKNOWN, because that attempt may still take effect.
        """
        timeout += request.ByteSize() / _MIN_BYTES_PER_SECOND
        deadline = None
        failure_count = 0
        is_outcome_unknown = False
        while True:
            leader_index = self._leader_index
            channel = self._channels[leader_index]
            try:
                return response_type.FromString(
                    _send_request(
                        channel.channel, method, request, timeout=timeout, metadata=self._metadata
                    )
                )
            except grpc.RpcError as error:
                code, message = error.code(), error.details() or ""
            if code not in FAILOVER_CODES:
                if is_outcome_unknown and code != grpc.StatusCode.UNKNOWN:
                    code = grpc.StatusCode.UNKNOWN
                    message = f"an attempt had no result, and a later one failed ({message})"
                raise make_error(code, message)
            is_outcome_unknown |= is_change and not message.startswith(_UNSENT_PREFIXES)
            deadline = deadline or time.monotonic() + self._failover_timeout
            failure_count += 1
            if failure_count >= len(self._channels) and time.monotonic() >= deadline:
                message = channel.get_connection_error() or message
                raise UnavailableError(f"no leading controller answered ({message})")
            self._leader_index = (leader_index + 1) % len(self._channels)
            time.sleep(_RETRY_DELAY_SECONDS)
