"""Ctrl-C ends a call while S3 is silent, and leaves nothing behind on one that answers."""

import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from trained import IDS, train

import embank
from harness import NO_CACHE, embank_command
from harness.faulty_s3 import FaultyS3
from harness.process import PATIENCE_S

SAVED, SERVED = "s3://models/saved", "s3://models/served"
# A request to a silent S3 fails by itself after 30 s.
SOON_S = 20


@pytest.fixture
def s3(monkeypatch: pytest.MonkeyPatch) -> Iterator[FaultyS3]:
    with FaultyS3() as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


@pytest.fixture
def address(s3: FaultyS3) -> Iterator[str]:
    with embank.local(shards=2, cache=NO_CACHE) as client:
        train(client, 1, IDS[:100])
        client.checkpoint(SAVED)
        client.export("ads", SERVED)
        yield client.address


def python(address: str, call: str) -> list[str]:
    source = f"""
import embank, embank.serving, signal
signal.signal(signal.SIGINT, signal.default_int_handler)
client = embank.connect({address!r})
try:
    {call}
except KeyboardInterrupt:
    raise SystemExit(9)
"""
    return [sys.executable, "-c", source]


@contextmanager
def interrupted(
    s3: FaultyS3, command: list[str], at: tuple[str, str], *, stays_silent: bool = True
) -> Iterator["subprocess.Popen[bytes]"]:
    """Sends one Ctrl-C once S3 has left a request unanswered that has this method, and this in its key."""
    is_stuck, is_over = threading.Event(), threading.Event()

    def fault(method: str, key: str, stage: str) -> int | None:
        if (method == at[0] and at[1] in key) or (stays_silent and is_stuck.is_set()):
            is_stuck.set()
            is_over.wait()
            return 500
        return None

    s3.fault = fault
    with subprocess.Popen(command) as caller:
        try:
            assert is_stuck.wait(PATIENCE_S)
            caller.send_signal(signal.SIGINT)
            yield caller
        finally:
            caller.kill()
            is_over.set()


@pytest.mark.parametrize(
    ("call", "at"),
    [
        (f"client.checkpoint({SAVED!r})", ("PUT", "/lock-")),
        (f"client.checkpoint({SAVED!r})", ("GET", ".json")),
        (f"client.checkpoint({SAVED!r})", ("PUT", ".rows")),
        (f"client.checkpoint({SAVED!r})", ("PUT", ".json")),
        (f"client.restore({SAVED!r}, overwrite=True)", ("GET", ".rows")),
        (f"client.export('ads', {SERVED!r}, since={SERVED!r})", ("GET", ".json")),
        (f"client.import_table('copy', {SERVED!r})", ("GET", ".safetensors")),
        (f"embank.prune_checkpoints({SAVED!r}, keep=1)", ("GET", ".json")),
        (f"embank.serving.Reader({SERVED!r})", ("GET", "-00001-")),
    ],
)
def test_ctrl_c_ends_a_call_to_a_silent_s3(
    s3: FaultyS3, address: str, call: str, at: tuple[str, str]
) -> None:
    with interrupted(s3, python(address, call), at) as caller:
        assert caller.wait(SOON_S) == 9


def test_one_ctrl_c_ends_a_follower_whose_s3_is_silent(s3: FaultyS3, address: str) -> None:
    command = [*embank_command(), "export", address, "ads", "s3://models/new", "--follow"]
    with interrupted(s3, command, ("PUT", ".safetensors")) as caller:
        assert caller.wait(SOON_S) == 0


def test_ctrl_c_leaves_no_lock_or_file_if_only_one_upload_is_stuck(s3: FaultyS3, address: str) -> None:
    before, command = set(s3.objects), python(address, f"client.checkpoint({SAVED!r})")
    with interrupted(s3, command, ("PUT", "shard-00001"), stays_silent=False) as caller:
        assert caller.wait(SOON_S) == 9
        assert set(s3.objects) == before
