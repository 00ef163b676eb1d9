"""A worker that writes its own frames, as `crates/wire/src/protobuf` describes them.

A struct is a tuple, a `Vec` is a list, and an `Option` is `None` or `[value]`.
"""

import itertools
import socket
import struct
from typing import Any, NamedTuple

from harness.process import PATIENCE_S


class Variant(NamedTuple):
    number: int
    value: object


def _crc_of_byte(state: int) -> int:
    for _ in range(8):
        state = state >> 1 ^ (0x82F63B78 if state & 1 else 0)
    return state


_CRC_TABLE = [_crc_of_byte(byte) for byte in range(256)]


def crc32c(data: bytes) -> int:
    state = 0xFFFFFFFF
    for byte in data:
        state = _CRC_TABLE[(state ^ byte) & 0xFF] ^ state >> 8
    return state ^ 0xFFFFFFFF


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + _varint(number >> 7)


def varints(*numbers: int) -> bytes:
    return b"".join(map(_varint, numbers))


def columns(*contents: bytes) -> bytes:
    """Those of a block of rows, each after its length."""
    return b"".join(_varint(len(it)) + it for it in contents)


def _encode(field: int, value: Any) -> bytes:
    def tagged(kind: int, data: bytes = b"") -> bytes:
        return _varint(field << 3 | kind) + data

    match value:
        case None:
            return b""
        case Variant(number, inner):
            return tagged(3, _encode(number + 1, inner)) + tagged(4)
        case tuple():
            return tagged(3, b"".join(itertools.starmap(_encode, enumerate(value, 1)))) + tagged(4)
        case list():
            return b"".join(_encode(field, it) for it in value)
        case float():
            return tagged(5, struct.pack("<f", value))
        case bytes():
            return tagged(2, _varint(len(value)) + value)
    return tagged(0, _varint(int(value)))


def _decode(data: bytes) -> dict[int, Any]:
    """The last value of each field, by its number."""
    rest, groups = iter(data), [{}]

    def varint(byte: int) -> int:
        return byte if byte < 0x80 else byte & 0x7F | varint(next(rest)) << 7

    for byte in rest:
        field, kind = divmod(varint(byte), 8)
        if kind == 0:
            groups[-1][field] = varint(next(rest))
        elif kind == 3:
            groups[-1][field] = group = {}
            groups.append(group)
        elif kind == 4:
            groups.pop()
        else:
            length = varint(next(rest)) if kind == 2 else {1: 8, 5: 4}[kind]
            groups[-1][field] = bytes(itertools.islice(rest, length))
    return groups[0]


class RawWorker:
    """Has been let in by a server that asks for no token."""

    def __init__(self, address: str, timeout: float = PATIENCE_S, role: int = 0) -> None:
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout)
        self._file = self.socket.makefile("rb")
        self.receive()
        self.send((role, b""))
        if refusal := self.receive().get(1):
            raise ConnectionRefusedError(refusal)

    def __enter__(self) -> "RawWorker":
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()
        self.socket.close()

    def header(self, length: int, checksum: int = 0) -> bytes:
        return self._magic + struct.pack("<II", length, checksum)

    def send(self, message: object) -> None:
        body = _encode(1, message)
        self.socket.sendall(self.header(len(body), crc32c(body)) + body)

    def receive(self) -> dict[int, Any]:
        if len(header := self._file.read(12)) < 12:
            raise ConnectionResetError("the server hung up")
        self._magic, length, _ = struct.unpack("<4sII", header)
        return _decode(self._file.read(length))
