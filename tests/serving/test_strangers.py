"""What a caller can make a reader or a server do without the right to."""

import os
import subprocess
import sys
import threading

import grpc
import numpy as np
import pytest
from published import readers
from tritonclient.grpc.service_pb2 import ModelReadyRequest

import embank
import embank.serving
from harness import Cluster, wait_until
from harness.faulty_s3 import FaultyS3

CHECKS = [
    "/inference.GRPCInferenceService/ServerLive",
    "/inference.GRPCInferenceService/ServerReady",
    "/grpc.health.v1.Health/Check",
]


@pytest.fixture
def channel(tmp_path):
    with (
        readers(tmp_path, tmp_path / "served", 1, env={"EMBANK_READER_TOKEN": "sesame"}) as [node],
        grpc.insecure_channel(node.address, [("grpc.enable_http_proxy", 0)]) as channel,
    ):
        yield channel


def test_a_health_check_takes_no_large_message(channel):
    for path in CHECKS:
        channel.unary_unary(path)(ModelReadyRequest(name="rows").SerializeToString())
        with pytest.raises(grpc.RpcError, match=r"too large|limit"):
            channel.unary_unary(path)(ModelReadyRequest(name="x" * 5000).SerializeToString())


def test_a_caller_with_no_token_keeps_few_health_checks_open(channel):
    ended = threading.Event()

    def request():
        yield b""
        ended.wait()

    try:
        calls = [channel.stream_unary(CHECKS[0]).future(request()) for _ in range(9)]
        first = wait_until(lambda: [it for it in calls if it.done()], "a check is refused")[0]
        assert first.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
    finally:
        ended.set()


@pytest.mark.parametrize("place", ["backups", "backups/checkpoint-000002.json", "new"])
def test_the_workers_token_alone_adds_nothing_under_the_root(tmp_path, monkeypatch, place):
    flags, tokens = (
        ["--checkpoint-root", "s3://models"],
        {"EMBANK_TOKEN": "all", "EMBANK_WORKER_TOKEN": "some"},
    )
    with (
        FaultyS3() as root,
        FaultyS3() as workers_own,
        Cluster(tmp_path, 1, 1, server_flags=flags, env=tokens | root.env) as cluster,
        embank.connect(cluster.address, token="some") as worker,
    ):
        for name, value in workers_own.env.items():
            monkeypatch.setenv(name, value)
        table = worker.table("ads", dim=1, optimizer=embank.Sgd(lr=1))
        table.update([1], np.ones((1, 1), np.float32))
        cluster.run("checkpoint", "s3://models/backups")
        before = set(root.objects)
        with pytest.raises(embank.FileError, match="share that location"):
            embank.serving.publish(f"s3://models/{place}", [table], {}, step=1)
        assert set(root.objects) == before
        for store in root, workers_own:
            store.shutdown()


OTHER_USER = """
import os, sys, tritonclient.grpc as triton
try:
    os.setuid(12345)
except OSError:
    sys.exit(print("no other user"))
caller = triton.InferenceServerClient(sys.argv[1], channel_args=[("grpc.enable_http_proxy", 0)])
assert caller.is_server_ready()
try:
    caller.infer("dense", [])
    print("admitted")
except triton.InferenceServerException as error:
    print(error)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
@pytest.mark.parametrize("flags", [[], ["--insecure"]])
def test_another_user_is_answered_only_if_the_reader_is_shared(model, tmp_path, flags):
    model.publish()
    with readers(tmp_path, model.url, 1, *flags) as [node]:
        said = subprocess.check_output([sys.executable, "-c", OTHER_USER, node.address], text=True)
    if "no other user" in said:
        pytest.skip("this namespace has one user")
    assert ("admitted" if flags else "only the user who started it") in said
