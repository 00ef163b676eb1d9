"""The optimizer that pushes a step's gradients."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Any, Literal
from weakref import ref

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.join import Join, Joinable, JoinHook

from embank import Error, Job, _native
from embank.torch._errors import WeightError
from embank.torch.modules._converted import refuse_dead_copies
from embank.torch.modules._guess import FetchTogether
from embank.torch.modules._paddings import declare_paddings
from embank.torch.modules._table_module import table_modules
from embank.torch.prefetching._tally import Program
from embank.torch.ranks._exchange import Exchange
from embank.torch.ranks._job import Membership, WindowSettings, end_earlier_jobs, label_of
from embank.torch.ranks._join import EmptySteps
from embank.torch.ranks._members import Members, end_jobs_with_members
from embank.torch.ranks._ranks import Ranks
from embank.torch.ranks._sharded import refuse_unsupported
from embank.torch.saves._taking_over import take_over
from embank.torch.state._healing import leave_tables_out
from embank.torch.state._loading import add_load_hooks
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._gradient import Sparse, Stage, unscale_as_asked
from embank.torch.tensors._trainer import Trainer
from embank.torch.training._dense import Step, refuse_closures, step_of_the_rows, tables_in
from embank.torch.training._groups import Group, Groups, Seen
from embank.torch.training._in_backward import EarlyPush
from embank.torch.training._push import Pusher
from embank.torch.training._retry import FailedStep
from embank.torch.training._rows_state import NO_RESET_WITH_MEMBERS, RowsState
from embank.torch.training._settings import Settings


class Optimizer(torch.optim.Optimizer, Joinable):
    """Pushes the gradients of every table in ``model``, and steps ``dense`` too if it is given one.

    The rule (SGD, Adagrad, ...) and its state belong to the table and run on the shards. Here each
    table has a parameter group whose ``lr`` goes out with every push, so schedulers work. For a
    table with SGD or Adam, a change of that group's momentum raises, as under ``OneCycleLR``'s defaults.

    Only steps, restores and :meth:`reset_state` change the rows' state. A model's first optimizer goes on
    from the state that its tables have. A later one must be given ``rows_state`` or load a state dict, and
    so must a first one after ``load_state_dict()`` has replaced trained rows. Otherwise its first step raises
    ``RowsMismatch``.

    In a process group of several ranks it declares a job, in which the ranks of each host share a cache.
    **Every rank must then make it, and call** :meth:`step` **and** :meth:`drain` **equally often.** If ranks
    may run out of data, list it in PyTorch's ``Join`` after the model. A later optimizer over any of the same
    tables ends this one's job. Without a process group, it steps the job that you have declared, if any.

    A job of several hosts enters windows by itself if its tables have a ``stride`` and its loop uses
    :func:`prefetch`. ``job.stats()`` gives the stride, or why the job is out. See ``docs/guide/jobs.md``.

    With ``members``, the rows' gradients are averaged over the ranks that take part in a step, and a missing
    host fails the step through the manager's ``report_error``. A host that cannot reach the servers asks for
    no quorum, so the lighthouse drops it at ``join_timeout_ms``. You may wrap this optimizer in
    ``torchft.Optimizer``.

    Args:
        model: Any module that holds ``embank.torch`` modules, wrapped in DDP or compiled or not. The
            tables that are trained must be those of one client. In a process group frozen ones must too.
        dense: The optimizer of the model's other weights. Its parameter groups come before the tables',
            and any that are added later after them. ``step``, ``zero_grad`` and ``state_dict`` cover
            both. Give schedulers the result. It may hold the tables only if its step ends in one of
            PyTorch's own rules. Make any other from :func:`dense_parameters`.
        name: What ``embank top`` shows first for this job. All ranks and replica groups must give the same.
        lr: Replaces the rates that the tables were created with.
        rows_state: ``"keep"`` goes on from the state that the tables have, and is the default inside
            :func:`accept_current_rows`. ``"reset"`` starts with none, as a new optimizer in PyTorch does.
            That happens in the first step, as by :meth:`reset_state`, unless a state dict is loaded before.
        average: Whether to divide gradients by the number of ranks, as DDP does with the dense ones, or by
            FSDP2's own factor. That is the default. Turn it off if the loss is already divided by the global
            batch size. With a communication hook other than PyTorch's own averaging ones, you must say
            whether that averages.
        group: The ranks that train together. By default, all of ``torch.distributed``.
        synchronous: Turn it off for ranks that never wait for each other, and so do not use DDP. Each then
            has a cache of its own and may take any number of steps. Training is neither exact nor repeatable.
        in_backward: In a synchronous job of several hosts, sends the rows' gradients as soon as
            ``backward()`` has computed them, so that the cache and the network work on them during DDP's
            all-reduce. Other jobs gain nothing, nor do steps in windows. The gradients cannot then be
            accumulated, clipped, scaled or dropped, and no table can be read or saved before :meth:`step`. No
            row changes until that call, so a loop that tries raises before any harm. Call :meth:`step` in
            every step. It raises any error of the push. In a synchronous job, a NaN on any rank makes the
            step void for all. If you can, make the optimizer before wrapping ``model`` in DDP: the all-reduce
            then starts without waiting for the rows' gradients.
        members: A ``torchft.Manager``, which then chooses the job's hosts, so that it goes on when some are
            lost. ``group`` is the replica group. :meth:`zero_grad` starts the quorum and :meth:`step` asks
            whether to commit, unless you have. It adds ``model`` and this optimizer to the state that heals
            a replica, and leaves the tables out of all that state. See ``docs/guide/losing-hosts.md``.
        host_timeout: As for :meth:`embank.Client.job`.
        skip_ramp: As for :meth:`embank.Client.job`. It is only for tests and timing.
    """

    # GradScaler then calls step() after an overflow too, so that this rank takes its job's step.
    _step_supports_amp_scaling = True
    _has_been_in_join = False
    _is_fused = False
    """Whether the tables step in the backward pass, whatever their weights say."""
    _is_cut_short = False
    _have_rows_stepped = False
    """Whether this call repeats one that raised after the rows had taken its step."""
    """Whether the rows' last step has yet to return. After an exception, a second call finishes it."""

    def __init__(
        self,
        model: nn.Module,
        *,
        dense: torch.optim.Optimizer | None = None,
        name: str | None = None,
        lr: float | None = None,
        rows_state: Literal["keep", "reset"] | None = None,
        average: bool | None = None,
        group: dist.ProcessGroup | None = None,
        # Running freely is off by default: see `JobSpec` in crates/cache/src/config.rs.
        synchronous: bool = True,
        # Off by default. Gain: on several hosts the push overlaps DDP's all-reduce. On the scoreboard a step
        # takes 9% to 23% longer without it.
        # Why off: accumulation, clipping and `GradScaler` then raise.
        # Turn on: under DDP on several hosts, if you need none of those.
        # Journal: journal/design/tentative-steps.md.
        in_backward: bool = False,
        members: Any = None,
        host_timeout: float | None = None,
        # Skipping the ramp is off by default: see `WindowOptions` in crates/cache/src/windows/machine.rs.
        skip_ramp: bool = False,
    ) -> None:
        weights = (it.weight() for module in table_modules(model) for it in module._banks)
        is_fused = self._is_fused or any("_in_backward_optimizers" in vars(it) for it in weights)
        in_backward = in_backward or is_fused
        if members is not None and (in_backward or not synchronous):
            raise ValueError("with `members` the rows step only on a commit, so not in_backward or freely")
        if rows_state not in (None, "keep", "reset"):
            raise ValueError(f'rows_state must be "keep" or "reset", but is {rows_state!r}')
        if members is not None and rows_state == "reset":
            raise ValueError(NO_RESET_WITH_MEMBERS)
        if isinstance(dense, type):
            raise TypeError(f"dense must be an optimizer, such as {dense.__name__}(model.parameters())")
        if lr is not None and not lr >= 0:
            raise ValueError(f"lr must not be negative, but is {lr}")
        self._label = label_of(name)
        _native.label_process(self._label)
        self._table_modules, self._ranks = table_modules(model), Ranks(group)
        self._banks = list(dict.fromkeys(bank for it in self._table_modules for bank in it._banks))
        self._weights = [it.weight() for it in self._banks]
        refuse_unsupported(model)
        refuse_dead_copies(model)
        if dense is not None:
            refuse_closures(dense)

        self._declare_paddings()
        self.dense = dense
        self._trainer = Trainer(self, self._banks, self._ranks, average=average, in_backward=in_backward)
        self._pusher = Pusher(self._table_modules, self._banks, self._trainer, dense)
        self.tables, self._numbers = self._pusher.tables, self._pusher.numbers
        betas = dense.defaults.get("betas") if dense else None
        groups = [
            {"params": [], "table": it.name, "lr": it.optimizer.lr if lr is None else lr}
            for it in self.tables
        ]
        self._groups = Groups({it.weight(): its[0] for it, its in self._numbers.items()})
        super().__init__(groups, {"betas": betas} if betas else {"momentum": 0.0})
        self._groups.complete(dense)
        Joinable.__init__(self)
        if dense is not None:
            # GradScaler must unscale the dense gradients. Under in_backward, step() must see it to refuse it.
            # After an overflow the scaler then skips step(), but on all ranks alike: see `_ddp.py`.
            self._step_supports_amp_scaling = in_backward
            self._adopt(dense)
            if hasattr(dense, "_optimizer_load_state_dict_post_hooks"):  # TorchRec's wrappers have no hooks.
                dense.register_load_state_dict_post_hook(self._adopt)

        self._settings = Settings(self.tables, self._groups.tables)
        self._rates_seen, self._settings_seen = Seen(), Seen()
        self._pushed_rates = self._rates()
        self._failed: FailedStep | None = None
        self._membership: Membership | None = None
        self._trainer.is_synchronous = synchronous
        unfrozen = {name for it in self._banks if it.weight().requires_grad for name in it.names}
        take_over(self._pusher.client, unfrozen if members is None else ())
        for tally in Program.of(self._pusher.client).over(unfrozen):
            tally.in_step = None  # It shares no step with an earlier stage.
        end_jobs_with_members(self.tables)
        if members is not None:
            self._follow_members(members, model, host_timeout)
        elif self._ranks.size > 1:
            windows = WindowSettings(self.join_device, bool(skip_ramp), "fused" if is_fused else None)
            self._join_job(synchronous, host_timeout, windows)
            add_load_hooks(model)  # It may have been converted in parts.
        else:
            end_earlier_jobs(self.tables, self._ranks)
        self._take_over_tables()
        FetchTogether.attach_around_all(model, self._table_modules)
        self._early: EarlyPush | None = None
        if in_backward:
            self._early = EarlyPush(model, self._weights, self._trainer, self._push_early)
            self._early.is_fused = is_fused
        self._rows_state = RowsState(self, rows_state)
        self._pusher.before_push = self._rows_state.before_push

    @property
    def param_groups(self) -> list[Group]:
        """Those of ``dense``, and one for each table."""
        return self._groups.get()

    @param_groups.setter
    def param_groups(self, groups: list[Group]) -> None:
        self._groups.set(groups)

    @property
    def state(self) -> Any:
        """That of ``dense``. The rows' state is on the cluster, and :meth:`reset_state` empties that."""
        return vars(self)["state"]

    @state.setter
    def state(self, state: Any) -> None:
        if "state" in vars(self) and self.dense is not None:  # The first is that of PyTorch's constructor.
            self.dense.state = state
        vars(self)["state"] = state

    @property
    def job(self) -> Job | None:
        """The job that the ranks are in, if there are several. A save or a restore begins a new one."""
        declared = self._membership or self._trainer.members
        return declared.job if declared else None

    def step(self, closure: Callable[[], Any] | None = None) -> Any:
        """Hands the pending gradients to their tables, which send them in the background.

        In a job each call is one step, even with no gradients or after an overflow. It waits only for this
        rank's previous step. In windows, and in a vote on them, it waits for all ranks to call it.

        With ``dense``, the rows step when its rule reads the gradients: after its hooks, and before any
        weight moves. From then on a table's gradient can only be read or cleared, so **call**
        :meth:`zero_grad` **in every step,** here or on the model. A backward pass that would add to a pushed
        gradient raises ``WeightError``.

        If this raises, no table has accepted its gradient, and all are kept: call it again, after
        :meth:`zero_grad` if you want to drop them. They cannot be dropped once other ranks may have summed
        them, as after a timeout in windows. A signal handler may raise, as on Ctrl-C, after they were
        accepted. A second call then does not push them again, but in a job it may be another step:
        ``job.next_step`` tells.

        Args:
            closure: Computes the loss and its gradients, as for any optimizer.

        Raises:
            Unavailable: The previous step was not complete within the timeout. It names who is missing.
            JobEnded: Another rank of this host has closed its client, or has died.
            ValueError: A gradient of the rows is not finite, or is above 1e12. Under DDP or FSDP2 every rank
                raises.
        """
        if (members := self._trainer.members) and closure:
            raise TypeError(
                "with `members` a step takes no closure, since it is committed before it is taken"
            )
        if members and not members.commits():
            self._pusher.count_step()
            return None
        try:
            result = self._step_with_hooks(closure) if closure else self._step_with_hooks()
        except BaseException:
            # A GradScaler removes these only after a return, and multiplies its next scale by what it finds.
            vars(self).pop("grad_scale", None)
            vars(self).pop("found_inf", None)
            self._trainer.note_failed_step()
            raise
        if members:
            members.end_step()
        for bank in self._banks:
            bank.steps += 1
        self._is_cut_short = False  # No signal handler can run between this and the return.
        return result

    vars(step)["hooked"] = True  # Or PyTorch would wrap it.

    @torch.optim.Optimizer.profile_hook_step
    @torch.no_grad()
    def _step_with_hooks(self, closure: Callable[[], Any] | None = None) -> Any:
        return self._step_eagerly(closure)

    def zero_grad(self, set_to_none: bool = True) -> None:
        """Clears the gradients of the tables and of ``dense``, also those that still wait for a step."""
        if self._trainer.members:
            self._trainer.members.on_zero_grad()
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
        self._settings.note_load(self._groups.tables)

    def reset_state(self) -> None:
        """Starts the rows' optimizer state anew, such as Adagrad's sums. Every rank must call it.

        The rows' values and the state of ``dense`` stay. A frozen table is reset before its next step. The
        reset shuts out workers that are not in this optimizer's job, as a load does.

        Example::

            optimizer.state.clear()  # The dense weights' state.
            optimizer.reset_state()  # The rows' state.
        """
        self._rows_state.reset()

    def drain(self) -> None:
        """Returns once every update so far is acknowledged. Every rank must call it.

        Call it before the final evaluation, and before the client is closed. A synchronous job takes empty
        steps until no host holds a gradient back, so it stays repeatable. With ``members`` it flushes.
        """
        if self._trainer.members:
            return self.flush()
        for client in self._pusher.to_flush():
            if job := self._pusher.job_on(client):
                job.drain()
            else:
                client.flush([it for it in self.tables if it.client is client])

    def flush(self) -> None:
        """Sends at once all that this host holds back, and returns when that is acknowledged.

        One rank may call it alone, but a job of several hosts is then no longer repeatable. Prefer
        :meth:`drain`.
        """
        if self._trainer.members:
            return self._trainer.members.flush()
        for client in self._pusher.to_flush():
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
        if self._has_been_in_join:
            self._refuse_parted_schedules()
        self._has_been_in_join = True
        self._membership.keep_out_of_windows()
        before_step = partial(self._rows_state.before_push, [])
        return EmptySteps(self._membership, self._trainer.exchange, before_step, self._trainer.may_object)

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

    def _follow_members(self, manager: Any, model: nn.Module, host_timeout: float | None) -> None:
        def drop_gradients() -> None:
            for bank in banks:
                bank.drop_gradient()
                bank.steps_missed = 0

        def load(state: list[Any]) -> None:
            model.load_state_dict(state[0])
            self.load_state_dict(state[1])
            for bank, names in zip(banks, state[2], strict=True):
                bank.saved.of_earlier_run = set(names)

        def take() -> list[Any]:
            return [model.state_dict(), self.state_dict(), [[*it.saved.of_earlier_run] for it in banks]]

        banks = self._banks
        end_earlier_jobs(self.tables, self._ranks)
        members = self._trainer.members = Members(
            manager, self.tables, self._ranks, host_timeout, self._label, drop_gradients, leave_tables_out
        )
        members.heal_with(load, take)
        members.before_commit = self._pusher.vote
        members.rates, members.device = lambda: self._rates().tolist(), lambda: self.join_device
        members.has_gradients = lambda: any(it.grad is not None for it in model.parameters())

    def _join_job(self, synchronous: bool, host_timeout: float | None, windows: WindowSettings) -> None:
        trainer, first_step = self._trainer, max(it.first_step for it in self._banks)
        self._membership = trainer.membership = Membership(
            self.tables, self._ranks, synchronous, first_step, host_timeout, windows, self._label
        )
        self._membership.assumes_all_ranks = trainer.average and self._ranks.group is None
        if synchronous:
            trainer.exchange = Exchange(self.tables, self._ranks, in_backward=trainer.in_backward)

    def _declare_paddings(self) -> None:
        declare_paddings(self._table_modules)
        self._frozen = {it for it in self._banks if not it.weight().requires_grad}

    def _take_over_tables(self) -> None:
        for earlier in {it.trainer for it in self._banks if it.trainer}:
            earlier.begin_batch()
            if early := getattr(earlier.optimizer(), "_early", None):
                early.stop()
        for bank in self._banks:
            bank.trainer = self._trainer
        for module in self._table_modules:
            module._follow_fsdp()
            vars(module).pop("_followed_through", None)  # Until now any one rank may have loaded its padding.

    def _refuse_parted_schedules(self) -> None:
        """Raises on all ranks if their schedulers have given a table different rates.

        A shard would refuse only one host's step, and leave the others waiting.
        """
        own = {it["table"]: float(it["lr"]) for it in self._rate_groups() if "initial_lr" in it}
        first: dict[str, float] = {}
        for name, rate in (it for rates in self._ranks.gather(own) for it in rates.items()):
            if first.setdefault(name, rate) != rate:
                raise WeightError(
                    f"the ranks' rates for the table {name!r} have parted, to {first[name]:g} and {rate:g}, "
                    "as when one runs out of data under Join and misses steps of its scheduler. Step that "
                    "once an epoch, or make up the missed steps after Join."
                )

    def _adopt(self, dense: torch.optim.Optimizer) -> None:
        vars(self)["state"] = dense.state

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _step_eagerly(self, closure: Callable[[], Any] | None) -> Any:
        failed = self._failed if self._failed and not closure and self._failed.is_being_repeated() else None
        self._have_rows_stepped = self._is_cut_short and (self._pusher.has_pushed or self._have_rows_stepped)
        self._failed, self._pusher.has_pushed = None, False
        step_rows, dense = partial(self._step_rows, failed), self.dense
        step = (
            Step(self, dense, step_of_the_rows(dense, self._numbers, closure, step_rows)) if dense else None
        )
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
            if not self._pusher.has_pushed:
                # It has skipped this step for the tables that it holds. Other ranks may not have.
                skipped = list(tables_in(dense.param_groups))
                if self._early:
                    self._early.refuse_skipping(skipped)
                if not self._begin_rows_step():
                    self._push(skipped={it.source.bank for it in skipped})
        if dense:
            self._release_gradients(dense)
        if self._early:
            self._early.after_step()
        self._rows_state.note_dense_states()
        return result

    def _step_rows(self, failed: FailedStep | None) -> None:
        if failed:
            failed.put_gradients_back()
        try:
            self._pusher.has_pushed = self._begin_rows_step()
            if not self._pusher.has_pushed:
                self._push()
        except Error:
            if self.dense and not self._early:
                self._failed = FailedStep([it for group in self.param_groups for it in group["params"]])
            raise

    def _push(self, skipped: Collection[Bank] = (), *, is_tentative: bool = False) -> None:
        if not self.job and Ranks(self._ranks.group).size > 1:
            raise RuntimeError(
                "this optimizer was made before init_process_group(), so the ranks have declared no job. "
                "Make it afterwards."
            )
        pending, present = self._pusher.pending(skipped)
        if self._have_rows_stepped and not self._pusher.has_pushed:
            pending = [it for it in pending if it.stage is not Stage.SPENT]
            if self.dense and present and not pending:  # Only the dense rule has yet to step.
                self._pusher.has_pushed = True
                return None
        if not self._is_cut_short:
            self._refuse_pushed_gradients(pending, present)
        self._is_cut_short = True
        unscale_as_asked(self, pending)
        if getattr(self, "found_inf", None) or any({it.found_inf for it in pending}):
            return self._pusher.skip(present)
        banks = [it.bank for it in pending if it is not it.bank.due and it.has_rows]
        self._check_settings(banks, {self.dense, *(it.holder() for it in banks)})
        if self._frozen and not self._frozen.isdisjoint(it.bank for it in pending):
            thawed = {name for it in self._frozen if it.weight().requires_grad for name in it.names}
            take_over(self._pusher.client, thawed, may_raise=self._ranks.size == 1)  # Others may have pushed.
            self._declare_paddings()
        objects = bool(self._early and self._trainer.may_object and self._early.finds_nan())
        self._pusher.push(pending, present, self._rates(), objects, is_tentative)

    def _refuse_pushed_gradients(self, pending: list[Sparse], present: list[Sparse]) -> None:
        """The loop may want another step on such a gradient, as in PyTorch, or may have failed to clear it.

        If a dense optimizer that holds the table steps on it again, the rows follow, and it is pending.
        """
        pushed = [it for it in present if it.stage in (Stage.PUSHED, Stage.SPENT) and it not in pending]
        if not (pushed := [it for it in pushed if (it.has_rows or it.reduction) and not it.found_inf]):
            return
        is_reduced = any(it.reducer or it.is_under_fsdp for it in self._banks)
        if not (pending or is_reduced) and self._pusher.job_on(self._pusher.client):
            return  # This is how a trainer that has no batch takes its job's step.
        raise WeightError(
            f"the rows of {pushed[0].names} have already taken a step on their gradient. Call zero_grad() on "
            "embank.torch.Optimizer or on the model in every step, also in one without gradients. To step on "
            "one gradient twice, assign each `.grad` its clone() in between."
        )

    def _release_gradients(self, dense: torch.optim.Optimizer) -> None:
        """Both steps are over, also for the tables that the rule of ``dense`` has not seen on this rank."""
        sources = (getattr(it.grad, "source", None) for it in self._weights)
        if pushed := [it for it in sources if it and it.stage is Stage.PUSHED]:
            held = set(tables_in(dense.param_groups))
            for source in (it for it in pushed if it.bank.weight() in held):
                source.stage = Stage.SPENT

    def _before_separate_step(self, dense: torch.optim.Optimizer, banks: list[Bank]) -> None:
        """Hears that an optimizer which holds these banks, and which this does not step, is about to move."""
        self._check_settings(banks, [dense])
        self._rows_state.before_dense_step(dense, banks)
        if self._early:
            self._early.catch_up()
        for bank in banks:
            bank.holder = ref(dense)

    def _begin_rows_step(self) -> bool:
        """Says whether the backward pass has pushed this step's gradients already."""
        Join.notify_join_context(self)
        if not self._early:
            return False
        is_scaled = hasattr(self, "found_inf")  # GradScaler sets it for the length of the call.
        was_cleared = self._early.was_cleared()
        has_pushed = self._early.end_step(is_scaled)
        refusal = self._find_refusal(self._early, was_cleared) if has_pushed else None
        if self._trainer.may_object:
            if not has_pushed:  # This rank's pass has used no table.
                self._push_early(False)
            self._early.hear_verdict(partial(self._pusher.is_void, refusal))
            has_pushed = True
        if refusal:
            raise refusal
        return has_pushed

    def _find_refusal(self, early: EarlyPush, was_cleared: bool) -> Exception | None:
        """The error for a loop that has asked for another step than the one that was pushed."""
        if late := early.find_late_gradient():
            return late
        if was_cleared:
            return WeightError(
                "zero_grad() came between backward() and step(), but in_backward=True pushes the rows' "
                "gradient in backward(). Skip a batch before its backward(), or turn in_backward off."
            )
        if (self._rates() != self._pushed_rates).any():
            return WeightError(
                "the rows' rate was changed between backward() and step(), but in_backward=True had already "
                "pushed their gradient at the old one. Set the rate before backward(), or after step()."
            )
        return None

    @torch.no_grad()
    def _push_early(self, is_tentative: bool) -> None:
        self._pushed_rates = self._rates()
        self._push(is_tentative=is_tentative)

    def _rate_groups(self) -> list[Group]:
        """The group from which each table takes its rate."""
        groups = list(self._groups.tables)
        for group in self._groups.added_later():
            for weight in tables_in([group]):
                for number in self._numbers.get(weight.source.bank, ()):
                    groups[number] = group | {"table": self.tables[number].name}
        return groups

    def _rates(self) -> Any:
        """Each table's learning rate."""
        if self._rates_seen.has_changed(self._groups.tables + self._groups.added_later()):
            self._known_rates = np.array([float(group["lr"]) for group in self._rate_groups()], np.float32)
        return self._known_rates

    def _check_settings(self, banks: list[Bank], holders: Iterable[torch.optim.Optimizer | None]) -> None:
        """Raises if the user has set something for the rows of these banks that they would not get."""
        for bank in banks if self._membership else ():
            self._trainer.check_hook(bank)
        holders = [it for it in holders if it]
        groups = [*self._groups.tables, *(group for it in holders for group in it.param_groups)]
        if self._settings_seen.has_changed(groups, banks, [id(it) for it in holders]):
            try:
                self._settings.check_tables(self._groups.tables, {name for it in banks for name in it.names})
                for dense in holders:
                    groups = self._rate_groups()
                    tables = {
                        id(it.weight()): [groups[number] for number in self._numbers[it]] for it in banks
                    }
                    self._settings.check(dense, tables, is_wrapped=dense is self.dense)
            except BaseException:
                self._settings_seen = Seen()
                raise


class _Copy(torch.optim.Optimizer):
    """What a copy of an :class:`Optimizer` becomes. A model may hold one, so copying cannot raise."""

    def step(self, closure: Any = None) -> Any:
        raise WeightError(
            "this is a copy of an embank.torch.Optimizer, and has neither its tables nor its job. Make a new "
            "one for the model, and give this one's state_dict() to its load_state_dict()."
        )
