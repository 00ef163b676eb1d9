"""The examples, run as a user runs them."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import uuid
from pathlib import Path

import launch
import numpy as np
import pytest
import torch
import train
from test_clicks import record, write

import embank
from harness import Cluster, wait_until

EXAMPLES = Path(train.__file__).parent


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", servers=2, shards=4) as cluster:
        yield cluster


def run(script, *arguments, **environment):
    command = [sys.executable, EXAMPLES / script, *map(str, arguments)]
    environment = os.environ | environment | {"OMP_NUM_THREADS": "1"}
    return subprocess.run(command, capture_output=True, text=True, env=environment)


def processes_with(variable):
    """Those whose environment holds `variable`, which finds orphans too."""
    found = []
    for environment in Path("/proc").glob("[0-9]*/environ"):
        try:
            if variable.encode() in environment.read_bytes().split(b"\0"):
                found.append(int(environment.parent.name))
        except OSError:
            continue  # It has just ended, or it is another user's.
    return found


def test_the_demo_outlives_a_server_and_leaves_nothing_running():
    mark = uuid.uuid4().hex
    done = run("demo.py", "--seconds", 10, "--workers", 2, MARK=mark)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "Warning" not in done.stdout + done.stderr
    assert "Killed server" in done.stdout
    assert "Exactly once        yes" in done.stdout
    assert not processes_with(f"MARK={mark}")


def test_a_model_is_served_while_it_trains():
    mark = uuid.uuid4().hex
    done = run("serve.py", "--seconds", 6, "--every", 1, MARK=mark)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "Killed server" in done.stdout and "those of evaluation: yes" in done.stdout
    losses = [float(line.split()[-1]) for line in done.stdout.splitlines() if "log loss" in line]
    assert len(losses) > 2 and losses[-1] < losses[0]
    wait_until(lambda: not processes_with(f"MARK={mark}"), "nothing is left running")


def test_a_scorer_gets_the_models_logits_from_its_versions():
    mark = uuid.uuid4().hex
    done = run("train_to_score.py", "--versions", 4, MARK=mark, no_proxy="127.0.0.1")
    assert done.returncode == 0 and "Killed server" in done.stdout, done.stdout + done.stderr
    losses = [float(line.split()[-1]) for line in done.stdout.splitlines() if "log loss" in line]
    assert losses[-1] < losses[0] and float(done.stdout.split()[-1]) < 0.05
    wait_until(lambda: not processes_with(f"MARK={mark}"), "nothing is left running")


def test_training_on_files(cluster, tmp_path):
    data = write(tmp_path / "day.tsv", map(record, range(100)))
    report = tmp_path / "report.json"
    arguments = [cluster.address, "--model", "dlrm", "--batch", 10, "--report", report, "--data", data]
    done = run("train.py", *arguments, "--heldout", write(tmp_path / "day.parquet", map(record, range(10))))
    assert done.returncode == 0, done.stderr
    assert json.loads(report.read_text()).keys() >= {"auc", "log_loss"}
    assert json.loads(report.read_text())["steps"] == 10

    data.write_text(data.read_text() + "oops\n")
    done = run("train.py", *arguments)
    assert done.returncode == 1
    assert f"error: {data}:101: 1 tab-separated columns" in done.stderr
    assert "Traceback" not in done.stderr


def test_files_need_no_development_package_and_a_restart_takes_new_rates(cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import sys; sys.modules['embank_bench'] = None")
    data = write(tmp_path / "day.tsv", map(record, range(20)))
    arguments = [cluster.address, "--data", data, "--checkpoints", tmp_path / "run", "--batch", 10]
    path = os.pathsep.join([str(tmp_path), os.environ.get("PYTHONPATH", "")])
    done = run("train.py", *arguments, "--on-restart", "roll back", "--steps", 1, PYTHONPATH=path)
    assert done.returncode == 0, done.stderr
    with embank.connect(cluster.address) as client:
        unseen = embank.hash_ids([f"{it:08x}" for it in range(10, 20)], seed=0)
        before = client.table("clicks").read(unseen)[0]
    assert run("train.py", *arguments, "--on-restart", "roll back", "--lr", 0.001).returncode == 0
    with embank.connect(cluster.address) as client:
        # Under row-wise Adagrad, the root mean square of a row's first step is the rate.
        steps = client.table("clicks").read(unseen)[0] - before
        assert np.sqrt(np.square(steps).mean(1)) == pytest.approx(0.001, rel=0.1)


def test_training_on_files_goes_on_from_its_place_with_another_number_of_ranks(cluster, tmp_path):
    data = write(tmp_path / "day.tsv", map(record, range(100)))
    arguments = [
        cluster.address,
        "--device",
        "cpu",
        "--data",
        str(data),
        "--checkpoints",
        str(tmp_path / "run"),
    ]
    assert run("train.py", *arguments, "--batch", 10, "--steps", 4).returncode == 0
    with launch.Job(2, [*arguments, "--batch", "20"]) as job:
        assert [it["samples"] for it in job.report()["ranks"]] == [30, 30]


def test_a_job_that_torchrun_restarts_trains_on_each_batch_once(cluster, tmp_path, monkeypatch, capfd):
    mark = uuid.uuid4().hex
    monkeypatch.setenv("MARK", mark)
    monkeypatch.setenv("PET_MAX_RESTARTS", "1")
    arguments = [cluster.address, "--steps", "600", "--batch", "64", "--heldout-samples", "0"]
    arguments += ["--device", "cpu", "--checkpoints", str(tmp_path / "run"), "--save-every", "200"]
    arguments += ["--on-restart", "roll back"]
    options = train.parse(arguments)
    steps = list(zip(*(train.training_data(options, rank) for rank in range(2)), strict=True))
    updates = sum(len(embank.Batch(batch.ids)) for step in steps for batch in step)
    rows = [embank.Batch(np.concatenate([batch.ids for batch in step])).distinct for step in steps]
    expected = embank.Batch(np.concatenate(rows))  # A row's version counts the steps that use it.
    in_every_batch = expected.distinct[expected.counts.argmax()]

    with embank.connect(cluster.address) as client, launch.Job(2, arguments) as job:
        table = train.open_table(client, options)
        # Past the first save, so that the cluster holds updates that must be rolled back.
        wait_until(lambda: table.read([in_every_batch])[1][0] > 220, "step 220")
        [victim] = set(processes_with(f"MARK={mark}")) & set(processes_with("LOCAL_RANK=1"))
        os.kill(victim, signal.SIGKILL)
        assert job.report()["steps"] == 600
        assert "resumed at step" in capfd.readouterr().err
        with pytest.raises(embank.TableDropped):
            table.read([in_every_batch])

    with embank.connect(cluster.address) as client:
        assert client.table(options.table).read(expected)[1].tolist() == expected.counts.tolist()
        assert client.table_stats(options.table)[1] == updates


def test_keeping_going_skips_the_data_that_the_rows_have_seen(cluster, tmp_path):
    data, folder, report = (
        write(tmp_path / "day.tsv", map(record, range(100))),
        tmp_path / "run",
        tmp_path / "out",
    )
    arguments = [cluster.address, "--device", "cpu", "--data", data, "--batch", 10, "--report", report]
    assert run("train.py", *arguments, "--steps", 4, "--checkpoints", folder).returncode == 0
    # The second run trains three steps that no save in the folder has, as one that crashed does.
    shutil.copytree(folder, tmp_path / "lost")
    assert run("train.py", *arguments, "--steps", 7, "--checkpoints", tmp_path / "lost").returncode == 0
    done = run("train.py", *arguments, "--checkpoints", folder, "--on-restart", "keep going")
    assert "resumed at step 7" in done.stderr
    assert [it["samples"] for it in json.loads(report.read_text())["ranks"]] == [30]


def test_a_rank_whose_share_ends_early_waits_for_the_others_with_an_empty_batch(cluster, tmp_path):
    data = [write(tmp_path / f"{it}.tsv.gz", map(record, range(it))) for it in (101, 1)]
    with launch.Job(
        2, [cluster.address, "--device", "cpu", "--batch", "10", "--data", *map(str, data)]
    ) as job:
        assert [it["samples"] for it in job.report()["ranks"]] == [50, 52]


def test_a_job_that_torchrun_restarts_keeps_its_rows_and_shows_them_no_batch_twice(
    cluster, tmp_path, monkeypatch, capfd
):
    mark = uuid.uuid4().hex
    monkeypatch.setenv("MARK", mark)
    monkeypatch.setenv("PET_MAX_RESTARTS", "1")
    arguments = [cluster.address, "--steps", "600", "--batch", "64", "--heldout-samples", "0", "--no-sharing"]
    arguments += ["--device", "cpu", "--checkpoints", str(tmp_path / "run"), "--save-dense-every", "100"]
    options = train.parse(arguments)
    steps = list(zip(*(train.training_data(options, rank) for rank in range(2)), strict=True))
    rows = embank.Batch(np.concatenate([embank.Batch(it.ids).distinct for step in steps for it in step]))
    used_once = rows.distinct[rows.counts == 1]

    with embank.connect(cluster.address) as client, launch.Job(2, arguments) as job:
        table, probe = (
            train.open_table(client, options),
            np.intersect1d(steps[240][0].ids.numpy().view(np.uint64), used_once),
        )
        wait_until(lambda: table.read(probe)[1].any(), "step 240")
        [victim] = set(processes_with(f"MARK={mark}")) & set(processes_with("LOCAL_RANK=1"))
        os.kill(victim, signal.SIGKILL)
        assert job.report()["steps"] == 600
        assert int(re.search(r"resumed at step (\d+)", capfd.readouterr().err)[1]) > 240
        versions = table.read(used_once)[1]
        assert versions.max() == 1 and versions.mean() > 0.98


KILLS = """
import os, signal, sys
sys.path.insert(0, {examples!r})
import process_group, train
from embank.torch.saves._save_folder import SaveFolder

def kill_in(method, call):
    real, calls = getattr(SaveFolder, method), iter(range(1, 99))
    kill = lambda: os.kill(os.getpid(), signal.SIGKILL)
    setattr(SaveFolder, method, lambda *given: kill() if next(calls) == call else real(*given))

# After a save's rows, after a roll-back's rows, after a save's manifest, and never.
plan = ("finish", 2), ("note_roll_back", 1), ("prune", 1), ("prune", 0)
kill_in(*plan[int(os.environ["TORCHELASTIC_RESTART_COUNT"])])
process_group.run(train.main)
"""


@pytest.mark.parametrize("ranks", [2, 3])
def test_hosts_that_are_killed_in_saves_and_in_a_resume_end_with_a_calm_runs_bits(
    tmp_path, monkeypatch, capfd, ranks
):
    def result(folder):
        with Cluster(folder / "cluster", servers=2, shards=4) as cluster:
            arguments = [cluster.address, "--steps", "60", "--batch", "64", "--heldout-samples", "0"]
            arguments += ["--device", "cpu", "--checkpoints", str(folder / "run"), "--save-every", "20"]
            options = train.parse(arguments := [*arguments, "--on-restart", "roll back", "--no-sharing"])
            with launch.Job(ranks, arguments) as job:
                assert len(job.report()["hosts"]) == ranks
            ids = np.unique([it.ids for at in range(ranks) for it in train.training_data(options, at)])
            with embank.connect(cluster.address) as client:
                rows, versions = client.table(options.table).read(ids)
        [dense] = (torch.load(it)["stateful"]["model"] for it in (folder / "run").glob("*.pt"))
        weights = [it.numpy() for it in dense.values() if type(it) is torch.Tensor]
        assert weights and versions.all()
        return [hash(it.tobytes()) for it in (rows, versions, *weights)]

    calm = result(tmp_path / "calm")
    (tmp_path / "train.py").write_text(KILLS.format(examples=str(EXAMPLES)))
    monkeypatch.setattr(launch, "__file__", str(tmp_path / "launch.py"))
    monkeypatch.setenv("PET_MAX_RESTARTS", "3")
    assert result(tmp_path / "killed") == calm
    assert re.findall(r"resumed at step (\d+)", capfd.readouterr().err) == ["0", "20"]
