"""The optimizer that pushes a step's gradients."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.algorithms.join import Join, Joinable, JoinHook

from embank import Batch, Client, Error, Job, Table
from embank._client import TrackedUpdates
from embank.torch import _ddp, _fsdp, _handed_out, _shutting_out  # noqa: F401 (`_ddp` only sets hooks)
from embank.torch._anchor import WeightError, agree_on_tags, put_back
from embank.torch._converted import Converted, refuse_dead_copies, replace_old_weights
from embank.torch._dense import Settings, refuse_closures, step_dense, unscale_as_asked
from embank.torch._device import download
from embank.torch._exchange import Exchange
from embank.torch._finetuning import follow_rates, watch_finetuning
from embank.torch._gradients import BackwardPass, RowGradient, check_anchors, merge
from embank.torch._groups import Group, Groups
from embank.torch._in_backward import ROWS_HAVE_STEPPED, UNSOUND, EarlyPush
from embank.torch._job import Membership, end_earlier_jobs
from embank.torch._join import EmptySteps
from embank.torch._optimizer_state import (
    agree_on_old_state,
    before_push,
    load_state,
    refuse_old_state,
    state_of,
    tables_to_check,
)
from embank.torch._ranks import Ranks
from embank.torch._sharded import is_managed, is_sharded, refuse_unsupported
from embank.torch._step_hooks import EarlyHooks
from embank.torch._table_checkpoint import first_step_of
from embank.torch._table_module import identity, table_modules
from embank.torch._vote import Vote

# A little less than a table accepts, since DDP may reduce in half precision.
_LARGEST_GRADIENT = 0.9e12


class Optimizer(torch.optim.Optimizer, Joinable):
    """Pushes the gradients of every table in ``model``, and steps ``dense`` too if it is given one.

    The rule (SGD, Adagrad, ...) and its state belong to the table and run on the shards. Here each
    table has a parameter group whose ``lr`` goes out with every push, so schedulers work. Its momentum,
    which ``OneCycleLR`` sets, has no effect, and under ``step_all_rows`` with Adam a change of it raises.

    A new optimizer does not reset that state. If this client has trained a table and then loaded other rows
    into it, its first step raises ``RowsMismatch``, unless it was made inside :func:`accept_current_rows`
    or has loaded a state.

    In a process group of several ranks it declares a job, in which the ranks of each host share a cache.
    **Every rank must then make it, and call** :meth:`step` **and** :meth:`drain` **equally often.** If ranks
    may run out of data, list it in PyTorch's ``Join`` after the model. A later optimizer over any of the same
    tables ends this one's job. Without a process group, it steps the job that you have declared, if any.

    Args:
        model: Any module that holds ``embank.torch`` modules, wrapped in DDP or compiled or not. The
            tables that are trained must be those of one client. In a process group frozen ones must too.
        dense: The optimizer of the model's other weights. Its parameter groups come before the tables',
            and any that are added later after them. ``step``, ``zero_grad`` and ``state_dict`` cover
            both. Give schedulers the result. If it was made before :func:`convert`, it gets the converted
            model's parameters.
        lr: Replaces the rates that the tables were created with.
        average: Divides gradients by the number of ranks, as DDP does with the dense ones, or by FSDP2's
            own factor. Turn it off if the loss is already divided by the global batch size.
        group: The ranks that train together. By default, all of ``torch.distributed``.
        synchronous: Turn it off for ranks that never wait for each other, and so do not use DDP. Each then
            has a cache of its own and may take any number of steps. Training is neither exact nor repeatable.
        in_backward: Pushes the rows' gradients as soon as ``backward()`` has computed them, so that the
            cache and the network work on them during DDP's all-reduce and the dense optimizer's step. Every
            backward pass is then a step for the rows: their gradients cannot be accumulated, clipped, scaled
            or dropped. Call :meth:`step` all the same. It raises any error of the push. The ranks of a
            synchronous job first agree that all their gradients are finite. If you can, make the optimizer
            before wrapping ``model`` in DDP: the all-reduce then starts without waiting for the rows'
            gradients.
    """

    # GradScaler then calls step() after an overflow too, which lets it drop the bad gradients
    # even in a loop that relies on model.zero_grad().
    _step_supports_amp_scaling = True

    def __init__(
        self,
        model: nn.Module,
        *,
        dense: torch.optim.Optimizer | None = None,
        lr: float | None = None,
        average: bool = True,
        group: dist.ProcessGroup | None = None,
        # Running freely is off by default: see `JobSpec` in crates/cache/src/config.rs.
        synchronous: bool = True,
        # Off by default. Gain: the push overlaps DDP's all-reduce. Not measured on this design. On the
        # earlier one, a step took 60 ms against 69 (one run each, on a busy machine). Later fixes, probably
        # the ranks' vote before the push, made a job with it about 15% slower.
        # Why off: every backward pass is then a step for the rows, so accumulation, clipping and `GradScaler`
        # raise.
        # Turn on: under DDP with a long all-reduce, if you need none of those. Time it both ways.
        # Journal: journal/design/pytorch-job.md, journal/design/speed-after-the-fixes.md.
        in_backward: bool = False,
    ) -> None:
        if lr is not None and not lr >= 0:
            raise ValueError(f"lr must not be negative, but is {lr}")
        self._table_modules = table_modules(model)
        self._clients = list(dict.fromkeys(it.tables[0].client for it in self._table_modules))
        is_alone = len(self._clients) == 1 or Ranks(group).size == 1
        counted = (it for it in self._table_modules if it.anchor.requires_grad or not is_alone)
        self._client = _only_client(it.tables[0] for it in counted) or self._clients[0]
        """That of the tables that are trained."""
        self._trained_clients = set[Client]()
        self._finetuning_schedulers: Sequence[Any] = ()
        """Those that Lightning has for this, once a fine-tuning callback has begun an epoch."""
        # Modules with tied weights have one anchor and one gradient.
        self._owners = list({module._gradients: module for module in self._table_modules}.values())
        refuse_unsupported(model)
        refuse_dead_copies(model)
        watch_finetuning()
        if dense is not None:
            refuse_closures(dense)
            replace_old_weights(dense)
        held = {id(it) for group in dense.param_groups for it in group["params"]} if dense else set()
        by_identity: dict[object, _TableGradients] = {}
        for module in self._owners:
            module._gradients.has_optimizer = True
            if module._gradients.early_push:
                module._gradients.early_push.remove()
                module._gradients.early_push = None
            for table, gradient in zip(module.tables, module._gradients.by_table, strict=True):
                by_identity.setdefault(identity(table), _TableGradients(table)).parts.append(gradient)
            if isinstance(module, Converted) and module._steps_all_rows:
                by_identity[identity(module.tables[0])].all_rows = (
                    Batch(np.arange(len(module.weight))),
                    module,
                )
            if id(module.anchor) not in held:
                by_identity[identity(module.tables[0])].anchors.append(module.anchor)
        self._by_table = list(by_identity.values())
        self.tables = tuple(it.table for it in self._by_table)
        betas = dense.defaults.get("betas") if dense else None
        defaults = {"betas": betas} if betas else {"momentum": 0.0}
        self._groups = Groups()
        super().__init__([it.parameter_group(lr) for it in self._by_table], defaults)
        self._groups.complete(dense)
        Joinable.__init__(self)
        self.dense, self._early_hooks = dense, EarlyHooks()
        if dense is not None:
            # GradScaler must unscale the dense gradients. Under in_backward, step() must see it to refuse it.
            # After an overflow the scaler then skips step(), but on all ranks alike: see `anchor_gradient`.
            self._step_supports_amp_scaling = in_backward
            self._adopt(dense)
            dense.register_load_state_dict_post_hook(self._adopt)
        self._ranks = Ranks(group)
        self._averages = average
        all_rows = {it.table.name for it in self._by_table if it.all_rows}
        self._settings = Settings(self.tables, self._table_groups(), all_rows)
        self._pushed_rates = self._rates()
        numbers = {key: number for number, key in enumerate(by_identity)}
        self._numbers = [[numbers[identity(table)] for table in it.tables] for it in self._owners]
        for module, its in zip(self._owners, self._numbers, strict=True):
            is_shared = any(len(self._by_table[number].parts) > 1 for number in its)
            others = "other ranks" if self._ranks.size > 1 else "other modules" if is_shared else None
            module._gradients.other_parts = others
        self._early = None
        if in_backward:
            self._early = EarlyPush(model, self._table_modules, self._push_early, self._cast_vote)
        converted = (it for it in self._owners if isinstance(it, Converted))
        self._loadable = {it.tables[0].name for it in converted if it.weight.is_small}
        self._yet_to_step = tables_to_check(self)
        """The tables that PyTorch would now step from no state."""
        self._membership = None
        if self._ranks.size > 1:
            self._membership = Membership(self.tables, self._ranks, synchronous, first_step_of(self._owners))
            self._membership.assumes_all_ranks = average and group is None
            agree_on_tags(self._owners, [_fsdp.stepped_anchor(it) for it in self._owners], self._ranks.gather)
            agree_on_old_state(self)
            stepped = {it.table: it.all_rows for it in self._by_table if it.all_rows}
            self._membership.check_all_rows(
                {table: len(rows) for table, (rows, _) in stepped.items()},
                trained=[table for table, (_, module) in stepped.items() if module.anchor.requires_grad],
            )
        else:
            end_earlier_jobs(self.tables, self._ranks)
        self._ranks.on_all(self._begin_training) if self._membership else self._begin_training()
        for module in self._owners:
            module._gradients.membership = self._membership
            module._follow_rows()  # Until now any one rank may have loaded them.
        self._exchange = None
        if self._membership and synchronous:
            self._exchange = Exchange(self.tables, self._ranks, in_backward=in_backward)
            if self._early:
                self._early.vote = Vote(self._exchange, self._ranks)
        _fsdp.share_overflows(self._owners if self._exchange else [])

    @property
    def param_groups(self) -> list[Group]:
        """Those of ``dense``, and one for each table."""
        return self._groups.get()

    @param_groups.setter
    def param_groups(self, groups: list[Group]) -> None:
        self._groups.set(groups)

    @property
    def job(self) -> Job | None:
        """The job that the ranks are in, if there are several. A save or a restore begins a new one."""
        return self._membership.job if self._membership else None

    @torch.no_grad()
    def step(self, closure: Callable[[], Any] | None = None) -> Any:
        """Hands the pending gradients to their tables, which send them in the background.

        In a job each call is one step, even with no gradients or after an overflow. It waits only for this
        rank's previous step.

        A gradient is pushed once and then forgotten. If this raises, no table has accepted its gradient,
        and all are kept: call it again, after :meth:`zero_grad` if you want to drop them. A signal handler
        may raise, as on Ctrl-C, after they were accepted. They are then forgotten, so a second call does not
        push them again, but in a job it is another step: ``job.next_step`` tells.

        Args:
            closure: Computes the loss and its gradients, as for any optimizer.

        Raises:
            Unavailable: The previous step was not complete within the timeout. It names who is missing.
            JobEnded: Another rank of this host has closed its client, or has died.
            ValueError: A gradient of the rows is not finite, or is above 1e12. Under DDP or FSDP2 every rank
                raises.
        """
        result = None
        if closure is not None:
            with torch.enable_grad():
                result = closure()
        self._step_eagerly()
        return result

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _step_eagerly(self) -> None:
        Join.notify_join_context(self)
        BackwardPass.hand_over_early()
        found_inf = getattr(self, "found_inf", None)  # GradScaler sets it for the length of the call.
        timeout = self._client._options["timeout"]
        has_pushed = bool(self._early and self._early.end_step(found_inf is not None, timeout))
        if found_inf or self._has_overflowed():
            self.zero_grad()
            self._push(1)  # Other ranks may have had no overflow, and would wait for this step.
            self._finish_step()
            _handed_out.guard()
            return
        check_anchors(self._owners)
        for module in self._owners:
            if isinstance(module, Converted) and module._gradients.is_waiting:
                _handed_out.refuse_writes(module.weight)
        self._refuse_for_any_rank(has_pushed)
        with self._early_hooks.before_push(self.dense, self._owners) as rest_of_dense_step:
            self._check_settings(has_pushed)
            if not has_pushed:
                unscale_as_asked(self, self._owners)
                self._push(self._divisor())
            self._finish_step()
            if self.dense is not None:
                step_dense(self.dense, rest_of_dense_step, self._table_modules)
        _handed_out.guard()

    def zero_grad(self, set_to_none: bool = True) -> None:
        """Drops the gradients that have not been pushed."""
        super().zero_grad(set_to_none)
        for module in self._table_modules:
            module._gradients.discard()

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        if "table" in param_group:
            return super().add_param_group(param_group)
        if self.dense is None:
            raise ValueError("only an Optimizer that was given `dense` takes other parameters")
        self.dense.add_param_group(param_group)

    def state_dict(self) -> dict[str, Any]:
        """That of ``dense``, and each table's group. The rows' own state stays on the cluster."""
        return state_of(self)

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """If the rows' own state is not the one that goes with it, :meth:`step` raises ``RowsMismatch``."""
        load_state(self, state_dict)

    def drain(self) -> None:
        """Returns once every update so far is acknowledged. Every rank must call it.

        Call it before the final evaluation, and before the client is closed. A synchronous job takes empty
        steps until no host holds a gradient back, so it stays repeatable.
        """
        for client in self._to_flush():
            if job := self._job_on(client):
                job.drain()
                _shutting_out.date_training(job.tables)
            else:
                client.flush([it for it in self.tables if it.client is client])

    def flush(self) -> None:
        """Sends at once all that this host holds back, and returns when that is acknowledged.

        One rank may call it alone, but a job of several hosts is then no longer repeatable. Prefer
        :meth:`drain`.
        """
        for client in self._to_flush():
            client.flush([it for it in self.tables if it.client is client])

    def join_hook(self, **options: Any) -> JoinHook:
        """For PyTorch's ``Join``: a rank that has run out of data goes on taking empty steps."""
        if not (self._membership and self._exchange):
            return JoinHook()
        if not options.get("divide_by_initial_world_size", True):
            raise ValueError(
                "the rows' gradients are always divided by the number of all ranks, so they cannot follow "
                "divide_by_initial_world_size=False. Leave that option out."
            )
        exchange = (self._early and self._early.vote) or self._exchange
        return EmptySteps(self._membership, exchange, self._owners, self._date_for_other_trainers)

    @property
    def join_device(self) -> torch.device:
        """For PyTorch's ``Join``: the device of its collective operations."""
        return self._owners[0].anchor.device

    @property
    def join_process_group(self) -> Any:
        """For PyTorch's ``Join``: the ranks that train together."""
        return self._ranks.group or dist.group.WORLD

    def __reduce__(self) -> tuple[Any, ...]:
        return object.__new__, (_Copy,), self.__getstate__()

    def _to_flush(self) -> list[Client]:
        """A closed client raises, so it comes last, and not at all if its tables were only read."""
        needed = self._trained_clients | {self._client}
        return sorted((it for it in self._clients if it in needed or not it.closed), key=lambda it: it.closed)

    def _begin_training(self) -> None:
        for table in (it for it in self.tables if it.name in self._loadable):
            _shutting_out.shut_others_out(table)
            table._rejoin()

    def _adopt(self, dense: torch.optim.Optimizer) -> None:
        self.state = dense.state

    def _table_groups(self) -> list[dict[str, Any]]:
        return self._groups.tables

    def _divisor(self) -> float:
        return _fsdp.divisor_of(self._owners, self._ranks.size) if self._averages else 1

    def _refuse_for_any_rank(self, has_pushed: bool) -> None:
        """A rank whose gradient a table refuses would raise by itself, and the others would step."""
        if not self._exchange:
            return
        sizes = [0.0] * len(self.tables)
        for module, numbers in zip(self._owners, self._numbers, strict=True):
            for number in numbers:
                sizes[number] += module._gradients.size
        if (self._early and self._early.finds_nan()) or not all(it <= self._limit() for it in sizes):
            if self._early:
                self._early.refuse_step(has_pushed)
            raise ValueError(UNSOUND + (ROWS_HAVE_STEPPED if has_pushed else ""))

    @torch.no_grad()
    def _cast_vote(self, is_dense_finite: bool) -> None:
        """Under ``in_backward``: tells the others whether the tables would take this rank's gradients."""
        assert self._early and self._early.vote
        BackwardPass.hand_over_early()
        by_table = [[values for _, values in it.given() if values.numel()] for it in self._by_table]
        sizes = [sum(it.abs().amax().to(self.join_device) for it in parts) for parts in by_table if parts]
        is_sound = not sizes or bool(torch.stack(sizes).amax() <= self._limit())  # type: ignore[arg-type]
        self._early.vote.cast(is_sound and is_dense_finite, in_join=self._join_config.enable)

    def _limit(self) -> float:
        scale = getattr(self, "grad_scale", None)
        return (
            _LARGEST_GRADIENT
            * float(1 if scale is None else scale)
            / (1 if self._averages else self._ranks.size)
        )

    def _rates(self) -> list[float]:
        return [float(group["lr"]) for group in self._table_groups()]

    def _check_settings(self, has_pushed: bool) -> None:
        """Raises if the user has set a rate for the rows that they would not get."""
        follow_rates(self, self.dense.param_groups if self.dense else [], self._table_groups())
        groups, rates = self._table_groups(), self._rates()
        if has_pushed and rates != self._pushed_rates:
            raise WeightError(
                "the rows' rate was changed between backward() and step(), but in_backward=True had already "
                "pushed their gradient at the old one. Set the rate before backward(), or after step()."
            )
        self._settings.check_tables(groups)
        tables, others = {}, {self.dense}
        for module, numbers in zip(self._owners, self._numbers, strict=True):
            if module._gradients.is_waiting or (has_pushed and module.anchor.requires_grad):
                tables[id(module.anchor)] = [groups[number] for number in numbers]
                others.add(module._gradients.dense() if module._gradients.dense else None)
        for dense in filter(None, others):
            self._settings.check(dense, tables)

    def _has_overflowed(self) -> bool:
        """Whether a ``GradScaler`` has skipped the step of a dense optimizer that holds the anchors."""
        scaled = [it._gradients for it in self._owners if it._gradients.found_inf is not None]
        for gradients in scaled:
            gradients.before_use()
        return any({id(it.found_inf): it.found_inf for it in scaled}.values())

    def _finish_step(self) -> None:
        if self._early:
            self._early.has_agreed = False
        # While FSDP has an anchor gathered, a write to it would be lost.
        owners = (it for it in self._owners if is_sharded(it.anchor) or not is_managed(it))
        trained = [it for it in owners if it.anchor.requires_grad]
        try:
            for module in trained:
                module._value.advance(module.anchor.dtype)
            put_back(trained)
        except BaseException:  # After a signal handler's, the next step would take them for written to.
            put_back(trained)
            raise

    @torch.no_grad()
    def _push_early(self) -> None:
        BackwardPass.hand_over_early()
        try:
            self._check_settings(has_pushed=False)
        finally:
            self._pushed_rates = self._rates()
        divisor = self._divisor()
        # The host's other ranks are waiting, and nobody else has seen these tensors, so they are not copied.
        gradients = [it for module in self._owners for it in module._gradients.values()]
        if not gradients or divisor == 1:
            return self._push(1)
        torch._foreach_div_(gradients, divisor)
        try:
            self._push(1)
        except BaseException:
            torch._foreach_mul_(gradients, divisor)
            raise

    def _push(self, divisor: float) -> None:
        if not self._membership and Ranks(self._ranks.group).size > 1:
            raise RuntimeError(
                "this optimizer was made before init_process_group(), so the ranks have declared no job. "
                "Make it afterwards."
            )
        refuse_old_state(self)
        for module in self._table_modules:
            module._calls.forget()
        tables, batches, gradients, rates = list[Table](), list[Batch](), list[Tensor](), list[float]()
        for it, rate in zip(self._by_table, self._rates(), strict=True):
            if merged := it.update():
                tables.append(it.table)
                batches.append(merged[0])
                gradients.append(merged[1])
                rates.append(rate)
        self._client = _only_client(tables) or self._client
        self._trained_clients.update(it.client for it in tables)
        _shutting_out.note_arrival(it for it in self.tables if it.name in self._loadable)
        _shutting_out.before_step(
            it for it in zip(tables, batches, strict=True) if it[0].name in self._loadable
        )
        self._date_for_other_trainers()
        before_push(tables)
        updates = TrackedUpdates(list(zip(tables, batches, download(gradients, divisor), strict=True)))
        job = self._job_on(self._client)
        handovers = job._native.handovers() if job else 0
        try:
            if job:
                job.step(updates, lr=rates)
            elif updates:
                self._client.update_many(updates, lr=rates)
            self._forget_gradients()
        except BaseException:
            # A signal handler may raise after they were taken.
            if updates.receipts or (job and job._native.handovers() != handovers):
                self._forget_gradients()
            raise
        if job and handovers == 1:  # Its second step has waited for all of the job's trainers.
            with suppress(Error):  # The step is taken, so it must not fail. The next one asks again.
                _shutting_out.date_training(job.tables)

    def _date_for_other_trainers(self) -> None:
        trained = (table for it in self._owners if it.anchor.requires_grad for table in it.tables)
        _shutting_out.date_for_other_trainers(filter(self._is_small_and_shared, trained))

    def _is_small_and_shared(self, table: Table) -> bool:
        return table.name in self._loadable and (not self._membership or self._membership.is_shared(table))

    def _job_on(self, client: Client) -> Job | None:
        if self._membership:
            return self._membership.open_job()
        return next((table.job for table in self.tables if table.client is client and table.job), None)

    def _forget_gradients(self) -> None:
        for module in self._table_modules:
            module._gradients.note_push(has_dense=self.dense is not None)


def _only_client(tables: Iterable[Table]) -> Client | None:
    clients = {table.client for table in tables}
    if len(clients) > 1:
        raise ValueError(
            "the model's tables belong to several clients, so a step that failed could have reached some and "
            "not the others. Open them all on one client, or make an Optimizer for each client's modules."
        )
    return next(iter(clients), None)


@dataclass
class _TableGradients:
    """One table's gradient, which has a part from each module that uses the table."""

    table: Table
    parts: list[RowGradient] = field(default_factory=list)
    anchors: list[Tensor] = field(default_factory=list)
    all_rows: tuple[Batch, Converted] | None = None
    """The rows that take a step whenever any does, under ``step_all_rows``, and their module."""

    def parameter_group(self, lr: float | None) -> dict[str, Any]:
        return {
            "params": self.anchors,
            "table": self.table.name,
            "lr": self.table.optimizer.lr if lr is None else lr,
        }

    def merged(self) -> tuple[Batch, Tensor] | None:
        parts = self.given()
        return merge(parts) if parts else None

    def update(self) -> tuple[Batch, Tensor] | None:
        """As in PyTorch, all rows also take a step on a gradient that ``zero_grad`` has left as zeros."""
        parts = self.given()
        if self.all_rows:
            anchor = self.all_rows[1].anchor
            if parts or getattr(anchor.grad, "was_zeroed", False):
                every_row = (
                    self._without_padding if self.all_rows[1]._has_unstored_padding else self.all_rows[0]
                )
                shape, device = (len(every_row), self.table.dim), anchor.device
                parts.append((every_row, torch.zeros(shape, dtype=torch.float32, device=device)))
        return merge(parts) if parts else None

    @cached_property
    def _without_padding(self) -> Batch:
        """No rule moves a row of zeros that never has a gradient."""
        assert self.all_rows
        every_row, module = self.all_rows
        return Batch(every_row.distinct[every_row.distinct != module.padding_idx])

    def given(self) -> list[tuple[Batch, Tensor]]:
        return [(it.batch, it.values) for it in self.parts if it.values is not None]


class _Copy(torch.optim.Optimizer):
    """What a copy of an :class:`Optimizer` becomes. A model may hold one, so copying cannot raise."""

    def step(self, closure: Any = None) -> Any:
        raise WeightError(
            "this is a copy of an embank.torch.Optimizer, and has neither its tables nor its job. Make a new "
            "one for the model, and give this one's state_dict() to its load_state_dict()."
        )
