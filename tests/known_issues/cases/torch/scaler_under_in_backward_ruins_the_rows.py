"""With `in_backward=True`, a `GradScaler` is refused only after the rows have stepped on the scaled gradient.

A job that trains with a `GradScaler` is started again with `in_backward=True`, to see if that is faster. The
documents say that the two together raise. They do, in `step()`, but `backward()` has by then pushed a gradient
65,536 times too large. The trained rows of that batch, the hottest among them, move by hundreds, and stay so
on the cluster after the program has died. The error does not mention it.

Cause: `EarlyPush._on_accumulated` in python/embank/torch/_in_backward.py pushes unasked, and only
`EarlyPush.end_step` looks for a scaler.
Right: the error comes with no row changed (for example, the first step pushes in `step()`), or the step is
plain PyTorch's.
"""

from _rig import CONTROL, TOLERANCE, Clicks, Failed, batch, cluster, convert, difference, loss_of, main
from _rig import on_ranks, optimizer_of, torch


def rows_of(model):
    return torch.cat([it.weight.detach().clone() for it in (model.users, model.items, model.history)])


def train(model, optimizer, steps, is_scaled=True):
    scaler = torch.amp.GradScaler("cpu", enabled=is_scaled)
    for step in steps:
        optimizer.zero_grad()
        scaler.scale(loss_of(model, batch(step))).backward()
        scaler.step(optimizer)
        scaler.update()
    optimizer.drain()


def first_run(client, _rank):
    model = convert(Clicks(), client)
    train(model, optimizer_of(model, client), range(20))
    return rows_of(model)


def second_run(client, _rank):
    model = convert(Clicks(), client, if_exists="keep")
    train(model, optimizer_of(model, client, in_backward=True), [20], is_scaled=not CONTROL)


def look(client, _rank):
    return rows_of(convert(Clicks(), client, if_exists="keep"))


def check():
    with cluster() as running:
        [before], [outcome], [after] = (on_ranks(it, running.address) for it in (first_run, second_run, look))
    assert not isinstance(before, Failed) and not isinstance(after, Failed), (before, after)
    moved = difference([before], [after])
    if outcome is None:  # One sound step moves a row by about 0.01.
        return not TOLERANCE < moved < 0.5, f"the step was taken, and moved the rows by up to {moved:.3g}"
    assert outcome.is_refusal and not CONTROL, outcome
    return not moved <= TOLERANCE, f"after {outcome} the trained rows have moved by up to {moved:.3g}"


main(check)
