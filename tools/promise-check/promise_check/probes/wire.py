"""Raw connections, and as much of docs/reference/batched-protocol.md as the probes need."""

import contextlib
import socket
import struct

UPGRADE = (
    b"GET /v1/batch HTTP/1.1\r\nHost: localhost\r\n"
    b"Connection: upgrade\r\nUpgrade: leaseflow-batch/4\r\n\r\n"
)
RUN, GET = b"\0", b"\1"
# The two bytes that follow a return's number.
COMMITTED, OVERLOADED = b"\0\0", b"\4\3"
UNKNOWN = 5


def connect(address):
    host, port = address.split("//")[-1].split(":")
    return socket.create_connection((host, int(port)), 5)


def send_unanswered(address, data):
    """Gives the connection, though the node may have closed it."""
    connection = connect(address)
    with contextlib.suppress(OSError):
        connection.sendall(data)
    return connection


def upgraded(url, timeout=5):
    connection = connect(url)
    connection.settimeout(timeout)
    connection.sendall(UPGRADE)
    connection.recv(999)
    return connection


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def text(word):
    return varint(len(word.encode())) + word.encode()


def frame(body):
    return struct.pack("<I", len(body)) + body


def read_frame(stream):
    """Gives no bytes at the end."""
    head = stream.read(4)
    return stream.read(struct.unpack("<I", head)[0]) if len(head) == 4 else b""


def run_call(name, arguments, timeout_ms):
    """With no id. Every call has the number 1, since the probes only count their returns."""
    return frame(b"\1" + varint(timeout_ms) + RUN + text(name) + text(arguments) + text(""))


def get_call(key, timeout_ms):
    return frame(b"\1" + varint(timeout_ms) + GET + text(key))


def read_status(stream):
    body = read_frame(stream)
    assert body, "the worker closed the connection"
    return body[1:3]
