"""A running cluster of an earlier release is upgraded as the changelog says. See `make test-upgrade`."""

import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from hashlib import sha256
from pathlib import Path

import numpy as np
import pytest
import users
from releases import EARLIER, NOW, TORCHRUN, program_of, python, using

import embank
from cluster.earlier import write
from harness import Cluster, Etcd, wait_until
from harness.certificates import Authority


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


def secure(folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    authority = Authority(folder)
    certificate, key = authority.issue("node")
    settings = {"TLS_CA": authority.certificate, "TLS_CERT": certificate, "TLS_KEY": key}
    for name, value in (settings | {"TOKEN": "o" * 32, "WORKER_TOKEN": "w" * 32}).items():
        monkeypatch.setenv(f"EMBANK_{name}", str(value))


def stop(cluster: Cluster, how: signal.Signals) -> None:
    for node in (nodes := cluster.servers + cluster.coordinators):
        node.process.send_signal(how)
    for node in nodes:
        node.wait()


def start(cluster: Cluster, release: Path) -> None:
    for it in cluster, *cluster.coordinators, *cluster.servers:
        it.env |= using(release)
    cluster.start_all()


def assert_same(seen: write.Arrays, file: Path) -> None:
    with np.load(file.with_suffix(".npz")) as wanted:
        assert set(seen) == set(wanted)
        assert not [it for it in seen if seen[it].tobytes() != wanted[it].tobytes()]


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_a_cluster_loses_nothing_and_then_tolerates_two_losses(
    tmp_path: Path, stack: ExitStack, monkeypatch: pytest.MonkeyPatch, how: signal.Signals
) -> None:
    """The one that is stopped has etcd, tokens and TLS. The other is killed amid writes."""
    store = {}
    if how == signal.SIGTERM:
        secure(tmp_path / "authority", monkeypatch)
        store = {"etcd": stack.enter_context(Etcd(tmp_path / "etcd")), "coordinators": 2}
    cluster = Cluster(
        tmp_path / "cluster", 3, 3, server_flags=["--memory", "9MB"], env=using(EARLIER), **store
    )
    stack.enter_context(cluster)
    python(EARLIER, users.__file__, "fill", cluster.address, cwd=tmp_path)
    # Release 0.4 has no third holders.
    if has_archives := how == signal.SIGKILL and "tolerate" in cluster.status():
        cluster.run("tolerate", 2)
    cluster.servers[0].kill()
    cluster.servers[0].start()
    cluster.wait_until_redundant()
    python(EARLIER, users.__file__, "expect", cluster.address, cwd=tmp_path)

    command = [sys.executable, users.__file__, "count", cluster.address]
    with subprocess.Popen(command, env=os.environ | using(EARLIER), stdout=subprocess.PIPE) as writer:
        try:
            assert writer.stdout and writer.stdout.read(20) == b"\n" * 20
            if how == signal.SIGTERM:
                writer.kill()
            stop(cluster, how)
        finally:
            writer.kill()
        acknowledged = 20 + len(writer.stdout.read())

    start(cluster, NOW)
    client = stack.enter_context(write.connect(cluster.address))

    def assert_nothing_is_lost() -> None:
        assert_same(users.read(client), tmp_path / "rows")
        assert set(client.table("counted").read(users.COUNTED)[0].flat) <= {acknowledged, acknowledged + 1}

    assert_nothing_is_lost()
    assert any(it["usage"]["rows_on_disk"] for it in client.status()["servers"])
    assert client.status()["tolerates_now"] == 1 + has_archives

    cluster.new_server().start()
    cluster.run("tolerate", 2)
    wait_until(lambda: client.status()["tolerates_now"] == 2, "two losses are tolerated")
    for lost in (victims := cluster.holders()[:2]):
        lost.process.kill()
    for lost in victims:
        lost.destroy()
    assert_nothing_is_lost()
    for lost in victims:
        lost.start()
    cluster.wait_until_redundant()
    assert_same(users.step(client), tmp_path / "stepped")
    check_the_files(client, tmp_path)
    write.train_in_windows(cluster.address, "upgraded")


def check_the_files(client: embank.Client, folder: Path) -> None:
    """Exports, versions, saves and checkpoints give what they gave, and can be added to."""
    for dtype in write.DTYPES:
        assert_same(write.observe_export(folder / "exports" / dtype), folder / dtype)
    client.export("adam", folder / "exports/f32", since=folder / "exports/f32")
    assert (
        write.observe_export(folder / "exports/f32")["values"] == client.table("adam").read(write.IDS)[0]
    ).all()

    assert_same(write.observe_versions(folder / "versions"), folder / "versions")
    reader, table = embank.serving.Reader(folder / "versions"), client.table("narrow")
    embank.serving.publish(folder / "versions", [table], {"bias": np.float32(1)})
    assert reader.refresh() == 1
    rows = table.read(write.IDS)[0]  # A version has them as int8.
    assert (abs(reader.lookup(write.IDS) - rows) <= 0.004 * abs(rows).max(1, keepdims=True)).all()

    client.checkpoint(folder / "checkpoints")
    assert len([embank.verify_checkpoint(folder / "checkpoints", it) for it in (1, 2, 3)]) == 3
    client.restore(folder / "last-checkpoint", overwrite=True)
    with write.connect(client.address) as client:
        assert_same(users.read(client), folder / "restored")
        assert_same(write.observe_saves(client, folder / "saves"), folder / "saves")


def test_old_and_new_processes_refuse_each_other_and_harm_nothing(tmp_path: Path) -> None:
    opens = "import embank, sys; embank.connect(sys.argv[1], timeout=5).table('t', 2).read([1])"
    with Cluster(tmp_path / "cluster", 2, 2, env=using(EARLIER)) as cluster:
        python(EARLIER, "-c", opens, cluster.address, cwd=tmp_path)
        assert "protocol" in python(NOW, "-c", opens, cluster.address, cwd=tmp_path, check=False)
        stop(cluster, signal.SIGTERM)
        start(cluster, NOW)
        assert "protocol" in python(EARLIER, "-c", opens, cluster.address, cwd=tmp_path, check=False)
        stop(cluster, signal.SIGTERM)

        def files() -> dict[Path, bytes]:
            return {it: it.read_bytes() for it in cluster.folder.glob("*/**/*") if it.is_file()}

        before = files()
        assert "format" in python(
            EARLIER, "-m", "embank", *cluster.servers[0].args, cwd=tmp_path, check=False
        )
        assert files() == before


def test_the_quick_start_resumes_with_the_bits_of_a_run_that_was_not_upgraded(tmp_path: Path) -> None:
    def train(second: Path) -> bytes:
        (folder := tmp_path / second.name).mkdir()
        program = program_of(EARLIER / "docs/guide/quickstart.md")
        (folder / "train.py").write_text(f"import torch\ntorch.manual_seed(0)\n{program}")
        with Cluster(folder / "cluster", 2, 4, env=using(EARLIER)) as cluster:
            command = *TORCHRUN, "train.py", "--cluster", cluster.address, "--steps"
            python(EARLIER, *command, 130, cwd=folder)
            stop(cluster, signal.SIGTERM)
            start(cluster, second)
            assert re.findall(r"^step (\d+)", python(second, *command, 200, cwd=folder), re.M) == ["200"]
            stop(cluster, signal.SIGTERM)
            start(cluster, NOW)
            with write.connect(cluster.address) as client:
                [table] = client.tables()
                return sha256(b"".join(map(bytes, client.table(table.name).read(np.arange(50_000))))).digest()

    assert train(NOW) == train(EARLIER)


@pytest.mark.parametrize("tables", ["skip ahead", "roll back"])
@pytest.mark.parametrize("script", [EARLIER, NOW], ids=["old script", "new script"])
def test_the_example_resumes_its_earlier_run(tmp_path: Path, script: Path, tables: str) -> None:
    with Cluster(tmp_path / "cluster", 2, 4, env=using(EARLIER)) as cluster:
        flags = [cluster.address, "--device", "cpu", "--batch", 64, "--heldout-samples", 0, "--no-sharing"]
        flags += ["--checkpoints", "run", "--on-restart", tables, "--steps"]
        python(EARLIER, *TORCHRUN, EARLIER / "examples/train.py", *flags, 60, cwd=tmp_path)
        stop(cluster, signal.SIGTERM)
        start(cluster, NOW)
        assert "resumed at step 60" in python(
            NOW, *TORCHRUN, script / "examples/train.py", *flags, 80, cwd=tmp_path
        )
    assert embank.saves(tmp_path / "run")[-1].values["step"] == 80


def test_a_torchrec_job_loads_its_earlier_checkpoint(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", 2, 4, env=using(EARLIER)) as cluster:
        command = *TORCHRUN, EARLIER / "examples/with_torchrec.py", cluster.address
        python(EARLIER, *command, "--steps", 20, "--save", "first", cwd=tmp_path)
        wanted = python(EARLIER, *command, "--steps", 40, "--load", "first", cwd=tmp_path)
        stop(cluster, signal.SIGTERM)
        start(cluster, NOW)
        seen = python(NOW, *command, "--steps", 40, "--load", "first", cwd=tmp_path)
    losses = [re.findall(r"^step .*", it, re.M) for it in (seen, wanted)]
    assert losses[0] and losses[0] == losses[1]
