"""Name resolution and TLS for a gRPC channel through Python's standard library.

The `grpcio` wheels cannot verify Ed25519 and P-521 certificates, and wait up to 120 s after a
failed DNS lookup. They have no option for either.
"""

import asyncio
import contextlib
import os
import socket
import ssl
import struct
import threading
import uuid

_CONNECT_TIMEOUT_SECONDS = 10.0
_PEER_CREDENTIALS = struct.Struct("iII")


async def _copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 20):
            writer.write(data)
            await writer.drain()


class Tunnel:
    """Forwards this process's connections to the gRPC `target` to a server, on its own thread.

    `connection_error` describes the last connection attempt if that has failed. Without `ca_file`,
    the connections have no TLS.
    """

    def __init__(self, host: str, port: int, ca_file: str | os.PathLike[str] | None) -> None:
        self._host, self._port = host, port
        self._context = None
        if ca_file is not None:
            self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            self._context.load_verify_locations(ca_file)
            self._context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
            self._context.set_alpn_protocols(["h2"])
        self.connection_error = ""

        name = f"flashvec-{uuid.uuid4().hex}"
        self.target = f"unix-abstract:{name}"
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(f"\0{name}")
        listener.listen()
        self._loop = asyncio.new_event_loop()
        self._closed = asyncio.Event()
        threading.Thread(target=self._run_loop, args=(listener,), daemon=True).start()

    def close(self) -> None:
        # The loop is closed already after an earlier call.
        with contextlib.suppress(RuntimeError):
            self._loop.call_soon_threadsafe(self._closed.set)

    def _run_loop(self, listener: socket.socket) -> None:
        with listener, asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._accept_until_closed(listener))

    async def _accept_until_closed(self, listener: socket.socket) -> None:
        with contextlib.closing(await asyncio.start_unix_server(self._forward, sock=listener)):
            await self._closed.wait()

    async def _forward(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(asyncio.CancelledError), contextlib.closing(writer):
            credentials = writer.get_extra_info("socket").getsockopt(
                socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size
            )
            if _PEER_CREDENTIALS.unpack(credentials)[0] != os.getpid():
                return
            try:
                async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
                    server_reader, server_writer = await asyncio.open_connection(
                        self._host, self._port, ssl=self._context, happy_eyeballs_delay=0.25
                    )
            except OSError as error:
                cause = str(error) or "connection timed out"
                self.connection_error = f"{self._host}:{self._port}: {cause}"
                return
            self.connection_error = ""
            try:
                await asyncio.gather(
                    _copy_bytes(reader, server_writer), _copy_bytes(server_reader, writer)
                )
            finally:
                server_writer.transport.abort()
