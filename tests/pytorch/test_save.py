"""A save that returns can be resumed, whole and under the settings that the script names."""

import errno
import fcntl
import os
import pickle
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest
import torch
from ranks import on_ranks
from torch import nn
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel

import embank
import embank.torch
from embank.torch import Optimizer, RowsMismatch, convert, resume, save

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

SAVED = {
    "optimizer": embank.Adagrad(0.1),
    "init": embank.Normal(0, 0.1, seed=3),
    "staleness": embank.Staleness(slack=0.5),
    "retention": embank.Retention(ttl=30 * 86400),
}


def state_of(client, **settings):
    return {"model": embank.torch.Embedding(client.table("ads", 4, **settings))}


class Meanwhile:
    """Does something in the middle of a save, once the tables are written."""

    def __init__(self, action):
        self.action, self.calls = action, 0

    def state_dict(self):
        self.calls += 1
        if self.calls % 2 == 0:  # A save's first call only looks for tables.
            self.action()
        return {}


def test_a_second_save_waits_for_the_first(client, tmp_path, monkeypatch):
    second, has_got_far, flock = [], threading.Event(), fcntl.flock

    def flock_and_tell(*arguments):
        try:
            flock(*arguments)
        except BlockingIOError:
            has_got_far.set()
            raise

    def start_the_second():
        second.append(pool.submit(save, tmp_path, state_of(other) | {"step": 2}))
        second[0].add_done_callback(lambda _: has_got_far.set())
        assert has_got_far.wait(60)

    monkeypatch.setattr(fcntl, "flock", flock_and_tell)
    with embank.connect(client.address) as other, ThreadPoolExecutor(1) as pool:
        save(tmp_path, state_of(client) | {"step": 1, "slow": Meanwhile(start_the_second)})
        second[0].result()
    assert resume(tmp_path, state_of(client), tables="roll back") == {"step": 2}


def test_a_save_that_is_overtaken_where_there_are_no_locks_fails_and_leaves_the_other(
    client, tmp_path, monkeypatch
):
    def unsupported(*_arguments):
        raise OSError(errno.ENOSYS, "no locks here")

    monkeypatch.setattr(fcntl, "flock", unsupported)
    state = state_of(client)
    slow = Meanwhile(partial(save, tmp_path, state | {"step": 2}))
    with pytest.raises((embank.CheckpointNotFound, embank.Conflict)):
        save(tmp_path, state | {"step": 1, "slow": slow}, keep=2)
    assert resume(tmp_path, state, tables="roll back") == {"step": 2}
    slow = Meanwhile(partial(save, tmp_path, state | {"step": 4}))
    save(tmp_path, state | {"step": 3, "slow": slow})  # With keep=1 the other would have replaced it anyway.
    assert resume(tmp_path, state, tables="roll back") == {"step": 4}
    assert len(list(tmp_path.glob("*.pt"))) == 1


NO_SYNC_OF_FOLDERS = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    struct stat about;
    if (fstat(file, &about) == 0 && S_ISDIR(about.st_mode)) {
        errno = EINVAL;
        return -1;
    }
    return syscall(SYS_fsync, file);
}
"""


def test_a_file_system_that_cannot_sync_folders_takes_saves(client, tmp_path):
    compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library := tmp_path / "no_sync.so"]
    subprocess.run(compiler, input=NO_SYNC_OF_FOLDERS, text=True, check=True)
    code = f"""
import embank.torch
with embank.connect({client.address!r}) as client:
    for step in 1, 2:
        model = embank.torch.Embedding(client.table("ads", 4))
        embank.torch.save({str(tmp_path / "run")!r}, {{"model": model, "step": step}})
"""
    subprocess.run([sys.executable, "-c", code], env=os.environ | {"LD_PRELOAD": str(library)}, check=True)
    assert len(embank.saves(tmp_path / "run")) == 1
    assert resume(tmp_path / "run", state_of(client), tables="roll back") == {"step": 2}


def test_a_save_does_not_prune_its_own_checkpoint_for_a_later_one(client, tmp_path):
    state = state_of(client)
    save(tmp_path, state | {"slow": Meanwhile(partial(client.checkpoint, tmp_path / "tables"))})
    assert resume(tmp_path, state, tables="roll back") == {}


def test_a_save_whose_rows_are_damaged_leaves_the_one_before_in_force(client, tmp_path):
    def damage_the_new_files():
        for path in set(tmp_path.glob("tables/rows/*")) - earlier:
            path.write_bytes(b"?" + path.read_bytes()[1:])

    state = state_of(client)
    save(tmp_path, state | {"step": 1})
    earlier = set(tmp_path.glob("tables/rows/*"))
    with pytest.raises(embank.FileDamaged):
        save(tmp_path, state | {"step": 2, "disk": Meanwhile(damage_the_new_files)})
    assert resume(tmp_path, state, tables="roll back") == {"step": 1}
    save(tmp_path, state | {"step": 3})
    assert resume(tmp_path, state, tables="roll back") == {"step": 3}


class Versioned(nn.Linear):
    _version = 2

    def _load_from_state_dict(self, state, prefix, metadata, *rest):
        self.loaded_version = metadata.get("version")
        super()._load_from_state_dict(state, prefix, metadata, *rest)


def test_a_save_keeps_the_versions_of_modules(client, tmp_path):
    model = nn.Sequential(state_of(client)["model"], Versioned(4, 1))
    save(tmp_path, {"model": model})
    resume(tmp_path, {"model": model}, tables="roll back")
    assert model[1].loaded_version == 2


@pytest.mark.parametrize("wants_checksums", [True, False])
def test_a_damaged_dense_file_is_refused_before_anything_is_loaded(client, tmp_path, wants_checksums):
    state = state_of(client) | {"top": nn.Linear(100, 100)}
    torch.serialization.set_crc32_options(wants_checksums)
    try:
        save(tmp_path, state)
        assert torch.serialization.get_crc32_options() == wants_checksums
    finally:
        torch.serialization.set_crc32_options(True)
    file, weight, history = (
        tmp_path / "save-000001.pt",
        state["top"].weight.clone(),
        client.status()["history"],
    )
    sound = file.read_bytes()
    middle = sound.index(weight.detach().numpy().tobytes()) + 20_000
    # One bit makes a tensor's entry a folder's, for which PyTorch reads nothing and returns stray memory.
    flags = sound.rindex(b"PK\1\2", 0, sound.rindex(b"/data/0")) + 38
    as_folder = sound[:flags] + b"\x10" + sound[flags + 1 :]
    for damaged in sound[:middle] + bytes(8) + sound[middle + 8 :], sound[:middle], b"", as_folder:
        file.write_bytes(damaged)
        with pytest.raises(embank.FileDamaged, match=r"save-000001\.pt"):
            resume(tmp_path, state, tables="roll back")
    assert torch.equal(state["top"].weight, weight) and client.status()["history"] == history


def test_a_dense_file_that_was_written_without_checksums_still_loads(client, tmp_path):
    save(tmp_path, state_of(client) | {"step": 3})
    torch.serialization.set_crc32_options(False)
    try:
        torch.save(torch.load(tmp_path / "save-000001.pt"), tmp_path / "save-000001.pt")
    finally:
        torch.serialization.set_crc32_options(True)
    assert resume(tmp_path, state_of(client), tables="roll back") == {"step": 3}


@pytest.fixture
def folder(tmp_path):
    """The save of another cluster."""
    with embank.local() as earlier:
        save(tmp_path, state_of(earlier, **SAVED))
    return tmp_path


@pytest.mark.parametrize(
    "named",
    [
        {"staleness": embank.Staleness(slack=0), "init": embank.Normal(0, 0.1)},
        {"retention": embank.Retention(), "optimizer": embank.Adagrad(0.05)},
    ],
    ids=["staleness", "retention and rate"],
)
def test_a_roll_back_keeps_the_settings_that_the_script_names_and_brings_back_the_others(
    client, folder, named
):
    with suppress(KeyError):  # By another handle than the model's, as after `convert`.
        client.table("ads", 4, retention=named["retention"], optimizer=named["optimizer"])
    state = state_of(client, **{key: it for key, it in named.items() if key != "retention"})
    for _ in range(2):
        resume(folder, state, tables="roll back")
        table, [info] = state["model"].table, client.tables()
        found = {"optimizer": table.optimizer, "staleness": info.staleness, "retention": info.retention}
        assert found | {"init": info.init} == SAVED | named | {"init": SAVED["init"]}
        assert table.info == info


def test_a_table_that_is_sent_to_a_worker_remembers_what_was_named(client, folder):
    table = pickle.loads(pickle.dumps(client.table("ads", 4, staleness=embank.Staleness(slack=0))))
    with table.client:
        resume(folder, {"model": embank.torch.Embedding(table)}, tables="roll back")
    assert client.tables()[0].slack == 0


@pytest.mark.parametrize(
    "named",
    [
        {"optimizer": embank.Adam()},
        {"optimizer": embank.Adagrad(0.1, initial_accumulator=0.1)},
        {"init": embank.Zeros()},
    ],
    ids=["rule", "accumulator", "init"],
)
def test_a_roll_back_refuses_another_optimizer_or_initialiser_and_leaves_the_cluster(client, folder, named):
    state = state_of(client, **named)
    before = client.status()["tables"]
    with pytest.raises(RowsMismatch, match=r"was opened with .* but saved with"):
        resume(folder, state, tables="roll back")
    assert client.status()["tables"] == before


def test_a_roll_back_inside_a_declared_job_is_refused_and_works_before_it(client, folder):
    state = state_of(client)
    before = client.status()["tables"]
    with client.job("first", state["model"].tables), pytest.raises(ValueError, match="Roll back first"):
        resume(folder, state, tables="roll back")
    assert client.status()["tables"] == before
    resume(folder, state, tables="roll back")
    with client.job("second", state["model"].tables):
        resume(folder, state, tables="keep going")


def test_a_save_drains_a_declared_job(client, tmp_path):
    first_has_saved = threading.Event()

    def host(number):
        with embank.connect(client.address) as own:
            state = state_of(own)
            with own.job("run", state["model"].tables, host=number, hosts=2) as job:
                optimizer = Optimizer(state["model"])
                for _ in range(6):
                    optimizer.zero_grad()
                    state["model"](torch.arange(10)).sum().backward()
                    optimizer.step()
                first_has_saved.wait(0.5 * number)  # Time in which the first must not get ahead.
                save(tmp_path / str(number), state)
                first_has_saved.set()
                job.drain()

    state = state_of(client, optimizer=embank.Adagrad(0.1), staleness=embank.Staleness(adaptive=False))
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(host, range(2)))
    expected = client.table_stats("ads")
    for number in range(2):
        resume(tmp_path / str(number), state, tables="roll back")
        assert client.table_stats("ads") == expected


def test_it_raises_if_that_drain_fails_and_the_peer_holds_gradients(client, tmp_path):
    state_of(client, staleness=embank.Staleness(adaptive=False))
    with embank.connect(client.address) as own, embank.connect(client.address, timeout=5) as other:
        state, table = state_of(own), other.table("ads")
        job = own.job("run", state["model"].tables, host=0, hosts=2)
        peer = other.job("run", [table], host=1, hosts=2)
        for step in range(3):
            table.lookup([1])
            peer.step([(table, [1], [[1.0] * 4])])
            if step < 2:
                job.step()
        with pytest.raises(embank.Unavailable, match="waits for host 0"):  # So the drain comes second.
            peer.step()
        for _ in range(2):
            with pytest.raises(embank.JobEnded):
                save(tmp_path, state)
        assert not embank.saves(tmp_path)
        for it in peer, job:
            it.close()
        save(tmp_path, state)


def resume_under_zero(folder: Path, table, rank):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 4), nn.Linear(4, 1))
    wrapped = DistributedDataParallel(convert(model, table.client, optimizer=embank.Adagrad(0.1)))

    def new_optimizer():
        dense = ZeroRedundancyOptimizer(list(model.parameters()), torch.optim.Adam, lr=0.1)
        return Optimizer(model, dense=dense)

    def train(optimizer):
        for step in range(3):
            optimizer.zero_grad()
            (wrapped(torch.tensor([step, 4 + rank])) - 1).square().mean().backward()
            optimizer.step()
        return model(torch.arange(8)).detach()

    train(first := new_optimizer())
    first.dense.consolidate_state_dict(0)
    entries = len(first.state_dict()["state"]) if rank == 0 else None
    train(first)  # What was consolidated is now out of date.
    save(folder, {"model": model, "optimizer": first})
    expected = train(first)
    resume(folder, {"model": model, "optimizer": (second := new_optimizer())}, tables="roll back")
    return entries, train(second), expected


def test_the_state_of_a_sharded_optimizer_is_saved_whole(client, tmp_path):
    results = on_ranks(2, partial(resume_under_zero, tmp_path / "run"), client.table("unused", 1), tmp_path)
    assert results[0][0] == 5
    for _, found, expected in results:
        torch.testing.assert_close(found, expected)


def save_while_the_last_ranks_table_goes(folder, table, rank):
    client, transfers = table.client, table.client._transfers
    client._transfers = lambda *args, **named: (client.drop_table("of-1"), transfers(*args, **named))[1]
    with pytest.raises(embank.TableDropped, match="of-1"):
        embank.torch.save_tables(embank.torch.Embedding(client.table(f"of-{rank}", 4)), folder)


def test_a_save_fails_without_the_table_of_any_rank(client, tmp_path):
    save_it = partial(save_while_the_last_ranks_table_goes, tmp_path / "run")
    on_ranks(2, save_it, client.table("unused", 1), tmp_path)


def test_the_hooks_of_both_optimizers_see_their_state_dicts(client):
    model = nn.Sequential(state_of(client)["model"], nn.Linear(4, 1))
    optimizer, seen = Optimizer(model, dense=torch.optim.SGD(model.parameters(), 0.1)), {}
    for key, it in ("inner", optimizer.dense), ("outer", optimizer):
        it.register_state_dict_post_hook(lambda _, state, key=key: state | {key: len(state["param_groups"])})
        it.register_load_state_dict_pre_hook(lambda _, state, key=key: seen.update({key: state[key]}))
    optimizer.load_state_dict(optimizer.state_dict())
    assert seen == {"inner": 1, "outer": 2}


@pytest.mark.parametrize("place", [Path("s3://models/ads"), "gs://models/ads", "file://ads"])
def test_a_url_does_not_pass_for_a_folder(client, tmp_path, monkeypatch, place):
    monkeypatch.chdir(tmp_path)
    state = state_of(client)
    calls = [partial(save, place, state), partial(resume, place, state, tables="roll back")]
    for call in *calls, partial(embank.torch.save_tables, state["model"], Path(place)):
        with pytest.raises(ValueError, match="URL"):
            call()
    assert not list(tmp_path.iterdir())


def counting_model(client):
    model = nn.Sequential(nn.Embedding.from_pretrained(torch.zeros(4, 1), freeze=False))
    return convert(model, client, optimizer=embank.Sgd(1.0), if_exists="replace")


def count(model, optimizer):
    optimizer.zero_grad()
    (-model(torch.arange(4)).sum()).backward()
    optimizer.step()


def test_replacing_a_table_that_has_buffered_updates_loses_none(client):
    with embank.connect(client.address, cache=embank.CacheConfig(flush_interval=600)) as own:
        for steps in 50, 20:
            optimizer = Optimizer(model := counting_model(own))
            for _ in range(steps):
                count(model, optimizer)
    assert client.table("0").read(range(4))[0].tolist() == [[20]] * 4


def test_a_signal_handler_saves_right_after_the_push(client, tmp_path, monkeypatch):
    model, push = counting_model(client), embank._packed.push
    optimizer = Optimizer(model, dense=torch.optim.SGD(model.parameters(), 1.0))
    state = {"model": model, "optimizer": optimizer}
    with monkeypatch.context() as patch:
        patch.setattr("embank._packed.push", lambda *it, **rates: (push(*it, **rates), save(tmp_path, state)))
        for _ in range(2):
            count(model, optimizer)
    count(model, optimizer)
    assert model[0].weight.tolist() == [[3]] * 4
    resume(tmp_path, state, tables="roll back")
    assert model[0].weight.tolist() == [[2]] * 4


@pytest.mark.parametrize("wait", [True, False])
def test_a_value_that_could_not_be_resumed_is_named(client, tmp_path, wait):
    save(tmp_path, (state := state_of(client)) | {"step": 1})
    with pytest.raises(pickle.UnpicklingError, match=r"could not read \['best'\]"):
        save(tmp_path, state | {"step": 2, "best": torch.ones(2).numpy().mean()}, wait=wait)
    assert resume(tmp_path, state, tables="roll back") == {"step": 1}
