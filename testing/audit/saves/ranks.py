"""One recording rank. It rolls back to a save, and then trains, saves and publishes until told otherwise.

SIGUSR1 to rank 0 makes the job only train from then on. SIGTERM makes it drain and leave.
"""

import os
import random
import signal
import time
import traceback
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, cycle
from typing import Any

import numpy as np
import torch
import torch.distributed as dist

import embank
import embank.torch
from testing.audit.record import Recorder
from testing.audit.saves import ledger

_TIMEOUT_S = 40.0
_STEPS_A_TURN = ledger.WRITE_BOUND + 1


class _Net(torch.nn.Module):
    ledger: torch.Tensor
    mark: torch.Tensor
    """The attempt and the step, which name a save or a version in the record."""

    def __init__(self, tables: list[embank.Table]) -> None:
        super().__init__()
        self.tables = torch.nn.ModuleList(embank.torch.Embedding(table) for table in tables)
        self.register_buffer("ledger", torch.zeros(ledger.GROUPS, ledger.COLUMNS))
        self.register_buffer("mark", torch.zeros(2, dtype=torch.int64))


class Rank:
    def __init__(self, recorder: Recorder, model: ledger.Model, attempt: int, rank: int) -> None:
        self._call = partial(recorder.call, model=model.name, attempt=attempt, rank=rank)
        self._model, self._attempt, self._rank = model, attempt, rank
        self._draw = random.Random(f"{model.name} {attempt}")  # The same on all ranks.
        self._order, self._step = "save", 0
        self._recent: deque[ledger.Values] = deque(maxlen=ledger.WRITE_BOUND + 1)
        signal.signal(signal.SIGUSR1, lambda *_: setattr(self, "_order", "train"))
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "_order", "leave"))

    def run(self, address: str, goes_far_back: bool) -> None:
        try:
            self._join(address)
            print("ready", flush=True)
            self._resume(goes_far_back)
            self._train()
        except Exception:
            traceback.print_exc()
            os._exit(1)

    def _join(self, address: str) -> None:
        os.environ["GLOO_SOCKET_IFNAME"] = "eth0"
        torch.set_num_threads(1)
        store = f"file://{self._model.folder}/group-{self._attempt}"
        dist.init_process_group("gloo", store, rank=self._rank, world_size=ledger.RANKS)
        cache = embank.CacheConfig(wire="f32", shared=None if self._draw.random() < 0.3 else False)
        self._client = embank.connect(address, timeout=_TIMEOUT_S, cache=cache)
        self._net = _Net(self._model.open(self._client))
        self._optimizer = embank.torch.Optimizer(self._net, average=False)
        self._state: dict[str, Any] = {"model": self._net, "optimizer": self._optimizer}

    def _resume(self, goes_far_back: bool) -> None:
        chosen = embank.saves(self._model.saves())[0] if goes_far_back else None
        dist.barrier()
        with self._call("roll back", asked=chosen and chosen.values["name"]) as got:
            saved = embank.torch.resume(chosen or self._model.saves(), self._state, tables="roll back")
            got.update(name=saved["name"] if saved else None, ledger=self._ledger())
        self._step = int(self._net.mark[1])
        self._read()
        if goes_far_back or not saved:
            self._write("save", wait=True)

    def _train(self) -> None:
        turns = [partial(self._write, kind, wait) for kind in ("save", "publish") for wait in (False, True)]
        turns.append(partial(self._write, "save", wait=False, drain=False))
        with ThreadPoolExecutor(4) as self._waiters:
            order = self._draw.sample(turns, len(turns))
            # After the first pass, each takes another kind twice running.
            passes = [order[: twice + 1] + order[twice:] for twice in range(len(order))]
            for write in cycle(chain(order, *passes)):
                if self._take_steps() != "save":
                    break
                write()
        print("only training", flush=True)
        while self._take_steps() == "train":
            pass
        with self._call("model's drain"):
            self._optimizer.drain()
        self._read()
        self._client.close()
        dist.destroy_process_group()

    def _take_steps(self) -> str:
        """Returns rank 0's order."""
        for _ in range(_STEPS_A_TURN):
            with self._call("model's step", step=self._step):
                self._take_step()
            time.sleep(0.01)
        order = [self._order]
        dist.broadcast_object_list(order)
        return order[0]

    def _take_step(self) -> None:
        entries = [ledger.entry(self._attempt, self._step, rank) for rank in range(ledger.RANKS)]
        groups, added = entries[self._rank]
        pull = torch.from_numpy(np.repeat(-added, ledger.GROUP_ROWS, axis=0))[:, None]
        self._optimizer.zero_grad()
        rows = torch.cat([table(torch.from_numpy(ledger.ids(groups))) for table in self._net.tables], dim=1)
        torch.autograd.backward((rows.reshape(len(rows), -1, ledger.COLUMNS) * pull).sum())
        self._optimizer.step()
        for groups, added in entries:
            self._net.ledger.numpy()[groups] += added
        self._recent.append(self._ledger())
        self._step += 1

    def _write(self, kind: str, wait: bool, drain: bool = True) -> None:
        name = f"{self._attempt}:{self._step}"
        self._net.mark.numpy()[:] = self._attempt, self._step
        facts = {"name": name, "wait": wait, "drain": drain}
        options: dict[str, Any] = {"wait": wait, "keep": ledger.KEEP}
        least = self._ledger() if drain else self._recent[0]
        with self._call(kind, step=self._step, ledger=self._ledger(), least=least, **facts):
            if wait:
                print(f"{kind} that waits", flush=True)
            if kind == "save":
                folder, state = self._model.saves(drain), self._state | {"name": name}
                # No attempt resumes from the undrained saves, and a roll-back lowers the step.
                outcome = embank.torch.save(folder, state, drain=drain, overwrite=not drain, **options)
            else:
                outcome = embank.torch.publish(self._model.versions, self._net, dtype="f32", **options)
        if wait:
            self._await_outcome(kind, lambda: outcome, facts)
        else:
            print(f"{kind} in the background", flush=True)
            self._waiters.submit(self._await_outcome, kind, outcome.result, facts)

    def _await_outcome(self, kind: str, result: Callable[[], Any], facts: dict[str, Any]) -> None:
        with self._call(f"end of {kind}", **facts) as got:
            got["number"] = result().id if kind == "save" else result()
        if facts["drain"] and not facts["wait"]:
            print(f"{kind} has ended", flush=True)

    def _read(self) -> None:
        if self._rank == 0:
            with self._call("model's rows", ledger=self._ledger()) as got:
                got["found"] = np.stack([ledger.read_all(self._client, it) for it in self._model.tables])
        dist.barrier()

    def _ledger(self) -> ledger.Values:
        return self._net.ledger.numpy().copy()
