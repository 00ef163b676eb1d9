"""A prune takes no empty listing for proof that old files are needed by nobody."""

import contextlib
import itertools

import numpy as np

import embank
from embank.serving import Reader
from harness import NO_CACHE, run_embank
from harness.faulty_s3 import FaultyS3


def test_a_prune_that_gets_one_empty_listing_removes_no_rows(monkeypatch):
    store, url = FaultyS3(), "s3://bucket/run"
    for name, value in store.env.items():
        monkeypatch.setenv(name, value)
    with embank.local(shards=1, cache=NO_CACHE) as client:
        client.table("ads", 2).overwrite([7], np.ones((1, 2), np.float32))
        client.checkpoint(url)

    def answer(method, key, query, body):
        if "list-type" not in query:
            return None
        if next(listings) == false_one:
            return 200, b"<ListBucketResult></ListBucketResult>", {}
        with store.lock:
            return (
                200,
                store.RequestHandlerClass.carry_out(Handler, key, query, body)[1].replace(
                    b">2100-", b">2000-"
                ),
                {},
            )

    class Handler:
        server = store

    store.answer = answer
    with contextlib.ExitStack() as stack:
        stack.callback(store.shutdown)
        for false_one in itertools.count():
            listings = itertools.count()
            run_embank("checkpoints", "prune", url, "--keep", 1)
            assert any(it.endswith(".rows") for it in store.objects), f"listing {false_one} was empty"
            if next(listings) <= false_one:
                break
        store.answer = lambda *_: None
        assert Reader(url).lookup([7]).tolist() == [[1, 1]]


def test_a_checkpoint_gives_up_on_a_store_that_lists_nothing():
    store, empty = FaultyS3(), (200, b"<ListBucketResult></ListBucketResult>", {})
    store.answer = lambda method, key, query, body: empty if "list-type" in query else None
    with contextlib.ExitStack() as stack, embank.local(shards=1) as client:
        stack.callback(store.shutdown)
        assert (
            "cannot lock" in run_embank("checkpoint", client.address, "s3://bucket/run", env=store.env).stderr
        )
