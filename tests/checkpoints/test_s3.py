"""Checkpoints and exports on a real S3 server."""

import json
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from trained import IDS, contents, train

import embank
from harness import NO_CACHE, S3, Cluster, run_embank


@pytest.fixture(scope="module")
def s3(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3]:
    with S3(tmp_path_factory.mktemp("s3") / "data") as server:
        yield server


@pytest.mark.parametrize("direct", [False, True], ids=["relayed", "direct"])
def test_checkpoints_go_to_s3_and_come_back_at_another_size(s3: S3, tmp_path: Path, direct: bool) -> None:
    url = f"s3://models/run-{direct}/ads"
    settings = {"env": s3.env, "server_flags": ["--checkpoint-root", "s3://models"] * direct}
    # Large enough for each shard's file to take several parts.
    wide = np.random.default_rng(0).standard_normal((10_000, 1000), np.float32)
    with (
        Cluster(tmp_path / "old", servers=2, shards=2, **settings) as old,
        embank.connect(old.address, cache=NO_CACHE) as client,
    ):
        client.import_table("wide", wide, optimizer=embank.Sgd(lr=0.1))
        train(client, 1)
        full = json.loads(old.run("checkpoint", url, "--json"))
        train(client, 2, IDS[::100])
        added = json.loads(old.run("checkpoint", url, "--keep", 1, "--json"))
        assert added["bytes_written"] < 0.01 * full["bytes_written"]
        expected = contents(client)
        old.run("export", "wide", f"{url}-export")

    listed = json.loads(run_embank("checkpoints", "list", url, "--json", env=s3.env).stdout)
    assert [checkpoint["id"] for checkpoint in listed] == [2]
    assert "is whole" in run_embank("checkpoints", "verify", url, env=s3.env).stdout

    with (
        Cluster(tmp_path / "new", servers=2, shards=3, **settings) as new,
        embank.connect(new.address, cache=NO_CACHE) as client,
    ):
        new.run("restore", url)
        new.run("import", "again", f"{url}-export")
        assert contents(client) == expected
        for name in "wide", "again":
            assert (client.table(name).read(np.arange(len(wide)))[0] == wide).all()


def test_a_reader_follows_deltas_on_s3(s3: S3, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    url = "s3://models/serving/ads"
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    with (
        Cluster(tmp_path, servers=1, shards=2) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        train(client, 1, IDS[::2])
        client.export("ads", url)
        reader = embank.serving.Reader(url)
        for seed in 2, 3:
            train(client, seed, IDS[::seed])
            client.table("ads").delete(IDS[:: 10 * seed])
            cluster.run("export", "ads", url, "--since", url)
        assert reader.refresh() == 2 and reader.cursor == f"{url}/delta-000002.json"
        assert reader.lookup(IDS).tobytes() == contents(client)[0]


def test_wrong_credentials_are_named_and_not_shown(s3: S3, tmp_path: Path) -> None:
    url, wrong = "s3://models/guarded", {**s3.env, "AWS_SECRET_ACCESS_KEY": "a-wrong-secret"}
    with Cluster(
        tmp_path, servers=1, shards=1, env=wrong, server_flags=["--checkpoint-root", url]
    ) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            train(client, 1)
        assert not run_embank("checkpoint", cluster.address, url, "--relay", env=s3.env).returncode
        for env in wrong, s3.env:  # The caller's credentials are wrong, or only the server's.
            for command in ["checkpoint"], ["restore", "--overwrite"]:
                failed = run_embank(*command, cluster.address, url, env=env)
                assert failed.returncode == 1 and "refused the credentials" in failed.stderr
                assert "a-wrong-secret" not in failed.stderr + cluster.servers[0].log.read_text()
    assert "checkpoint 1 " in run_embank("checkpoints", "verify", url, env=s3.env).stdout


def test_a_model_is_saved_there_with_the_workers_token_and_resumed_on_another_cluster(
    s3: S3, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    import torch

    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    url, flags = "s3://models/saves", ["--checkpoint-root", "s3://models"]
    tokens = {"EMBANK_TOKEN": "the operator's long token", "EMBANK_WORKER_TOKEN": "the workers' long token"}
    # Each takes several parts.
    rows, dense = np.random.default_rng(0).standard_normal((10_000, 1000), np.float32), torch.rand(5_000_000)
    with Cluster(tmp_path, servers=2, shards=2, server_flags=flags, env=tokens) as cluster:
        monkeypatch.setenv("EMBANK_TOKEN", tokens["EMBANK_WORKER_TOKEN"])
        with embank.connect(cluster.address) as client:
            with pytest.raises(embank.Denied):
                client.checkpoint(url)
            state = {"model": embank.torch.Embedding(table := client.table("wide", 1000))}
            (early, late), saving = np.split(np.arange(len(rows)), 2), None
            for step in range(3):
                table.overwrite(early, rows[early] + step)
                if saving:  # A shard keeps at least 16 MiB of changed rows for it, and has 20 MB in all.
                    saving.result()
                table.overwrite(late, rows[late] + step)
                state |= {"dense": dense + step, "step": step}
                saving = embank.torch.save(url, state, wait=False, keep=2)
    monkeypatch.delenv("EMBANK_TOKEN")
    assert [it.values for it in embank.saves(url)] == [{"step": 1}, {"step": 2}]
    with embank.local(shards=3) as client:
        state = {"model": embank.torch.Embedding(table := client.table("wide", 1000))}
        assert torch.equal(
            embank.torch.resume(embank.saves(url)[0], state, tables="roll back")["dense"], dense + 1
        )
        assert np.array_equal(table.read(np.arange(len(rows)))[0], rows + 1)
