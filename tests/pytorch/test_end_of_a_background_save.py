"""However a program ends, its background save is finished, or its failure is the program's."""

import subprocess
import sys

import pytest

import embank
from harness import free_port, wait_until
from harness.process import PATIENCE_S

PROGRAM = """
import multiprocessing, os, sys, threading, torch, embank, embank.torch
import torch.distributed as dist
from embank.torch.saves._save_writer import SaveWriter

def begin(client, before=lambda: None):
    write = SaveWriter.run_in_background
    SaveWriter.run_in_background = lambda *given: (before(), write(*given))[1]
    model = torch.nn.ModuleDict({sys.argv[2]: torch.nn.Embedding(10, 2)})
    embank.torch.convert(model, client, if_exists="keep")
    return embank.torch.save(sys.argv[1], {"model": model}, wait=False)

def begin_late(client):
    has_closed = threading.Event()
    stop = client._connection._on_close
    client._connection._on_close = lambda: (stop(), has_closed.set())
    return begin(client, lambda: has_closed.wait(2))

def fail():
    raise embank.Refused("no room for the save")
"""


def start(code, *arguments):
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    return subprocess.Popen([sys.executable, "-c", PROGRAM + code, *map(str, arguments)], text=True, **pipes)


def assert_ends_with(status, program):
    try:
        errors = program.communicate("\n", timeout=4 * PATIENCE_S)[1]
    finally:
        program.kill()
    assert program.returncode == status, errors
    return errors


@pytest.mark.parametrize(
    ("ending", "status"),
    [
        ("client.close()", 1),
        ("with client: sys.exit(0)", 1),
        ("", 120),
        ("try: saving.result()\nexcept embank.Refused: client.close()", 0),
    ],
)
def test_a_failure_is_kept_until_it_has_been_raised(tmp_path, name, ending, status):
    program = start(f"saving = begin(client := embank.local(), fail)\n{ending}", tmp_path, name)
    assert "no room for the save" in assert_ends_with(status, program)


@pytest.mark.parametrize(
    "code",
    [
        "with embank.local() as client: begin_late(client); sys.exit(0)",
        "multiprocessing.get_context('fork').Process(target=lambda: begin_late(embank.local())).start()",
    ],
    ids=["exit", "child"],
)
def test_every_way_of_ending_waits_for_it(tmp_path, name, code):
    assert_ends_with(0, start(code, tmp_path, name))
    assert len(embank.saves(tmp_path)) == 1


def test_a_rank_gets_the_result_after_the_first_has_exited(tmp_path, name):
    with embank.local() as client:
        code = f"""
rank = int(sys.argv[3])
dist.init_process_group("gloo", "tcp://127.0.0.1:{free_port()}", rank=rank, world_size=2)
with embank.connect({client.address!r}) as client:
    saving = begin(client)
    input()
    assert saving.result().id == 1
"""
        first, second = (start(code, tmp_path, name, rank) for rank in range(2))
        try:
            assert_ends_with(0, first)
        finally:
            assert_ends_with(0, second)


@pytest.mark.parametrize("ending", ["with client: sys.exit(0)", "client.close()", "sys.exit(0)"])
def test_the_cache_is_delivered_before_the_save_is_waited_for(tmp_path, name, ending):
    with embank.local() as client:
        table = client.table("held", 1, optimizer=embank.Sgd(1.0), staleness=embank.Staleness(adaptive=False))
        code = f"""
client = embank.connect({client.address!r}, cache=embank.CacheConfig(flush_interval=3600))
begin(client, input)
table = client.table("held")
for _ in range(5):
    table.update([1], table.lookup([1]) * 0 + 1)
{ending}
"""
        program = start(code, tmp_path, name)
        try:
            wait_until(lambda: table.read([1])[1][0] == 5, "the updates have come")
        finally:
            assert_ends_with(0, program)


def test_a_notice_during_the_wait_does_not_hide_the_failure(tmp_path, name):
    code = """
import signal, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
with embank.local() as client:
    waits, wait = threading.Event(), client._background.wait
    client._background.wait = lambda: (waits.set(), wait())
    notice = lambda: (time.sleep(0.2), os.kill(os.getpid(), signal.SIGTERM))
    begin(client, lambda: (waits.wait(), notice(), notice(), time.sleep(1), fail()))
"""
    assert "no room for the save" in assert_ends_with(1, start(code, tmp_path, name))


def test_the_groups_store_is_let_go_with_the_result(tmp_path, name):
    with embank.local() as client:
        code = f"""
import weakref, embank.torch.saves._saving as module
class Store:
    def __getattr__(self, name): return getattr(dist.distributed_c10d._get_default_store(), name)
held = weakref.WeakSet()
module.default_store = lambda: (held.add(store := Store()), store)[1]
dist.init_process_group("gloo", "tcp://127.0.0.1:{free_port()}", rank=int(sys.argv[3]), world_size=2)
with embank.connect({client.address!r}) as client:
    (saving := begin(client)).result()
    assert not held
"""
        first, second = (start(code, tmp_path, name, rank) for rank in range(2))
        try:
            assert_ends_with(0, first)
        finally:
            assert_ends_with(0, second)
