"""An error that a restore would make up for is raised after all if the restore fails."""

import threading
from functools import partial
from unittest import mock

import pytest
import torch
from ranks import on_ranks
from torch import nn

import embank
from embank.torch import convert
from embank.torch.modules import _creating


@pytest.mark.parametrize("fails", [True, False])
@pytest.mark.parametrize("load", ["roll back", "warm_start"])
def test_updates_that_were_lost_before_a_restore_that_fails_are_reported(client, tmp_path, load, fails):
    optimizer = embank.torch.Optimizer(model := convert(nn.Sequential(nn.Embedding(9, 2)), client))
    model(torch.tensor([1])).sum().backward()
    optimizer.step()
    embank.torch.save(tmp_path, {"model": model})
    for file in (tmp_path / "tables").rglob("*.rows") if fails else ():
        file.write_bytes(bytes(file.stat().st_size))

    def flush(tables=None):
        if tables and losses:
            raise losses.pop()

    losses = [embank.UpdatesLost("one was refused")]
    call = partial(embank.torch.resume, tmp_path, {"model": model}, tables=load)
    with mock.patch.object(client, "flush", flush):
        call = call if load == "roll back" else partial(embank.torch.warm_start, tmp_path, model)
        if fails:
            with pytest.raises(embank.UpdatesLost) as raised:
                call()
            assert isinstance(raised.value.__cause__, embank.FileError)
        else:
            call()
    assert not losses


def lose_updates_in_the_jobs_close(folder, table, rank):
    def close():
        real()
        raise embank.UpdatesLost("one was refused")

    optimizer = embank.torch.Optimizer(model := embank.torch.Embedding(table))
    embank.torch.save(folder / "save", {"model": model})
    failure = embank.Unavailable("the restore has failed")
    real, optimizer.job.close = optimizer.job.close, close
    with (
        mock.patch.object(table.client, "_roll_back", side_effect=failure),
        pytest.raises(embank.UpdatesLost),
    ):
        embank.torch.resume(folder / "save", {"model": model}, tables="roll back", trains=[table.name])


def test_so_are_those_of_a_job_that_is_closed_for_the_roll_back(client, tmp_path):
    on_ranks(2, partial(lose_updates_in_the_jobs_close, tmp_path), client.table("ads", 2), tmp_path)


@pytest.mark.parametrize("rival_finishes", [True, False])
def test_a_table_that_is_to_be_replaced_is_not_taken_for_a_rivals_import(client, monkeypatch, rival_finishes):
    def new(value):
        return nn.Sequential(nn.Embedding.from_pretrained(torch.full((9, 2), value)))

    def import_beside_a_rival(*args):
        attempts.append(args)
        if len(attempts) > 2:
            return real(*args)
        if len(attempts) == 2 and rival_finishes:
            rival.start()
        raise embank.Conflict("a later import has cancelled this one")

    convert(new(1.0), client)
    attempts, real = [], _creating.import_converted
    rival = threading.Timer(0.2, lambda: real(*attempts[0]))
    monkeypatch.setattr(_creating, "import_converted", import_beside_a_rival)
    monkeypatch.setattr(_creating, "_FIRST_WAIT_S", 60 if rival_finishes else 0.2)
    assert convert(new(2.0), client, if_exists="replace")(torch.tensor(0)).tolist() == [2, 2]
    assert len(attempts) == (2 if rival_finishes else 3)
    if rival_finishes:
        rival.join()
