"""The daily recipe from end to end: train.py through kills, and every way of scoring with its version."""

import re
from pathlib import Path

import clicks
import launch
import numpy as np
import pytest
import torch
import train
from deployed import Serving, in_onnx_runtime
from models import DeepFM
from test_clicks import write
from test_examples import run
from torch import nn

import embank
from harness import Cluster, wait_until

# Two ranks take 10, 13 and 8 steps of 16 samples over these.
DAYS = {
    "1.parquet": range(301),
    "2.tsv": range(301, 700),
    "_3/a.gz": range(700, 800),
    "_3/b.parquet": range(800, 950),
}
STEPS = 31

KILLS = """
import os, signal, sys
sys.path.insert(0, {examples!r})
import process_group, torch, train
import embank.torch

def kill_after(owner, name, call):
    real, calls = getattr(owner, name), iter(range(1, 999))
    def counted(*given, **options):
        result = real(*given, **options)
        if next(calls) == call and os.environ["RANK"] == "1":
            os.kill(os.getpid(), signal.SIGKILL)
        return result
    setattr(owner, name, counted)

def evaluate(model, heldout, device):
    torch.save(model.eval()(heldout[0].numbers, heldout[0].ids).detach(), {logits!r})
    return real(model, heldout, device)

# In the second day's file, and then at that day's end, between its version and its save.
plan = (train, "loss_of", 19), (embank.torch, "publish", 1), (train, "loss_of", 0)
kill_after(*plan[int(os.environ["TORCHELASTIC_RESTART_COUNT"])])
real, train.evaluate = train.evaluate, evaluate
process_group.run(train.main)
"""


def sample(number):
    """Only this sample has its first id."""
    ids = [f"{number * field % 97:x}" if (number + field) % 9 else None for field in range(1, 26)]
    return [int(number % 97 < 30), *[number % 7] * 13, f"sample {number}", *ids]


@pytest.mark.parametrize("on_restart", ["roll back", "skip ahead"])
def test_three_days_on_two_hosts_through_kills(tmp_path, monkeypatch, capfd, on_restart):
    (data := tmp_path / "days").joinpath("_3").mkdir(parents=True)
    for name, numbers in DAYS.items():
        write(data / name, map(sample, numbers))
    heldout, served = write(tmp_path / "heldout.tsv", map(sample, range(900, 1100))), tmp_path / "served"
    places = {"examples": str(Path(train.__file__).parent), "logits": str(tmp_path / "logits.pt")}
    (tmp_path / "train.py").write_text(KILLS.format(**places))
    monkeypatch.setattr(launch, "__file__", str(tmp_path / "launch.py"))
    monkeypatch.setenv("PET_MAX_RESTARTS", "2")
    monkeypatch.setenv("no_proxy", "127.0.0.1")

    with Cluster(tmp_path / "cluster", servers=2, shards=4) as cluster:
        arguments = [cluster.address, "--device", "cpu", "--no-sharing", "--batch", 16, "--data", data]
        arguments += ["--heldout", heldout, "--checkpoints", tmp_path / "run", "--on-restart", on_restart]
        arguments += ["--save-every", 8, "--publish", served, "--publish-dtype", "f32"]
        if on_restart == "roll back":
            arguments += ["--follow", "--steps", STEPS]
        else:  # It may skip more steps than these days have.
            (data / "_3").rename(data / "3")
        with launch.Job(2, [*map(str, arguments)]) as job:
            if on_restart == "roll back":
                # The second day's version comes twice. The job then has to wait for the third day.
                has_waited = lambda: len([*served.glob("version-*")]) == 3 or job.process.poll()  # noqa: E731
                wait_until(has_waited, "two days are done", 300)
                (data / "_3").rename(data / "3")
            report = job.report()
        with embank.connect(cluster.address) as client:
            counts = client.table("clicks").read(embank.hash_ids([f"sample {it}" for it in range(950)]))[1]
            _, updates = client.table_stats("clicks")
    resumed = re.findall(r"resumed at step (\d+)", capfd.readouterr().err)
    if on_restart == "roll back":
        assert resumed == ["16", "16"] and (report["steps"], len(report["hosts"])) == (STEPS, 2)
        assert counts.tolist() == [1] * 950 and updates == calm_updates(data)
    else:
        assert len(resumed) == 2 and counts.max() == 1 and counts[:301].all()

    def scorer(url):
        model = DeepFM(nn.Embedding(1, 16, device="meta"), 16)
        embank.torch.load_version(url, model, tables={"embedding": "clicks"})
        return model

    [batch], logits = clicks.read([heldout], 1000), torch.load(places["logits"])
    with Serving(tmp_path, served) as reader:
        exported = embank.torch.export(scorer(served), (batch.numbers[:3], batch.ids[:3]))
        in_onnx = in_onnx_runtime(exported, tmp_path, reader.address)
        for score in scorer(served), scorer(f"grpc://{reader.address}"), in_onnx:
            torch.testing.assert_close(score(batch.numbers, batch.ids), logits)
    assert logits.std() > 0.01


def calm_updates(data):
    """One for each distinct id of each rank's batch. The ranks take the halves of each day."""
    days = [[data / "1.parquet"], [data / "2.tsv"], sorted((data / "3").iterdir())]
    ids = [next(clicks.read(it, 1000)).ids for it in days]
    halves = [half for it in ids for half in (it[: len(it) // 2], it[len(it) // 2 :])]
    return sum(len(np.unique(batch)) for it in halves for batch in it.split(16))


def test_skipping_ahead_with_other_ranks_and_batches_shows_no_sample_twice(tmp_path, monkeypatch):
    (data := tmp_path / "days").mkdir()
    write(data / "2.tsv", map(sample, range(400)))
    places = {"examples": str(Path(train.__file__).parent), "logits": ""}
    (tmp_path / "train.py").write_text(KILLS.format(**places))
    monkeypatch.setattr(launch, "__file__", str(tmp_path / "launch.py"))

    with Cluster(tmp_path / "cluster", servers=1, shards=2) as cluster:
        arguments = [cluster.address, "--device", "cpu", "--data", data, "--checkpoints", tmp_path / "run"]
        with launch.Job(2, [*map(str, arguments), "--batch", "4"]) as job:
            assert job.process.wait() != 0  # In step 19.
        write(data / "1.tsv", map(sample, range(400, 450)))  # It is late, and nothing of it may be skipped.
        done = run("train.py", *arguments, "--batch", 3)
        assert done.returncode == 0, done.stderr
        with embank.connect(cluster.address) as client:
            counts = client.table("clicks").read(embank.hash_ids([f"sample {it}" for it in range(450)]))[1]
    halves = counts[:400].reshape(2, 200)
    assert counts.max() == 1
    assert counts[400:].all() and halves[:, -50:].all()


def test_a_job_that_has_lost_its_saves_does_not_begin_again_on_its_rows(tmp_path):
    write(tmp_path / "1.tsv", map(sample, range(20)))
    with embank.local() as client:
        arguments = [client.address, "--device", "cpu", "--data", tmp_path / "1.tsv", "--checkpoints"]
        assert run("train.py", *arguments, tmp_path / "run").returncode == 0
        trained, again = client.moments(["clicks"]), run("train.py", *arguments, tmp_path / "empty")
        assert again.returncode != 0 and "holds no save" in again.stderr
        assert client.moments(["clicks"]) == trained
        assert run("train.py", *arguments, tmp_path / "empty", "--accept-trained-rows").returncode == 0
