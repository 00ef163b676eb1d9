"""The optimizer that pushes a step's gradients."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial
from typing import Any
from weakref import ref

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.join import Join, Joinable, JoinHook

from embank import Batch, Client, Error, Job, Table
from embank._client import TrackedUpdates
from embank.torch._bank import Bank
from embank.torch._converted import refuse_dead_copies
from embank.torch._dense import Step, refuse_closures, tables_in
from embank.torch._device import download
from embank.torch._errors import WeightError
from embank.torch._exchange import Exchange
from embank.torch._gradient import Sparse, Stage, gradient_of, largest_of, total, unscale_as_asked
from embank.torch._groups import Group, Groups
from embank.torch._in_backward import ROWS_HAVE_STEPPED, UNSOUND, EarlyPush
from embank.torch._job import Membership, end_earlier_jobs
from embank.torch._join import EmptySteps
from embank.torch._loading import add_load_hooks
from embank.torch._ranks import Ranks
from embank.torch._retry import FailedStep
from embank.torch._rows_state import RowsState
from embank.torch._settings import Settings
from embank.torch._sharded import refuse_unsupported
from embank.torch._table_module import identity, table_modules
from embank.torch._trainer import Trainer

# A little less than a table accepts, since DDP may reduce in half precision.
_LARGEST_GRADIENT = 0.9e12


class Optimizer(torch.optim.Optimizer, Joinable):
    """Pushes the gradients of every table in ``model``, and steps ``dense`` too if it is given one.

    The rule (SGD, Adagrad, ...) and its state belong to the table and run on the shards. Here each
    table has a parameter group whose ``lr`` goes out with every push, so schedulers work. Its momentum,
    which ``OneCycleLR`` sets, has no effect, and under ``step_all_rows`` with Adam a change of it raises.

    A model's first optimizer goes on from the state that its tables have. A later one starts with none, as in
    PyTorch, unless it loads a state, has the same ``dense``, or is made inside :func:`accept_current_rows`.

    In a process group of several ranks it declares a job, in which the ranks of each host share a cache.
    **Every rank must then make it, and call** :meth:`step` **and** :meth:`drain` **equally often.** If ranks
    may run out of data, list it in PyTorch's ``Join`` after the model. A later optimizer over any of the same
    tables ends this one's job. Without a process group, it steps the job that you have declared, if any.

    Args:
        model: Any module that holds ``embank.torch`` modules, wrapped in DDP or compiled or not. The
            tables that are trained must be those of one client. In a process group frozen ones must too.
        dense: The optimizer of the model's other weights. Its parameter groups come before the tables',
            and any that are added later after them. ``step``, ``zero_grad`` and ``state_dict`` cover
            both. Give schedulers the result. It may hold the tables only if its step ends in one of
            PyTorch's own rules. Make any other from :func:`dense_parameters`.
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
        self._table_modules, self._ranks = table_modules(model), Ranks(group)
        self._banks = list(dict.fromkeys(bank for it in self._table_modules for bank in it._banks))
        self._weights = [it.weight() for it in self._banks]
        self._clients = list(dict.fromkeys(it.client for it in self._banks))
        is_alone = len(self._clients) == 1 or self._ranks.size == 1
        counted = (it.tables[0] for it in self._banks if it.weight().requires_grad or not is_alone)
        self._client = _only_client(counted) or self._clients[0]
        """That of the tables that are trained."""
        self._trained_clients = set[Client]()
        refuse_unsupported(model)
        refuse_dead_copies(model)
        if dense is not None:
            refuse_closures(dense)

        tables: dict[object, Table] = {}
        for table in (it for module in self._table_modules for it in module.tables):
            tables.setdefault(identity(table), table)
        self.tables, numbers = tuple(tables.values()), {key: number for number, key in enumerate(tables)}
        self._numbers = {it: [numbers[identity(table)] for table in it.tables] for it in self._banks}
        betas = dense.defaults.get("betas") if dense else None
        groups = [
            {"params": [], "table": it.name, "lr": it.optimizer.lr if lr is None else lr}
            for it in self.tables
        ]
        self._groups = Groups({it.weight(): its[0] for it, its in self._numbers.items()})
        super().__init__(groups, {"betas": betas} if betas else {"momentum": 0.0})
        self._groups.complete(dense)
        Joinable.__init__(self)
        self.dense = dense
        if dense is not None:
            # GradScaler must unscale the dense gradients. Under in_backward, step() must see it to refuse it.
            # After an overflow the scaler then skips step(), but on all ranks alike: see `_ddp.py`.
            self._step_supports_amp_scaling = in_backward
            self._adopt(dense)
            if hasattr(dense, "_optimizer_load_state_dict_post_hooks"):  # TorchRec's wrappers have no hooks.
                dense.register_load_state_dict_post_hook(self._adopt)

        all_rows = [it for it in self._banks if it.steps_all_rows]
        self._settings = Settings(self.tables, self._groups.tables, {it.names[0] for it in all_rows})
        self._every_row: dict[tuple[int, int | None], Batch] = {}
        self._pushed_rates, self._has_pushed, self._has_agreed = self._rates(), False, False
        self._failed: FailedStep | None = None
        self._trainer = Trainer(self, self._banks, self._ranks, average=average, in_backward=in_backward)
        self._membership: Membership | None = None
        if self._ranks.size > 1:
            self._join_job(synchronous, all_rows)
            add_load_hooks(model)  # It may have been converted in parts.
        else:
            end_earlier_jobs(self.tables, self._ranks)
        self._take_over_tables()
        self._early: EarlyPush | None = None
        if in_backward:
            self._early = EarlyPush(model, self._weights, self._push_early, self._cast_vote)
            self._early.vote = self._trainer.vote if self._trainer.exchange else None
        self._rows_state = RowsState(self)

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

        With ``dense``, the rows step when its rule reads the gradients: after its hooks, and before any
        weight moves. A gradient that a dense optimizer holds stays until it is cleared, as in PyTorch. Any
        other is pushed once, and needs no :meth:`zero_grad`.

        If this raises, no table has accepted its gradient, and all are kept: call it again, after
        :meth:`zero_grad` if you want to drop them. A signal handler may raise, as on Ctrl-C, after they were
        accepted. A second call then does not push them again, but in a job it is another step:
        ``job.next_step`` tells.

        Args:
            closure: Computes the loss and its gradients, as for any optimizer.

        Raises:
            Unavailable: The previous step was not complete within the timeout. It names who is missing.
            JobEnded: Another rank of this host has closed its client, or has died.
            ValueError: A gradient of the rows is not finite, or is above 1e12. Under DDP or FSDP2 every rank
                raises.
        """
        return self._step_eagerly(closure)

    def zero_grad(self, set_to_none: bool = True) -> None:
        """Drops the gradients that have not been pushed."""
        super().zero_grad(set_to_none)
        for bank in self._banks:
            bank.due, bank.pushed, bank.steps_missed = None, None, 0

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        """A table in the new group, as when it is unfrozen, takes its rate from that group."""
        if "table" in param_group:
            return super().add_param_group(param_group)
        if self.dense is None:
            raise ValueError("only an Optimizer that was given `dense` takes other parameters")
        self.dense.add_param_group(param_group)

    def state_dict(self) -> dict[str, Any]:
        """That of ``dense``, and each table's group. The rows' own state stays on the cluster."""
        return self._rows_state.state_dict(self)

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """If the rows' own state is not the one that goes with it, :meth:`step` raises ``RowsMismatch``."""
        self._rows_state.load_state_dict(self, state_dict)

    def drain(self) -> None:
        """Returns once every update so far is acknowledged. Every rank must call it.

        Call it before the final evaluation, and before the client is closed. A synchronous job takes empty
        steps until no host holds a gradient back, so it stays repeatable.
        """
        for client in self._to_flush():
            if job := self._job_on(client):
                job.drain()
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
        if not (self._membership and self._trainer.exchange):
            return JoinHook()
        if not options.get("divide_by_initial_world_size", True):
            raise ValueError(
                "the rows' gradients are always divided by the number of all ranks, so they cannot follow "
                "divide_by_initial_world_size=False. Leave that option out."
            )
        exchange = (self._early and self._early.vote) or self._trainer.exchange
        return EmptySteps(self._membership, exchange, partial(self._rows_state.before_push, []))

    @property
    def join_device(self) -> torch.device:
        """For PyTorch's ``Join``: the device of its collective operations."""
        return self._table_modules[0]._device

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

    def _join_job(self, synchronous: bool, all_rows: list[Bank]) -> None:
        trainer, first_step = self._trainer, max(it.first_step for it in self._banks)
        self._membership = trainer.membership = Membership(self.tables, self._ranks, synchronous, first_step)
        self._membership.assumes_all_ranks = trainer.average and self._ranks.group is None
        stepped = {self.tables[self._numbers[it][0]]: it for it in all_rows}
        self._membership.check_all_rows(
            {table: it.height for table, it in stepped.items()},
            trained=[table for table, it in stepped.items() if it.weight().requires_grad],
        )
        if synchronous:
            trainer.exchange = Exchange(self.tables, self._ranks, in_backward=trainer.in_backward)

    def _take_over_tables(self) -> None:
        for earlier in {it.trainer for it in self._banks if it.trainer}:
            earlier.drop_used_gradients()
            if early := getattr(earlier.optimizer(), "_early", None):
                early.stop()
        for bank in self._banks:
            bank.trainer = self._trainer
        for module in self._table_modules:
            module._follow_fsdp()
            vars(module).pop("_followed_through", None)  # Until now any one rank may have loaded its padding.

    def _adopt(self, dense: torch.optim.Optimizer) -> None:
        self.state = dense.state

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _step_eagerly(self, closure: Callable[[], Any] | None) -> Any:
        failed = self._failed if self._failed and not closure and self._failed.is_being_repeated() else None
        self._failed, self._has_pushed = None, False
        step_rows, dense = partial(self._step_rows, failed), self.dense
        step = Step(self, dense, lambda _rule: step_rows()) if dense else None
        if not (dense and step and step.gates):
            with torch.enable_grad():
                result = closure() if closure else None
            step_rows()
            if dense:
                dense.step()
        else:
            try:
                result = dense.step(closure) if closure else dense.step()
            finally:
                step.end()
            if not (self._has_pushed or self._begin_rows_step()):
                # It has skipped this step for the tables that it holds. Other ranks may not have.
                self._push(skipped={it.source.bank for it in tables_in(dense.param_groups)})
        if dense:
            self._release_gradients(dense)
        if self._early:
            self._early.has_agreed = False
        return result

    def _step_rows(self, failed: FailedStep | None) -> None:
        if failed:
            failed.put_gradients_back()
        try:
            self._has_pushed = self._begin_rows_step()
            if not self._has_pushed:
                self._push()
        except Error:
            if self.dense and not self._early:
                self._failed = FailedStep([it for group in self.param_groups for it in group["params"]])
            raise

    def _release_gradients(self, dense: torch.optim.Optimizer) -> None:
        """Both steps are over, also for the tables that the rule of ``dense`` has not seen on this rank."""
        held = set(tables_in(dense.param_groups))
        for weight in self._weights:
            if (source := gradient_of(weight)) and source.stage is Stage.PUSHED:
                source.stage = Stage.SPENT if weight in held else Stage.USED_UP

    def _before_separate_step(self, dense: torch.optim.Optimizer, banks: list[Bank]) -> None:
        """Hears that an optimizer which holds these banks, and which this does not step, is about to move."""
        self._check_settings(banks, [dense])
        self._rows_state.before_dense_step(dense, banks)
        for bank in banks:
            bank.holder = ref(dense)

    def _begin_rows_step(self) -> bool:
        """Says whether the backward pass has pushed this step's gradients already."""
        Join.notify_join_context(self)
        if not self._early:
            return False
        is_scaled = hasattr(self, "found_inf")  # GradScaler sets it for the length of the call.
        has_pushed = self._early.end_step(is_scaled, self._client._options["timeout"])
        if self._trainer.exchange and self._early.finds_nan():
            self._early.refuse_step(has_pushed)
            raise ValueError(UNSOUND + (ROWS_HAVE_STEPPED if has_pushed else ""))
        if has_pushed and self._rates() != self._pushed_rates:
            raise WeightError(
                "the rows' rate was changed between backward() and step(), but in_backward=True had already "
                "pushed their gradient at the old one. Set the rate before backward(), or after step()."
            )
        return has_pushed

    @torch.no_grad()
    def _push_early(self) -> None:
        self._pushed_rates = self._rates()
        self._push()

    @torch.no_grad()
    def _cast_vote(self, is_dense_finite: bool) -> None:
        """Under ``in_backward``: tells the others whether the tables would take this rank's gradients."""
        is_sound = is_dense_finite and self._is_sound(self._pending()[0])
        self._trainer.vote.cast(is_sound, in_join=self._join_config.enable)

    def _is_sound(self, sources: list[Sparse]) -> bool:
        values = [it.values for it in self._by_table(sources).values()]
        sizes = [it.to(self.join_device) for it in largest_of(values)] if values else []
        return not sizes or bool(torch.stack(sizes).amax() <= self._limit())

    def _limit(self) -> float:
        return _LARGEST_GRADIENT / (1 if self._trainer.average else self._ranks.size)

    def _rate_groups(self) -> list[Group]:
        """The group from which each table takes its rate."""
        groups = list(self._groups.tables)
        for group in self._groups.added_later():
            for weight in tables_in([group]):
                for number in self._numbers.get(weight.source.bank, ()):
                    groups[number] = group | {"table": self.tables[number].name}
        return groups

    def _rates(self) -> list[float]:
        return [float(group["lr"]) for group in self._rate_groups()]

    def _check_settings(self, banks: list[Bank], holders: Iterable[torch.optim.Optimizer | None]) -> None:
        """Raises if the user has set something for the rows of these banks that they would not get."""
        self._settings.check_tables(self._groups.tables)
        for dense in filter(None, holders):
            groups = self._rate_groups()
            tables = {id(it.weight()): [groups[number] for number in self._numbers[it]] for it in banks}
            self._settings.check(dense, tables)

    def _pending(self) -> tuple[list[Sparse], list[Sparse]]:
        """The gradients that this step is to push, and those that the weights have now."""
        held = set(tables_in(self.dense.param_groups)) if self.dense else ()
        pending, present = [it.due for it in self._banks if it.due], []
        for weight in self._weights:
            if source := gradient_of(weight):
                present.append(source)
                if source.stage is Stage.FRESH or (source.stage is Stage.SPENT and weight in held):
                    pending.append(source)
        return pending, present

    def _by_table(self, sources: Sequence[Sparse]) -> dict[int, Sparse]:
        """Sums the gradients by table and row. Adagrad, Adam and norms are not linear, so they need that."""
        terms: dict[int, list[Sparse]] = {}
        for source in sources:
            for number, (batch, values) in zip(self._numbers[source.bank], source.by_table(), strict=True):
                if len(batch):
                    terms.setdefault(number, []).append(Sparse(source.bank, (batch,), values))
        return {number: total(terms[number]) for number in sorted(terms)}

    def _zeros_for_all_rows(self, bank: Bank) -> Sparse:
        """No rule moves a row of zeros that never has a gradient, so an unstored padding is left out."""
        key = bank.height, next((it.padding_idx for it in bank.modules if it._has_unstored_padding), None)
        if (batch := self._every_row.get(key)) is None:
            ids = np.arange(bank.height)
            batch = self._every_row[key] = Batch(ids[ids != key[1]])
        zeros = torch.zeros(len(batch), bank.shape[1], dtype=torch.float32, device=bank.weight().device)
        return Sparse(bank, (batch,), zeros)

    def _push(self, skipped: Collection[Bank] = ()) -> None:
        if not self._membership and Ranks(self._ranks.group).size > 1:
            raise RuntimeError(
                "this optimizer was made before init_process_group(), so the ranks have declared no job. "
                "Make it afterwards."
            )
        pending, present = ([it for it in its if it.bank not in skipped] for its in self._pending())
        unscale_as_asked(self, pending)
        if getattr(self, "found_inf", None) or any({it.found_inf for it in pending}):
            # A `GradScaler` skips this step. Other ranks may have had no overflow, and would wait for it.
            return self._send([], present, Stage.USED_UP)
        banks = [it.bank for it in pending if it is not it.bank.due and len(it.values)]
        self._check_settings(banks, {self.dense, *(it.holder() for it in banks)})
        for module in self._table_modules:
            module._follow_fsdp()
        if self._trainer.needs_vote() and not self._has_agreed:
            self._has_agreed = self._trainer.all_agree(self._is_sound(pending))
            if not self._has_agreed:
                raise ValueError(UNSOUND)
        # As in PyTorch, all rows also take a step on a gradient that `zero_grad` has left as zeros.
        stepped = dict.fromkeys(it.bank for it in pending if it.bank.steps_all_rows and not it.is_placeholder)
        self._send(pending + [self._zeros_for_all_rows(it) for it in stepped], present, Stage.PUSHED)

    def _send(self, sources: list[Sparse], present: list[Sparse], stage: Stage) -> None:
        """Takes the rows' step on ``sources``, which brings the ``present`` gradients to ``stage``."""
        by_table, all_rates, divisor = self._by_table(sources), self._rates(), self._trainer.divisor()
        tables, rates = [self.tables[it] for it in by_table], [all_rates[it] for it in by_table]
        self._client = _only_client(tables) or self._client
        matrices = [it.values for it in by_table.values()]
        # What DDP has told all ranks about these gradients shares their copy from the device.
        if sizes := [it.largest.to(self.join_device) for it in sources if it.largest is not None]:
            matrices.append(torch.stack(sizes).view(-1, 1))
        arrays = download([it if it.dtype is torch.float32 else it.float() for it in matrices], divisor)
        if sizes and not np.abs(arrays.pop()).max() * divisor <= self._limit() and not self._early:
            raise ValueError(UNSOUND)

        self._rows_state.before_push(list(dict.fromkeys(it.bank for it in sources if len(it.values))))
        self._trained_clients.update(it.client for it in tables)
        for module in self._table_modules:
            module._calls.forget()
        batches = [it.batches[0] for it in by_table.values()]
        updates = TrackedUpdates(list(zip(tables, batches, arrays, strict=True)))
        stages = [(it, self._next_stage(it, stage)) for it in present]
        job = self._job_on(self._client)
        handovers = job._native.handovers() if job else 0
        try:
            if job:
                job.step(updates, lr=rates)
            elif updates:
                self._client.update_many(updates, lr=rates)
            self._note_push(stages)
        except BaseException:
            # A signal handler may raise after they were taken.
            if updates.receipts or (job and job._native.handovers() != handovers):
                self._note_push(stages)
            raise

    def _next_stage(self, source: Sparse, stage: Stage) -> Stage:
        if source.stage is Stage.SPENT:
            return stage if self.dense else Stage.PASSED_BY
        if source.stage is Stage.SET_ASIDE:
            return Stage.SPENT
        return stage if source.stage is Stage.FRESH else source.stage

    def _note_push(self, stages: list[tuple[Sparse, Stage]]) -> None:
        self._has_pushed, self._has_agreed = True, False
        for bank in self._banks:
            bank.due, bank.unscaled_with, bank.steps_missed = None, None, 0
            bank.era += bank.is_under_fsdp
            if bank.trainer:
                bank.trainer.has_stepped = True
        for source, stage in stages:
            source.stage = stage
            if stage is Stage.PUSHED and not (self.dense or self._early):
                source.bank.pushed = ref(source)

    def _job_on(self, client: Client) -> Job | None:
        if self._membership:
            return self._membership.open_job()
        return next((table.job for table in self.tables if table.client is client and table.job), None)


def _only_client(tables: Iterable[Table]) -> Client | None:
    clients = {table.client for table in tables}
    if len(clients) > 1:
        raise ValueError(
            "the model's tables belong to several clients, so a step that failed could have reached some and "
            "not the others. Open them all on one client, or make an Optimizer for each client's modules."
        )
    return next(iter(clients), None)


class _Copy(torch.optim.Optimizer):
    """What a copy of an :class:`Optimizer` becomes. A model may hold one, so copying cannot raise."""

    def step(self, closure: Any = None) -> Any:
        raise WeightError(
            "this is a copy of an embank.torch.Optimizer, and has neither its tables nor its job. Make a new "
            "one for the model, and give this one's state_dict() to its load_state_dict()."
        )
