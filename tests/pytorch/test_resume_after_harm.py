"""A resume is not stopped by harm to what it does not need."""

import os
from pathlib import Path

import pytest
import torch

import embank
import embank.torch


def test_resume_needs_only_its_own_manifest(client: embank.Client, tmp_path: Path) -> None:
    state, url = {"model": embank.torch.Embedding(client.table("ads", dim=4))}, tmp_path / "tables"
    for step in range(2):
        embank.torch.save(tmp_path / "run", state | {"step": step}, tables_url=str(url))
    os.truncate(url / "checkpoint-000001.json", 100)
    embank.verify_checkpoint(url, 2)
    assert embank.torch.resume(tmp_path / "run", state, tables="roll back") == {"step": 1}


def test_a_roll_back_is_remembered_through_a_power_cut(
    client: embank.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    model = embank.torch.Embedding(client.table("ads", dim=4))
    state, optimizer = {"model": model}, embank.torch.Optimizer(model)

    def step() -> None:
        model(torch.arange(10)).sum().backward()
        optimizer.step()
        client.flush()

    step()
    embank.torch.save(tmp_path, state | {"step": 1})
    on_disk, fsync = {file.stat().st_ino for file in tmp_path.rglob("*")}, os.fsync

    def note_and_sync(descriptor) -> None:
        fsync(descriptor)
        on_disk.add(os.fstat(descriptor if isinstance(descriptor, int) else descriptor.fileno()).st_ino)

    monkeypatch.setattr(os, "fsync", note_and_sync)
    embank.torch.resume(tmp_path, state, tables="roll back")
    step()
    for file in list(tmp_path.rglob("*")):  # The power cut.
        if file.is_file() and file.stat().st_ino not in on_disk:
            file.unlink()
    assert embank.torch.resume(tmp_path, state, tables="keep going") == {"step": 1}


def test_a_restore_takes_each_table_from_the_latest_checkpoint_that_has_it(
    client: embank.Client, tmp_path: Path
) -> None:
    names = "ads", "backed-up", "other"

    def set_all(value: float) -> None:
        for name in names:
            client.table(name, dim=1).overwrite([7], [[value]])

    def values(of: embank.Client) -> list[float]:
        return [of.table(it).read([7])[0].item() for it in names]

    client.table("dropped", dim=1)
    client.checkpoint(tmp_path)
    client.drop_table("dropped")
    set_all(1)
    client.checkpoint(tmp_path)
    backed_up = max(tmp_path.glob("rows/*"), key=lambda it: it.stat().st_size)
    for value, name in enumerate(["other", "ads", "other", "ads"], 2):
        set_all(value)
        embank.torch.save_tables(embank.torch.Embedding(client.table(name)), tmp_path)
    with embank.local(shards=3) as new:
        assert new.restore(tmp_path).tables == dict.fromkeys(names, 1)
        assert values(new) == [5, 1, 4]
    set_all(9)
    for choice, expected in [
        ({"checkpoint": 6}, [5, 9, 9]),
        ({"tables": ["other"]}, [5, 9, 4]),
        ({}, [5, 1, 4]),
    ]:
        client.restore(tmp_path, overwrite=True, **choice)
        assert values(client) == expected
    set_all(9)
    backed_up.write_bytes(backed_up.read_bytes()[:-4] + b"????")
    for call in embank.verify_checkpoint, lambda url: client.restore(url, overwrite=True):
        with pytest.raises(embank.FileDamaged):
            call(tmp_path)
    assert values(client) == [9, 9, 9]


@pytest.mark.parametrize("keep", [1, 3])
def test_a_prune_refuses_if_any_tables_latest_rows_are_damaged(
    client: embank.Client, tmp_path: Path, keep: int
) -> None:
    for number, name in enumerate("abab", 1):
        before = set(tmp_path.glob("rows/*"))
        client.table(name, dim=1).overwrite([7], [[number]])
        embank.torch.save_tables(embank.torch.Embedding(client.table(name)), tmp_path)
        for path in set(tmp_path.glob("rows/*")) - before if number == 3 else ():
            path.write_bytes(path.read_bytes()[:-4] + b"????")
    for hold in tmp_path.glob("restoring-*"):
        hold.unlink()
    with pytest.raises(embank.FileDamaged, match="nothing was pruned"):
        embank.prune_checkpoints(tmp_path, keep=keep)
    assert embank.verify_checkpoint(tmp_path, 1).tables == {"a": 1}


def test_a_prune_keeps_the_latest_rows_of_tables_that_later_saves_lack(
    client: embank.Client, tmp_path: Path
) -> None:
    url = tmp_path / "tables"
    client.table("backed-up", dim=1).overwrite([7], [[3.0]])

    def save(name: str) -> None:
        model = embank.torch.Embedding(client.table(name, dim=4))
        embank.torch.save(tmp_path / name, {"model": model}, tables_url=str(url))

    def prune_days_later() -> list[int]:
        for hold in url.glob("restoring-*"):
            hold.unlink()
        embank.prune_checkpoints(url, keep=1)
        return [it.id for it in embank.list_checkpoints(url)]

    client.checkpoint(url)
    client.checkpoint(url)
    for name in "other", "other", "ads", "ads":
        save(name)
    assert prune_days_later() == [2, 4, 6]
    client.restore(url, checkpoint=2, tables={"backed-up": "copy"})
    assert client.table("copy").read([7])[0].tolist() == [[3.0]]

    client.drop_table("backed-up")
    client.checkpoint(url)
    assert prune_days_later() == [4, 6, 7]  # Each finished save still needs its own.
