"""Clients of shore's API."""

import http.client
import socket
import ssl
import threading
from collections.abc import Callable
from contextlib import suppress

from harness.commands import must, run
from harness.setting import TOP

PORT = 7476
API = f'[api]\nlisten = "127.0.0.1:{PORT}"\n'


def new_token(name: str, role: str = "release") -> str:
    return must("token", "create", name, "--role", role, "--json").json["token"]


def confirm_tokens() -> None:
    """Has a restored shore accept its tokens again. A program that suspends none lacks the command."""
    run("token", "confirm")


def client(token: str, port: int = PORT) -> dict[str, str]:
    """The environment of a command that goes through the API."""
    return {"DRIFTNET_SHORE": f"https://127.0.0.1:{port}", "DRIFTNET_TOKEN": token}


def trust() -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=TOP / "shore/data/api-ca.pem")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context


def call(token: str, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    """Returns the status and the body of shore's answer."""
    link = http.client.HTTPSConnection("127.0.0.1", PORT, context=trust(), timeout=200)
    try:
        link.request(method, path, body, {"Authorization": f"Bearer {token}"})
        answer = link.getresponse()
        return answer.status, answer.read()
    finally:
        link.close()


def relay(before_upload: Callable[[bytes], object], host: str = "127.0.0.1") -> int:
    """Returns the port of a relay to the API, which calls the hook before each piece that goes to shore."""
    listener = socket.create_server(("127.0.0.1", 0))

    def serve() -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection((host, PORT))
            threading.Thread(target=_carry, args=(near, far, before_upload), daemon=True).start()
            threading.Thread(target=_carry, args=(far, near, lambda _: None), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return listener.getsockname()[1]


def _carry(source: socket.socket, sink: socket.socket, hook: Callable[[bytes], object]) -> None:
    with suppress(OSError):
        while piece := source.recv(4096):
            hook(piece)
            sink.sendall(piece)
    for side in source, sink:
        with suppress(OSError):
            side.shutdown(socket.SHUT_RDWR)
