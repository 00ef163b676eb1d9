"""`embank.local()` in a job of several ranks: they share one cluster, or are told why they cannot."""

import os
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest
import torch
import torch.distributed as dist

import embank
from harness import free_port, wait_until
from harness.process import PATIENCE_S, is_running

ONE_HOST = ["--rdzv-backend", "c10d", "--rdzv-endpoint", "127.0.0.1:0", "--local-addr", "127.0.0.1"]

PRELUDE = """
import os, sys, time
from pathlib import Path
import embank

rank, attempt = (int(os.environ[name]) for name in ("RANK", "TORCHELASTIC_RESTART_COUNT"))

def tell(name, *values):
    Path(f"{name}.part").write_text(" ".join(map(str, values)))
    os.rename(f"{name}.part", name)

def wait_for(*names):
    while not all(map(os.path.exists, names)):
        time.sleep(0.02)

def count(client):
    "Adds one to a row, and returns the row's total."
    table = client.table("counts", dim=1)
    table.update([0], [[1]])
    table.flush()
    return table.read([0])[1][0]
"""


@pytest.fixture
def torchrun(tmp_path):
    """Starts a job in the test's folder, where its ranks `tell` and `wait_for` each other."""
    jobs = []

    def start(code, *options, ranks=2, rendezvous=ONE_HOST):
        script = tmp_path / f"job{len(jobs)}.py"
        script.write_text(PRELUDE + textwrap.dedent(code))
        launcher = [sys.executable, "-m", "torch.distributed.run", f"--nproc-per-node={ranks}", *rendezvous]
        command = [*launcher, *options, script]
        jobs.append(subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True))
        return jobs[-1]

    yield start
    for job in jobs:
        job.terminate()
        job.wait()


def finish(job):
    _, errors = job.communicate(timeout=PATIENCE_S)
    assert job.returncode == 0, errors


def test_a_model_under_ddp_learns_every_ranks_rows(torchrun, tmp_path):
    code = """
        import torch, torch.distributed as dist
        from torch import nn

        dist.init_process_group("gloo")
        torch.manual_seed(0)
        ids, labels = torch.arange(512).view(-1, 1), torch.randint(2, (512, 1)).float()
        with embank.local() as client:
            table = client.table("ads", dim=8, optimizer=embank.Adagrad(lr=0.3))
            model = nn.Sequential(embank.torch.EmbeddingBag(table), nn.Linear(8, 1))
            parallel, loss = nn.parallel.DistributedDataParallel(model), nn.BCEWithLogitsLoss()
            dense, sparse = torch.optim.Adam(model.parameters(), 0.02), embank.torch.Optimizer(model)
            for _ in range(50):
                dense.zero_grad()
                loss(parallel(ids[rank::3]), labels[rank::3]).backward()
                dense.step()
                sparse.step()
            sparse.drain()
            with torch.no_grad():
                tell(f"loss{rank}", loss(model(ids), labels).item())
        dist.destroy_process_group()
    """
    finish(torchrun(code, ranks=3))
    assert max(float((tmp_path / f"loss{rank}").read_text()) for rank in range(3)) < 0.01


@pytest.mark.parametrize("path", [None, "data"])
def test_ranks_come_and_go_in_any_order_and_nothing_is_left_behind(torchrun, tmp_path, path):
    # Rank 2 has left before anyone else comes. Rank 1 then starts the cluster, and leaves rank 0 using it.
    code = f"""
        wait_for(*[["came1"], ["left2"], []][rank])
        with embank.local({path!r}) as client:
            tell(f"came{{rank}}", count(client))
            wait_for(*[["left1"], ["came0"], []][rank])
            tell(f"last{{rank}}", count(client), *map(client.status()["servers"][0].get, ["pid", "data"]))
        tell(f"left{{rank}}")
    """
    finish(torchrun(code, ranks=3))
    total, server, data = (tmp_path / "last0").read_text().split()
    assert total == "6" and not is_running(int(server))
    if path:
        with embank.local(tmp_path / path) as client:
            assert client.table_stats("counts") == (1, 6)
    else:
        wait_until(lambda: not Path(data).parent.exists(), "the temporary folder is deleted")


@pytest.mark.parametrize("path", [None, "data"])
def test_the_tables_outlive_a_restart_of_the_ranks(torchrun, tmp_path, path):
    code = f"""
        with embank.local({path!r}) as client:
            tell(f"counted{{attempt}}{{rank}}", count(client))
            wait_for(f"counted{{attempt}}0", f"counted{{attempt}}1")
            if attempt < 2:
                os.kill(os.getpid(), 9) if rank == attempt else wait_for("the end of time")
            tell(f"rows{{rank}}", *client.table_stats("counts"))
    """
    finish(torchrun(code, "--max-restarts=2"))
    assert [(tmp_path / f"rows{rank}").read_text() for rank in range(2)] == ["1 6", "1 6"]


def test_two_jobs_with_one_name_stay_apart_even_behind_wrapper_scripts(torchrun, tmp_path):
    wrapper = ["--no-python", "sh", "-c", f'"{sys.executable}" "$0"; exit $?']
    jobs = [
        torchrun(
            f"""
            with embank.local() as client:
                tell(f"counted{job}{{rank}}", count(client))
                wait_for("counted00", "counted01", "counted10", "counted11")
                tell(f"rows{job}{{rank}}", *client.table_stats("counts"))
            """,
            *wrapper,
            rendezvous=[f"--master-port={free_port()}"],
        )
        for job in range(2)
    ]
    for job in jobs:
        finish(job)
    assert [path.read_text() for path in tmp_path.glob("rows*")] == ["1 2"] * 4


def test_a_job_on_several_hosts_is_refused_on_each(torchrun, tmp_path):
    code = """
        try:
            embank.local()
        except embank.Error as error:
            tell(f"refused{rank}", error)
    """
    two_hosts = ["--nnodes=2", f"--master-port={free_port()}"]
    for job in [torchrun(code, f"--node-rank={host}", ranks=1, rendezvous=two_hosts) for host in range(2)]:
        finish(job)
    assert ["several hosts" in path.read_text() for path in tmp_path.glob("refused*")] == [True, True]


def test_another_launchers_ranks_are_refused_clusters_of_their_own(monkeypatch):
    monkeypatch.setattr(os, "environ", {**os.environ, "WORLD_SIZE": "2", "LOCAL_RANK": "1"})
    with pytest.raises(embank.Error, match="rank 1 a cluster of its own"):
        embank.local()
    os.environ["LOCAL_RANK"] = "0"
    embank.local().close()


def start_a_cluster_before_joining_the_group(rank, folder):
    with embank.local() as client:
        dist.init_process_group("gloo", f"file://{folder / 'store'}", rank=rank, world_size=2)
        embank.torch.Optimizer(embank.torch.Embedding(client.table("ads", dim=1)))


def test_the_optimizer_refuses_a_cluster_that_a_spawned_rank_started_for_itself(tmp_path):
    with pytest.raises(torch.multiprocessing.ProcessRaisedException, match="rank 1 a cluster of its own"):
        torch.multiprocessing.spawn(start_a_cluster_before_joining_the_group, (tmp_path,), nprocs=2)
