"""What scripts do to their gradients, and the loops that run both alone and on several ranks."""

from contextlib import nullcontext
from functools import partial

import torch
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.optim.optimizer import register_optimizer_step_pre_hook

import embank.torch
from scenarios.run import LR, whole

MAX_NORM = 0.05


def each_gradient(change):
    def change_all(run):
        for gradient in run.gradients():
            change(gradient)

    return change_all


def clip(run, order=2):
    return whole(nn.utils.clip_grad_norm_(run.model.parameters(), MAX_NORM, order))


def embanks_clip(run):
    return embank.torch.clip_grad_norm_(run.model, run.sparse, MAX_NORM) if run.is_converted else clip(run)


def clip_by_hand(norm_of):
    def scale(run):
        norm = norm_of(run.gradients())
        for gradient in run.gradients():
            gradient.mul_(MAX_NORM / norm)

    return scale


def assign_halves(run):
    for parameter in run.model.parameters():
        parameter.grad = parameter.grad / 2


halve = each_gradient(lambda it: it.data.div_(2))
ACTIONS = {
    "clip_grad_norm_": clip,
    "clip_grad_value_": lambda run: nn.utils.clip_grad_value_(run.model.parameters(), 0.01),
    "halve": halve,
    "assign .grad": assign_halves,
    "zero_grad": lambda run: run.dense.zero_grad(),
    "add_": each_gradient(lambda it: it.add_(it)),
    "write to [:]": each_gradient(lambda it: it[:].mul_(0.5)),
    "log norms": lambda run: [whole(it.norm()) for it in run.gradients()],
    "norm of abs": clip_by_hand(lambda all: sum(it.abs().sum() for it in all)),
    "norm in float64": clip_by_hand(lambda all: sum(it.double().pow(2).sum() for it in all) ** 0.5),
    "norm of cat": clip_by_hand(lambda all: torch.cat([it.flatten() for it in all]).norm()),
}
READS = {
    "isfinite and isnan": lambda it: (it.isfinite().all(), it.isnan().any()),
    "statistics": lambda it: (it.abs().max(), it.min(), it.abs().min(), it.mean(), (it != 0).sum()),
    "print": lambda it: bool(repr(it) + f"{it}"),
}
READS_OF_ALL_ROWS = {
    "the share of zeros": lambda it: (it == 0).float().mean(),
    "a standard deviation": lambda it: it.std(),
    "norms of each row": lambda it: it.norm(dim=-1),
    "norms of order 0, 1, inf and -inf": lambda it: [it.norm(p) for p in (0, 1, torch.inf, -torch.inf)],
    "a dot product": lambda it: it.flatten() @ it.flatten(),
    "NumPy": lambda it: it.detach().cpu().numpy().copy(),
    "a sum of exponentials": lambda it: it.exp().sum(),
    "a cast to integers": lambda it: (it * 100).long().sum(),
}


def train_with(run, action, place, **options):
    """Trains with `action(run)` in some `place` of each step, and returns its results."""
    results = []
    after_backward = torch.autograd.Variable._execution_engine.queue_callback

    def act(*_):
        results.append(action(run))

    def global_hook(optimizer, *_):
        if optimizer is run.dense:
            act()

    class Subclass(torch.optim.SGD):
        def step(self, closure=None):
            act()
            return super().step(closure)

    run.start(partial(Subclass, lr=LR) if place == "step()" else None, **options)
    if place == "a pre-hook":
        run.dense.register_step_pre_hook(act)
    if place == "a post-hook":
        run.dense.register_step_post_hook(act)
    if place == "the last post-hook":
        run.optimizers[-1].register_step_post_hook(act)
    with register_optimizer_step_pre_hook(global_hook) if place == "a global hook" else nullcontext():
        for _ in range(3):
            run.dense.zero_grad()
            loss = run.loss()
            if place == "a callback":  # Queued twice, so that it comes after DDP's own.
                loss.register_hook(lambda _: after_backward(lambda: after_backward(act)))
            loss.backward()
            if place == "the loop":
                act()
            run.step()
    return [it for it in results if it is not None]


def multiplying_the_gradient(module, factor):
    """A context in which the gradient of `module`'s output is multiplied by `factor`."""

    def hook(_module, _args, output):
        output.register_hook(lambda gradient: gradient * factor)

    return module.register_forward_hook(hook)


def train_with_an_overflow(run, unscales=True, **options):
    """Under a `GradScaler`, with an overflow in rank 0's rows in the second step. Returns the last scale."""
    scaler = torch.amp.GradScaler(run.place.device, init_scale=1024)
    for step in range(4):
        run.dense.zero_grad()
        overflows = step == 1 and run.rank == 0
        with multiplying_the_gradient(run.model.items, torch.inf) if overflows else nullcontext():
            scaler.scale(run.loss(**options)).backward()
        for optimizer in run.optimizers if unscales else ():
            scaler.unscale_(optimizer)
        for optimizer in run.optimizers:
            scaler.step(optimizer)
        scaler.update()
    return scaler.get_scale()


def save_train_and_roll_back(run):
    """It must leave no trace, so the plain model does nothing."""
    if run.is_converted:
        state, place_in_data = {"model": run.model, "optimizer": run.sparse}, run.data.get_state()
        embank.torch.save(run.folder, state)
        run.train()
        embank.torch.resume(run.folder, state, tables="roll back")
        run.data.set_state(place_in_data)


def roll_back_to_a_distributed_checkpoint(run, wrap=None):
    def state(tables):
        model, dense = get_state_dict(run.call, run.dense)
        ours = {"tables": tables, "sparse": run.sparse} if run.is_converted else {}
        return {"model": model, "dense": dense} | ours

    run.start(order="dense first", rule="adagrad", wrap=wrap).train()
    tables = run.is_converted and embank.torch.save_tables(run.model, run.folder + "-rows")
    dcp.save(state(tables), checkpoint_id=run.folder)
    run.train()
    saved = state({"url": "", "checkpoint": 0, "details": "", "step": 0})
    dcp.load(saved, checkpoint_id=run.folder)
    if run.is_converted:
        embank.torch.restore_tables(run.model, saved["tables"])
    set_state_dict(run.call, run.dense, model_state_dict=saved["model"], optim_state_dict=saved["dense"])
    run.train()
