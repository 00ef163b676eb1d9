"""`embank serve`, as Triton's own client sees it."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import numpy as np
import pytest
import tritonclient.grpc as triton
from published import DIMS, IDS, Model, await_version, connect, look_up, readers, tensor
from tritonclient.grpc.service_pb2 import ModelInferRequest
from tritonclient.utils import InferenceServerException

import embank
from harness import Node, run_embank, wait_until
from harness.certificates import Authority
from harness.teams import Shared

PLANTED = Path(__file__).parents[2] / "target" / "planted"


@contextlib.contextmanager
def refused(code, complaint):
    with pytest.raises(InferenceServerException, match=complaint) as raised:
        yield
    assert raised.value.status() == f"StatusCode.{code}"


@contextlib.contextmanager
def calling(model, nodes):
    """Looks rows up at every reader and checks each answer. Gives a way to wait, and the errors."""
    done, newest, errors = threading.Event(), [0] * len(nodes), []

    def call(number):
        caller, rng = connect(nodes[number]), np.random.default_rng(number)
        while not done.wait(0.002):
            places, named = rng.integers(len(IDS), size=(50, 26)), ""
            try:
                if rng.random() < 0.5:
                    dense = caller.infer("dense", [])
                    named = dense.get_response().model_version
                    assert (dense.as_numpy("bias") == model.place_of(named)).all()
                newest[number] = model.check_answer(look_up(caller, IDS[places], named), places)
                assert named in ("", str(newest[number]))
            except InferenceServerException as error:
                errors.append(error)

    def await_all(version):
        wait_until(
            lambda: min(newest) >= version or any(it.done() for it in calls), f"all give version {version}"
        )

    with ThreadPoolExecutor(len(nodes)) as pool:
        calls = [pool.submit(call, number) for number in range(len(nodes))]
        try:
            yield await_all, errors
        finally:
            done.set()
    for it in calls:
        it.result()


def test_no_answer_mixes_versions_while_readers_and_a_server_are_killed(cluster, model, tmp_path):
    model.publish(share=1)
    with readers(tmp_path, model.url, 4) as nodes, calling(model, nodes) as (await_all, errors):
        for turn, node in enumerate(nodes):
            node.kill()
            if turn == 1:
                cluster.holders()[0].kill()
            model.publish(share=0.3, keep=2)
            node.spawn()
            for _ in range(4):
                model.publish(share=0.3, keep=2)
            node.wait_until_ready()
            await_all(model.latest)
    assert {it.status() for it in errors} <= {"StatusCode.UNAVAILABLE", "StatusCode.NOT_FOUND"}


def test_readers_wait_for_one_that_cannot_go_on_and_no_call_fails(model, tmp_path):
    model.publish(share=1)
    with readers(tmp_path, model.url, 2) as nodes:
        for node in nodes:
            await_version(connect(node), model[1])
        with calling(model, nodes) as (await_all, errors):
            nodes[1].pause()
            model.publish()
            [path] = model.url.glob(f"files/{model[2]}-*-00005-*")
            sound = path.read_bytes()
            path.write_bytes(sound[::-1])
            nodes[1].resume()
            for _ in range(8):
                model.publish()
            wait_until(lambda: path.name in nodes[1].log.read_text(), "the reader names the damaged file")
            assert model.check_answer(look_up(connect(nodes[0]))) == model[1] and not errors
            path.write_bytes(sound)
            await_all(model.latest)


def test_it_answers_for_the_last_two_versions(model, tmp_path):
    with readers(tmp_path, model.url, 3) as nodes:
        caller = connect(nodes[0])
        assert caller.is_server_live() and not caller.is_server_ready() and not caller.is_model_ready("rows")
        for _ in range(3):
            await_version(caller, model.publish(share=0.5))
        last_two = [str(model[2]), str(model[3])]
        wait_until(lambda: caller.get_model_metadata("rows").versions == last_two, "the first is given up")
        assert [model.check_answer(look_up(caller, version=it)) for it in (*last_two, "")] == [
            model[2],
            model[3],
            model[3],
        ]
        dense = caller.infer("dense", [], last_two[0], request_id="mine")
        assert dense.as_numpy("bias").tolist() == [[2] * 3] * 2
        assert (dense.get_response().id, dense.get_response().parameters["step"].int64_param) == ("mine", 20)
        outputs = caller.get_model_metadata("rows").outputs
        assert {it.name: list(it.shape) for it in outputs} == {name: [-1, dim] for name, dim in DIMS.items()}
        assert caller.is_server_ready() and caller.get_server_metadata().name == "embank"
        for version in model[1], 99:
            with refused("NOT_FOUND", "not held"):
                look_up(caller, version=version)
        assert nodes[0].stop() == 0


def test_the_check_catches_a_reader_that_mixes_versions_when_that_is_planted(model, tmp_path):
    env = {"PYTHONPATH": str(PLANTED), "EMBANK_PLANTED": "reader-mixes-versions"}
    with readers(tmp_path, model.url, 1, env=env) as [node]:
        for _ in range(2):
            await_version(connect(node), model.publish())
        with pytest.raises(AssertionError, match=f"not the rows of version {model[1]}"):
            model.check_answer(look_up(connect(node), version=model[1]))


def test_a_version_too_large_to_keep_apart_takes_the_place_of_the_last(model, tmp_path):
    model.publish(share=1)
    with readers(tmp_path, model.url, 1, "--memory", "600kB") as [node]:
        caller = connect(node)
        for share, places in (0.01, [1, 2]), (1, [3]), (0.01, [3, 4]):
            await_version(caller, model.publish(share))
            versions = [str(model[it]) for it in places]
            assert caller.get_model_metadata("rows").versions == versions
            assert [str(model.check_answer(look_up(caller, version=it))) for it in versions] == versions


def test_ids_of_every_type_and_shape(model, tmp_path):
    rows = model.rows[model.publish(share=1)]["ads"]
    with readers(tmp_path, model.url, 2) as nodes:
        caller = connect(nodes[0])
        for datatype, first in ("INT64", -12), ("UINT64", -12), ("INT32", -12), ("UINT32", 0):
            for shape in (24,), (2, 3, 4), (0, 5), ():
                ids = np.arange(first, first + np.prod(shape, dtype=int)).reshape(shape)
                got = caller.infer("rows", [tensor("ads", ids.astype(datatype.lower()), datatype)]).as_numpy(
                    "ads"
                )
                assert got.shape == (*shape, 8) and (got == rows[ids - IDS[0]]).all()
        most = np.resize(IDS, 2**18)
        assert (caller.infer("rows", [tensor("ads", most)]).as_numpy("ads") == rows[most - IDS[0]]).all()
        only = look_up(caller, outputs=[triton.InferRequestedOutput("users")]).get_response().outputs
        assert [it.name for it in only] == ["users"]

        # KServe's client lists the elements.
        listed = {"name": "ads", "datatype": "INT64", "shape": [2], "contents": {"int64_contents": IDS[:2]}}
        answer = caller._client_stub.ModelInfer(ModelInferRequest(model_name="rows", inputs=[listed]))
        assert answer.raw_output_contents == [rows[:2].tobytes()]
        with pytest.raises(grpc.RpcError, match="one entry for each input"):
            request = ModelInferRequest(model_name="rows", inputs=[listed], raw_input_contents=[b"", b""])
            caller._client_stub.ModelInfer(request)


def test_bad_requests_get_clear_errors(model, tmp_path):
    model.publish()
    with Node(tmp_path / "reader", ["serve", model.url, "--part", "1/2"]) as node:
        caller, ids = connect(node), IDS[:4]
        for inputs, complaint in [
            ([], "at least one table"),
            ([tensor("nope", ids)], 'no table "nope", but .*ads'),
            ([tensor("ads", ids)] * 2, "twice"),
            ([tensor("ads", ids.astype(np.float32), "FP32")], "must be INT64"),
            ([tensor("ads", ids).set_shape([5])], "must have 5 elements"),
            ([tensor("ads", ids).set_shape([-1])], "negative"),
            ([tensor("ads", ids).set_shape([2**62, 2**62])], "limit of 262144 ids"),
            ([tensor(name, np.zeros(2**17 + 1, np.int64)) for name in DIMS], "limit of 262144 ids"),
        ]:
            with refused("INVALID_ARGUMENT", complaint):
                caller.infer("rows", inputs)
        for code, complaint, call in [
            ("OUT_OF_RANGE", "too large", lambda: look_up(caller, np.zeros(2**20, np.int64))),
            ("NOT_FOUND", "no model", lambda: caller.infer("ads", [tensor("ads", ids)])),
            ("NOT_FOUND", "no model", lambda: caller.get_model_metadata("ads")),
            ("INVALID_ARGUMENT", "not a version", lambda: look_up(caller, version="latest")),
            ("INVALID_ARGUMENT", "no inputs", lambda: caller.infer("dense", [tensor("ads", ids)])),
            (
                "INVALID_ARGUMENT",
                "needs an input",
                lambda: look_up(caller, outputs=[triton.InferRequestedOutput("x")]),
            ),
            ("FAILED_PRECONDITION", "--peers", lambda: look_up(caller)),
            ("UNIMPLEMENTED", "not a call", caller.get_model_repository_index),
        ]:
            with refused(code, complaint):
                call()
        own = embank.serving.Reader(model.url, table="ads", part=(1, 2)).covers(IDS)
        assert (
            caller.infer("rows", [tensor("ads", IDS[own])]).as_numpy("ads")
            == model.rows[model[1]]["ads"][own]
        ).all()


def test_a_peer_that_follows_another_model_gives_no_rows(model, tmp_path):
    model.publish()
    number = embank.serving.publish(other := model.url.with_name("other"), model.tables, dtype="f32")
    (other / f"version-{number}.json").rename(other / f"version-{model[1]}.json")  # As if in the same moment.
    with readers(tmp_path, model.url, 2) as nodes:
        nodes[1].kill()
        with refused("UNAVAILABLE", f"part 1/2, at {nodes[1].address}"):
            look_up(connect(nodes[0]))
        nodes[1].args[1] = str(other)
        nodes[1].start()
        with refused("FAILED_PRECONDITION", f"version {model[1]} is another"):
            look_up(connect(nodes[0]))


def test_tls_and_a_token(model, tmp_path):
    model.publish()
    authority = Authority(tmp_path / "authority")
    certificate, key = authority.issue("reader")
    flags = "--tls-ca", authority.certificate, "--tls-cert", certificate, "--tls-key", key
    with readers(tmp_path, model.url, 2, *flags, env={"EMBANK_READER_TOKEN": "sesame"}) as nodes:
        caller = connect(nodes[0], ssl=True, root_certificates=str(authority.certificate))
        assert model.check_answer(look_up(caller, headers={"authorization": "Bearer sesame"})) == model[1]
        assert caller.is_server_ready()
        with refused("UNAUTHENTICATED", "token is wrong"):
            look_up(caller, headers={"authorization": "Bearer barley"})
        for call in look_up, lambda it: it.infer("dense", []), lambda it: it.get_model_metadata("rows"):
            with refused("UNAUTHENTICATED", "needs a token"):
                call(caller)
        with refused("UNAVAILABLE", "."):
            connect(nodes[0]).is_server_live()


def test_settings_that_cannot_work_end_the_command(model, tmp_path):
    model.client.export("ads", tmp_path / "exported")
    for args, complaint in [
        ([model.url, "--part", "4/4"], "counted from 0"),
        ([model.url, "--part", "0/2", "--peers", "127.0.0.1:0"], "all 2 parts"),
        ([tmp_path / "exported"], "has an export"),
    ]:
        done = run_embank("serve", *args)
        assert done.returncode in (1, 2) and complaint in done.stderr


def test_the_part_that_holds_row_zero_answers_for_ids_beyond_num_embeddings(model, tmp_path):
    client, url = model.client, model.url
    table, ids = client.table("bounded", dim=2), np.arange(40)
    table.overwrite(ids[:10], rows := np.arange(20, dtype=np.float32).reshape(10, 2) + 1)
    client._num_embeddings["bounded"] = 10  # As `embank.torchrec` does.
    number = embank.serving.publish(url, [table], dtype="f32")
    with readers(tmp_path, url, 3) as nodes:
        for caller in map(connect, nodes):
            await_version(caller, number)
        for caller in map(connect, nodes):
            found = caller.infer("rows", [tensor("bounded", ids)]).as_numpy("bounded")
            np.testing.assert_array_equal(found, rows[np.where(ids < 10, ids, 0)])


def test_a_reader_takes_the_tokens_of_the_teams_that_may_read_its_model(tmp_path):
    with Shared(tmp_path) as shared, shared.connect(shared.token(owns="prod"), "prod") as client:
        (model := Model(client, shared.root / "prod/served")).publish()
        ours, theirs = shared.token(owns="exp", reads="prod"), shared.token(owns="exp", reads="prod/other")
        env = {name: it for name, it in shared.env.items() if "TLS" in name} | {
            "EMBANK_READER_TOKEN": "sesame"
        }
        flags = "--cluster", shared.address, "--namespace", "prod"
        with readers(tmp_path, model.url, 2, *flags, env=env) as nodes:
            caller = connect(nodes[0], ssl=True, root_certificates=str(shared.files["TLS_CA"]))

            def answer(token):
                try:
                    return model.check_answer(look_up(caller, headers={"authorization": f"Bearer {token}"}))
                except InferenceServerException as error:
                    return str(error)

            assert answer(ours) == model[1] and "may not read" in answer(theirs)
            shared.run("token revoke", ours)
            wait_until(lambda: "revoked" in str(answer(ours)), "the reader refuses it")
