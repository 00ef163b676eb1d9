"""A restore takes every set of tables that a cluster can have, and no other."""

import json
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import Cluster
from harness.wire import crc32c
from known_issues import many_tables


def test_as_many_tables_as_a_cluster_takes_can_be_restored_over_themselves(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as client:
        many_tables(client, 2049)
        client.checkpoint(tmp_path / "saved")
        assert len(client.restore(tmp_path / "saved", overwrite=True).tables) == len(client.tables()) == 2049


@pytest.mark.parametrize("bad", ["../.hidden", "red\x1b[31m", "b (loading 0)", "", "b"])
def test_a_restore_refuses_a_name_that_no_table_may_have(tmp_path: Path, bad: str) -> None:
    with embank.local(shards=1) as client:
        for name in "ab":
            client.table(name, dim=1).update([1], [[1.0]])
        client.checkpoint(tmp_path)
        manifest = tmp_path / "checkpoint-000001.json"
        contents = json.loads(manifest.read_text())

        def restore_as(name: str) -> None:
            contents["checkpoint"]["tables"][0]["name"] = name
            contents["checksum"] = crc32c(json.dumps(contents["checkpoint"]).encode())
            manifest.write_text(json.dumps(contents))
            client.restore(tmp_path, overwrite=True)

        restore_as("renamed")
        with pytest.raises(embank.FileDamaged) as raised:
            restore_as(bad)
        assert "\x1b" not in str(raised.value)
        assert {table.name for table in client.tables()} == {"a", "b", "renamed"}


@pytest.mark.parametrize(("corrects_eps", "formats"), [(False, [3, 1]), (True, [4, 2])])
def test_files_have_a_format_that_the_earlier_build_refuses_only_if_it_would_misread_their_optimizer(
    tmp_path: Path, corrects_eps: bool, formats: list[int]
) -> None:
    optimizer = embank.Adam(lr=0.1, corrects_eps=corrects_eps)
    with embank.local() as client:
        client.table("ads", dim=1, optimizer=optimizer).update([1], np.ones((1, 1), np.float32))
        client.checkpoint(tmp_path / "saved")
        client.export("ads", tmp_path / "served")
        written = [tmp_path / "saved/checkpoint-000001.json", tmp_path / "served/index.json"]
        assert [json.loads(it.read_text())["format"] for it in written] == formats
        client.drop_table("ads")
        client.restore(tmp_path / "saved")
        client.import_table("copy", tmp_path / "served")
        assert client.table("ads").optimizer == client.table("copy").optimizer == optimizer
