"""Where a loaded model's versions come from: files that this process reads, or ``embank serve``."""

from __future__ import annotations

import json
import math
import os
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from embank import Batch, Denied, Error, Unavailable
from embank._batch import Values
from embank.serving import Reader
from embank.torch.modules._uses import Use

MOST_IDS = 1 << 18
"""In one call of ``embank serve``."""
MOST_BYTES = 1 << 30
"""In one of its answers."""


class VersionGone(Unavailable):
    """The readers have given the version up, for a later one or for a pin."""


@dataclass
class Version:
    number: int
    step: int | None
    dims: dict[str, int]
    dense: dict[str, NDArray[Any]]
    noted_uses: str | None

    @cached_property
    def uses(self) -> list[Use]:
        """One of 0.5, or of ``embank.serving.publish``, has only its tables' widths."""
        noted = self.noted_uses and json.loads(self.noted_uses)
        return noted or [Use(table=name, dim=dim) for name, dim in self.dims.items()]


class Files:
    def __init__(self, url: str, number: int | None) -> None:
        self._reader = Reader(url, version=number)
        if not self._reader.versions:
            raise ValueError(f"{url} has no versions: write them with embank.torch.publish")

    @property
    def is_stale(self) -> bool:
        return self._reader.is_stale

    def other_than(self, in_use: int | None) -> Version | None:
        """The version to score with, unless that is the one ``in_use``. One thread at a time calls this."""
        reader = self._reader
        if in_use is not None:
            reader._reader.refresh(in_use)
        if (number := reader.versions[-1]) == in_use:
            return None
        return Version(number, reader.step, reader.tables, reader.dense(), reader._reader.uses(number))

    def rows(self, version: int, table: str, ids: NDArray[np.int64]) -> Values:
        try:
            return self._reader.lookup(ids, table=table, version=version)
        except ValueError as error:
            raise (error if version in self._reader.versions else VersionGone(str(error))) from None


class Service:
    def __init__(self, client: Any, number: int | None, token: str | None, timeout: float) -> None:
        import tritonclient.grpc as triton

        self._triton, self._named, self.is_stale = triton, "" if number is None else str(number), False
        self._client = triton.InferenceServerClient(client) if isinstance(client, str) else client
        headers = {"authorization": f"Bearer {token}"} if token else None
        self._options = {"headers": headers, "client_timeout": timeout}
        self._dims: dict[str, int] = {}
        """Each table's greatest width in any version so far."""

    def calls_for(self, lookups: list[tuple[str, NDArray[np.int64]]]) -> int:
        """So many keep within the limits, if each has an equal share of the ids."""
        ids = sum(len(it) for _, it in lookups)
        size = sum(4 * len(it) * self._dims.get(table, 0) for table, it in lookups)
        return max(ids // MOST_IDS, 2 * size // MOST_BYTES) + 1

    def other_than(self, in_use: int | None) -> Version | None:
        describe = partial(self._call, self._client.get_model_metadata)
        number = int(self._named or max(map(int, describe("dense").versions)))
        if number == in_use:
            return None
        dims = {it.name: it.shape[-1] for it in describe("rows", str(number)).outputs}
        self._dims.update((name, max(dim, self._dims.get(name, 0))) for name, dim in dims.items())
        groups, size, dense = [list[Any]()], 0, dict[str, NDArray[Any]]()
        for it in describe("dense", str(number)).outputs:
            own = math.prod(it.shape) * np.dtype(self._triton.triton_to_np_dtype(it.datatype)).itemsize
            if (size := size + own) > MOST_BYTES and groups[-1]:
                groups, size = [*groups, []], own
            groups[-1].append(self._triton.InferRequestedOutput(it.name))
        for group in groups:
            found = (answer := self._infer("dense", [], number, group)).get_response()
            dense |= {it.name: answer.as_numpy(it.name).copy() for it in found.outputs}
        step = found.parameters["step"].int64_param if "step" in found.parameters else None
        uses = found.parameters["uses"].string_param if "uses" in found.parameters else None
        return Version(number, step, dims, dense, uses)

    def rows(self, version: int, table: str, ids: NDArray[np.int64]) -> Values:
        parts = np.array_split(ids, self.calls_for([(table, ids)]))
        found = [self.rows_at_once(version, [(table, it)])[0] for it in parts]
        return found[0] if len(found) == 1 else np.concatenate(found)

    def rows_at_once(self, version: int, lookups: list[tuple[str, NDArray[np.int64]]]) -> list[Values]:
        by_table: dict[str, list[NDArray[np.int64]]] = {}
        for table, ids in lookups:
            by_table.setdefault(table, []).append(ids)
        batches = {table: Batch(np.concatenate(its)) for table, its in by_table.items()}
        inputs = [
            self._triton.InferInput(table, [len(it)], "UINT64").set_data_from_numpy(it.distinct)
            for table, it in batches.items()
        ]
        answer, found = self._infer("rows", inputs, version), {}
        for table, its in by_table.items():
            rows = answer.as_numpy(table).take(batches[table].inverse, axis=0)
            found[table] = iter(np.split(rows, np.cumsum([len(it) for it in its[:-1]], dtype=int)))
        return [next(found[table]) for table, _ in lookups]

    def _infer(self, model: str, inputs: list[Any], version: int, outputs: list[Any] | None = None) -> Any:
        answer = self._call(self._client.infer, model, inputs, str(version), outputs)
        self.is_stale = bool(answer.get_response().parameters["is_stale"].int64_param)
        return answer

    def _call(self, method: Callable[..., Any], *args: Any) -> Any:
        try:
            return method(*args, **self._options)
        except self._triton.InferenceServerException as error:
            kinds = {"NOT_FOUND": VersionGone, "UNAUTHENTICATED": Denied, "PERMISSION_DENIED": Denied}
            kinds |= dict.fromkeys(["UNAVAILABLE", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED"], Unavailable)
            kind = kinds.get(str(error.status()).removeprefix("StatusCode."), Error)
            raise kind(f"embank serve: {error.message()}") from None


def open_source(url: Any, number: int | None, token: str | None, timeout: float) -> Files | Service:
    if hasattr(url, "infer"):
        return Service(url, number, token, timeout)
    if (url := os.fspath(url)).startswith("grpc://"):
        return Service(url.removeprefix("grpc://"), number, token, timeout)
    return Files(url, number)
