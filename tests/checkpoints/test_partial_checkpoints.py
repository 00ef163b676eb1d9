"""At a URL with jobs' saves, a restore draws on several checkpoints, and no prune changes what it gives."""

from collections.abc import Iterator

import pytest
from trained import IDS, contents, train

import embank
import embank.torch
from harness import NO_CACHE, wait_until
from harness.faulty_s3 import FaultyS3

URL = "s3://models/saved"


@pytest.fixture
def s3(monkeypatch: pytest.MonkeyPatch) -> Iterator[FaultyS3]:
    with FaultyS3() as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


@pytest.fixture
def client(s3: FaultyS3) -> Iterator[embank.Client]:
    with embank.local(shards=1, cache=NO_CACHE) as client:
        for name in "ads", "other":
            train(client, 1, IDS[:100], name)
        client.checkpoint(URL)
        yield client


def save_ads(client: embank.Client) -> None:
    embank.torch.save_tables(embank.torch.Embedding(client.table("ads")), URL)


def end_holds(s3: FaultyS3) -> None:
    s3.objects = {key: it for key, it in s3.objects.items() if "restoring" not in key}


def test_a_manifest_that_cannot_be_read_just_now_is_not_pruned(s3: FaultyS3, client: embank.Client) -> None:
    save_ads(client)
    end_holds(s3)
    s3.fault = lambda method, key, _: 403 if method in ("GET", "HEAD") and key.endswith("01.json") else None
    with pytest.raises(embank.FileError, match="nothing was pruned"):
        embank.prune_checkpoints(URL, keep=1)
    s3.fault = lambda *_: None
    assert list(client.restore(URL, overwrite=True).tables) == ["ads", "other"]


@pytest.mark.parametrize("is_held", [True, False])
def test_a_prune_brings_no_dropped_table_back(s3: FaultyS3, client: embank.Client, is_held: bool) -> None:
    client.drop_table("other")
    client.checkpoint(URL)
    train(client, 2, IDS[:100], "other")
    expected = contents(client, "other")
    save_ads(client)
    if not is_held:
        end_holds(s3)
    embank.prune_checkpoints(URL, keep=1)
    assert list(client.restore(URL, overwrite=True).tables) == ["ads"]
    assert contents(client, "other") == expected


def test_a_restore_says_which_tables_are_older(
    s3: FaultyS3, client: embank.Client, caplog: pytest.LogCaptureFixture
) -> None:
    save_ads(client)
    client.restore(URL, overwrite=True)
    warning = 'checkpoint 1 is the latest of 1 of the tables, such as "other"'
    wait_until(lambda: warning in caplog.text, "the caller is told")
