"""Records what `embank serve` answers through Triton's own client, and what the listed saves hold."""

import os
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import tritonclient.grpc as triton
from tritonclient.utils import InferenceServerException

import embank
from embank.serving import Reader
from testing.audit.record import Recorder
from testing.audit.saves import ledger

_CHANNEL = [("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 200)]


class Scorer:
    def __init__(self, recorder: Recorder, model: ledger.Model, readers: list[str]) -> None:
        self._call, self._model = partial(recorder.call, model=model.name), model
        self._draw = np.random.default_rng()
        self._saves_read: set[embank.Save] = set()
        tls: dict[str, Any] = {}
        self._headers = {}
        if authority := os.environ.get("EMBANK_TLS_CA"):
            token = Path(authority).with_name("reader-token").read_text().strip()
            tls = {"ssl": True, "root_certificates": authority}
            self._headers = {"authorization": f"Bearer {token}"}
        self._readers = [triton.InferenceServerClient(it, channel_args=_CHANNEL, **tls) for it in readers]

    def run(self) -> None:
        """Until it is killed. It keeps to a version for a while, so that newer ones arrive meanwhile."""
        print("ready", flush=True)
        newest = 0
        while True:
            with suppress(InferenceServerException):
                version = self._take_dense_weights()
                for asked in (None, *[version] * 6):
                    self._look_up(asked)
                    if version > newest:
                        print("a new version is served", flush=True)
                        newest = version
                    time.sleep(0.04)
            for drained in (True, False):
                self._read_saves(self._model.saves(drained))
            time.sleep(0.02)

    def _take_dense_weights(self) -> int:
        with self._call("dense answer") as got:
            answer = self._infer(got, "dense", [], None)
            got.update(name="{}:{}".format(*answer.as_numpy("mark")), ledger=answer.as_numpy("ledger"))
        return int(got["version"])

    def _look_up(self, version: int | None) -> None:
        groups, tables = self._some_groups(), self._model.tables
        ids = ledger.ids(groups)
        inputs = [triton.InferInput(it, [len(ids)], "INT64").set_data_from_numpy(ids) for it in tables]
        with self._call("rows answer", asked=version, groups=groups) as got:
            answer = self._infer(got, "rows", inputs, version)
            got["found"] = np.stack([ledger.extremes(answer.as_numpy(it)) for it in tables])

    def _infer(self, got: dict[str, Any], name: str, inputs: list[Any], version: int | None) -> Any:
        reader = self._readers[self._draw.integers(len(self._readers))]
        try:
            answer = reader.infer(name, inputs, str(version or ""), headers=self._headers)
        except InferenceServerException as error:
            got["status"] = error.status().removeprefix("StatusCode.")
            raise
        response = answer.get_response()
        got.update(version=int(response.model_version), step=response.parameters["step"].int64_param)
        return answer

    def _read_saves(self, folder: Path) -> None:
        for save in [it for it in embank.saves(folder) if it not in self._saves_read]:
            self._saves_read.add(save)
            groups = self._some_groups(128)
            ids, facts = ledger.ids(groups), {"name": save.values["name"], "groups": groups}
            with suppress(embank.Error), self._call("saved rows", **facts) as got:
                try:
                    reader = Reader(save, ids=ids)
                finally:
                    got["is_listed"] = save in embank.saves(folder)
                rows = [reader.lookup(ids, table=it) for it in self._model.tables]
                got["found"] = np.stack([ledger.extremes(it) for it in rows])

    def _some_groups(self, count: int = 12) -> ledger.Groups:
        return np.unique([0, 1, *self._draw.integers(ledger.GROUPS, size=count)])
