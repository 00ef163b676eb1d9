"""As for TorchRec's fused tables, each backward pass is a step, and a script need not call any optimizer."""

from __future__ import annotations

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import contextmanager
from typing import Any

from torch import nn
from torchrec.distributed import comm_ops
from torchrec.optim.fused import FusedOptimizer

import embank.torch
from embank.torch._errors import discarding_updates
from embank.torch._tracing import backward_pass
from embank.torch.ranks._ranks import Ranks
from embank.torch.saves._table_checkpoint import banks_of
from embank.torchrec._optimizer_state import TableState
from embank.torchrec._tables import Moved


class _FusedOptimizer(embank.torch.Optimizer):
    _is_fused = True


class Steps:
    """Drives one ``embank.torch.Optimizer`` for all of a model's collections.

    A backward pass pushes its gradients. The step is finished, and raises its errors, in the fused
    optimizer's ``step()``, or else before the tables are next used.
    """

    def __init__(self, tables: nn.Module) -> None:
        self.ranks = Ranks(None)
        self.optimizer: embank.torch.Optimizer | None = None
        self.divisor = 1
        """What the sum of the ranks' gradients is divided by."""
        self._tables, self._groups = tables, dict[str, Any]()
        self._unfinished: int | None = None
        self._is_drained = True
        self._failure: Future[None] | None = None
        """The failure of the last pass's push, until it has been raised."""

    def begin_training(self) -> None:
        """A sharder is never told that it has seen the last collection, so the first batch calls this."""
        average = comm_ops.GRADIENT_DIVISION
        with embank.torch.accept_current_rows():
            self.optimizer = _FusedOptimizer(self._tables, average=average, group=self.ranks.group)
        assert self.optimizer._early
        self.optimizer._early.on_error = self._keep_failure
        self.divisor = self.ranks.size if average else 1
        self._groups = {it["table"]: it for it in self.optimizer.param_groups}

    def before_gradient(self, rates: Rates) -> None:
        if self._unfinished != (now := backward_pass()):
            self.finish()
            self._unfinished, self._is_drained = now, False
        for name, rate in rates.for_pass(now):
            self._groups[name]["lr"] = rate

    def finish(self) -> None:
        """After an error of the cluster's, the next call tries again."""
        if (
            self._unfinished in (None, backward_pass()) or self.optimizer is None
        ):  # A pass may repeat lookups.
            return
        if self._failure:
            banks_of(self._tables)[0].client._background.note_told(self._failure)
            self._failure = None
        try:
            self.optimizer.step()
        except ValueError as error:
            self.optimizer.zero_grad()
            self.optimizer.step()
            self._unfinished = None
            raise ValueError(
                "the tables on the cluster have skipped the last backward pass, on all ranks. TorchRec's own "
                f"tables have not. The reason: {str(error).partition('. ')[0]}."
            ) from error
        self._unfinished = None

    def raise_failure(self) -> None:
        if self._failure:
            self.finish()

    def _keep_failure(self, error: Exception) -> None:
        """If this was the script's last pass, closing the client raises it."""
        self._failure = Future()
        self._failure.set_exception(error)
        banks_of(self._tables)[0].client._background.add(self._failure, "the last backward pass")

    @contextmanager
    def abandoning(self) -> Iterator[None]:
        """Around a call that replaces the rows. If that fails, it matters that the last pass has."""
        with discarding_updates() as losses:
            try:
                self.finish()
            except (embank.Error, ValueError) as lost:
                losses.append(lost)
            self._unfinished = None
            if self.optimizer and self.optimizer._early:
                self.optimizer._early.forget()
                self.optimizer.zero_grad()
            yield

    def drain(self) -> None:
        self.finish()
        if self.optimizer and not self._is_drained:
            self.optimizer.drain()
        self._is_drained = True


class Rates(FusedOptimizer):  # type: ignore[misc]
    """A parameter group for each rule of a collection. As in TorchRec, ``step`` and ``zero_grad`` read it."""

    def __init__(self, moved: Sequence[Moved], finish: Callable[[], None]) -> None:
        by_rule: dict[object, list[Moved]] = {}
        for it in moved:
            by_rule.setdefault((it.table.optimizer, it.settings["learning_rate"]), []).append(it)
        self._tables, self._finish = list(by_rule.values()), finish
        self._rates = {it: float(it.settings["learning_rate"]) for it in moved}
        self._twins: list[tuple[int, Any]] = []
        self.counts_steps = any(isinstance(it.table.optimizer, embank.Adam) for it in moved)
        self.passes, self._latest_pass = 0, object()
        self.states = {it: TableState() for it in moved}
        stand_ins = {it.key: state.stand_in() for it, state in self.states.items()}
        groups = ((its, self._rates[its[0]]) for its in self._tables)
        super().__init__(
            stand_ins, {}, [{"params": [stand_ins[it.key] for it in its], "lr": lr} for its, lr in groups]
        )

    def step(self, closure: Any = None) -> None:
        self._finish()
        self.zero_grad()

    def zero_grad(self, set_to_none: bool = False) -> None:
        for number, twin in self._twins:
            ours, theirs = self.param_groups[number]["lr"], twin.param_groups[0]["lr"]
            if not math.isclose(ours, theirs, rel_tol=1e-4):  # FBGEMM has rounded its first rate.
                raise ValueError(
                    f"{[it.config.name for it in self._tables[number]]} have a parameter group of their own "
                    f"on the cluster. Its rate is {ours}, but the one that they came from has {theirs}. Set "
                    "the rate in all of model.fused_optimizer.param_groups, and not by a group's position."
                )
        for its, group in zip(self._tables, self.param_groups, strict=True):
            self._rates.update(dict.fromkeys(its, float(group["lr"])))

    def keep_level_with(self, twin: Any, settings: Mapping[str, Any]) -> None:
        """``twin`` is TorchRec's optimizer of tables with these settings, which might have had ours too."""
        self._twins += [(at, twin) for at, its in enumerate(self._tables) if its[0].settings == settings]

    def of_table(self, moved: Moved) -> FusedOptimizer:
        return _TableRate(self._rates, moved)

    def set_optimizer_step(self, step: int) -> None:
        self.passes = step

    def update_hyper_parameters(self, params_dict: dict[str, Any]) -> None:
        if others := params_dict.keys() - {"lr"}:
            raise ValueError(f"{sorted(others)} cannot change while tables on the cluster are being trained")
        self._rates.update({it: params_dict.get("lr", rate) for it, rate in self._rates.items()})

    def for_pass(self, number: object) -> list[tuple[str, float]]:
        """Each table's name and rate."""
        self.passes, self._latest_pass = self.passes + (number != self._latest_pass), number
        for state in self.states.values():
            state.was_loaded = False
        rates = []
        for it, rate in self._rates.items():
            if isinstance(rule := it.table.optimizer, embank.Adam):
                first, second = (1 - beta**self.passes for beta in rule.betas)
                rate *= math.sqrt(second) / first
            rates.append((it.table.name, rate))
        return rates


class _TableRate(FusedOptimizer):  # type: ignore[misc]
    """A parameter's own optimizer in backward. As in TorchRec, the optimizer that is called last decides."""

    def __init__(self, rates: dict[Moved, float], moved: Moved) -> None:
        self._rates, self._moved = rates, moved
        super().__init__({}, {}, [{"params": [], "lr": rates[moved]}])

    def step(self, closure: Any = None) -> None:
        self.zero_grad()

    def zero_grad(self, set_to_none: bool = False) -> None:
        self._rates[self._moved] = float(self.param_groups[0]["lr"])
