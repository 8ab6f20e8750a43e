"""Configuration files, credentials and channels."""

import ipaddress
import os
import re
import tomllib
import weakref
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import grpc

from flashvec._errors import InvalidArgumentError
from flashvec._tunnel import Tunnel

PathLike = str | os.PathLike[str]

# The servers' limit.
MAX_REQUEST_BYTES = 16 << 20

_CHANNEL_OPTIONS = (
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
    ("grpc.max_receive_message_length", 64 << 20),
    ("grpc.max_send_message_length", MAX_REQUEST_BYTES),
    ("grpc.use_local_subchannel_pool", 1),
    # Ends the calls to a paused or unreachable server, among them Publish, which may take hours.
    ("grpc.keepalive_time_ms", 6000),
    ("grpc.keepalive_timeout_ms", 4000),
    ("grpc.http2.ping_timeout_ms", 4000),
    ("grpc.http2.max_pings_without_data", 0),
)


def read_config(paths: Sequence[PathLike]) -> dict[str, Any]:
    """Returns the values of the TOML files, or of those in FLASHVEC_CONFIG, by "section.key"."""
    paths = paths or [path for path in os.environ.get("FLASHVEC_CONFIG", "").split(":") if path]
    if not paths:
        raise InvalidArgumentError("no configuration: pass a path or set FLASHVEC_CONFIG")
    settings: dict[str, Any] = {}
    for path in map(Path, paths):
        for section_name, section in tomllib.loads(path.read_text(encoding="utf-8")).items():
            if not isinstance(section, dict):
                raise InvalidArgumentError(f"{path}: key {section_name} is outside of any section")
            for name, value in section.items():
                is_path = name.endswith("_file") and value
                settings[f"{section_name}.{name}"] = path.parent / value if is_path else value
    return settings


def get_security_arguments(settings: dict[str, Any], roles: Sequence[str]) -> dict[str, Any]:
    """Returns the keyword arguments of a client, with the token of the first role that has one."""
    tokens = (settings.get(f"security.{role}_token") for role in roles)
    return {
        "token": next(filter(None, tokens), None),
        "tls_ca_file": settings.get("security.tls_ca_file") or None,
        "allow_insecure": settings.get("security.allow_insecure", False),
    }


def list_addresses(addresses: str | Sequence[str]) -> list[str]:
    result = addresses.split(",") if isinstance(addresses, str) else list(addresses)
    if not result:
        raise InvalidArgumentError("the list of addresses is empty")
    return result


def _split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdigit():
        raise InvalidArgumentError(f'address {address!r} is not of the form "host:port"')
    return host.strip("[]"), int(port)


def _is_loopback(address: str) -> bool:
    host, _ = _split_address(address)
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _needs_dns_lookup(address: str) -> bool:
    host, _ = _split_address(address)
    return host != "localhost" and re.fullmatch(r"[\w.-]*[A-Za-z][\w.-]*", host) is not None


@dataclass(frozen=True)
class Credentials:
    token: str | None = field(repr=False)
    tls_ca_file: PathLike | None
    allow_insecure: bool

    def get_metadata(self) -> tuple[tuple[str, str], ...]:
        return (("authorization", f"Bearer {self.token}"),) if self.token else ()

    def open_channel(self, address: str) -> grpc.Channel:
        is_loopback = _is_loopback(address)
        if self.tls_ca_file is not None:
            tls = grpc.ssl_channel_credentials(Path(self.tls_ca_file).read_bytes())
            return grpc.secure_channel(address, tls, _CHANNEL_OPTIONS)
        if not is_loopback and not self.allow_insecure:
            raise InvalidArgumentError(
                f"{address} is not a loopback address; pass tls_ca_file, or allow_insecure=True"
            )
        return grpc.insecure_channel(address, _CHANNEL_OPTIONS)


class ControllerChannel:
    """A channel that accepts certificates and resolves names as the command line does."""

    def __init__(self, address: str, credentials: Credentials) -> None:
        self._tunnel = None
        needs_tunnel = credentials.allow_insecure and _needs_dns_lookup(address)
        if credentials.tls_ca_file is None and not needs_tunnel:
            self.channel = credentials.open_channel(address)
            return
        self._tunnel = Tunnel(*_split_address(address), credentials.tls_ca_file)
        weakref.finalize(self, self._tunnel.close)
        options = (*_CHANNEL_OPTIONS, ("grpc.default_authority", address))
        self.channel = grpc.insecure_channel(self._tunnel.target, options)

    def get_connection_error(self) -> str:
        """Returns the cause of a failed connection if gRPC's errors lack it."""
        return self._tunnel.connection_error if self._tunnel else ""

    def close(self) -> None:
        self.channel.close()
        if self._tunnel:
            self._tunnel.close()
