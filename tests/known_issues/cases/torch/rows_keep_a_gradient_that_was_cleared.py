"""A table outside the dense optimizer keeps the gradient of a step that was not taken, against the documents.

docs/reference/pytorch-compatibility.md says of such a table: "It needs no `zero_grad()`: its gradient goes when
the other weights' are cleared or added to". It goes only if a step has used it. So in a loop that clears
with `dense.zero_grad()`:
- a batch that the loop skips after `backward()` trains the rows all the same, in the next step;
- after one overflow, which a `GradScaler` provokes by design, the rows' gradient stays infinite for good. The
  scaler then skips every later step, and no weight of the model ever moves again. Nothing raises.

Cause: `Trainer.drop_used_gradients` in python/embank/torch/_trainer.py drops only `PUSHED` and `USED_UP`
gradients, and only after a step. Nothing notices that the other weights' gradients were cleared without one.
Right: the weights of a plain loop that clears all gradients, or an error.
"""

from functools import partial

from _rig import CONTROL, LR, Clicks, against_plain, batch, cluster, convert, embank, loss_of, main
from _rig import optimizer_of, torch, weights


def script(client, _rank, event):
    model = convert(Clicks(), client)
    dense = torch.optim.SGD(embank.torch.dense_parameters(model), LR)  # All weights of the plain model.
    optimizer, scaler = (
        optimizer_of(model, client, dense),
        torch.amp.GradScaler("cpu", enabled=event == "overflow"),
    )
    for step in range(12):
        is_hit = step == 3 and not CONTROL
        dense.zero_grad()
        loss = loss_of(model, batch(step))
        scaler.scale(loss * 1e38 if is_hit and event == "overflow" else loss).backward()
        if is_hit and event == "skipped batch":
            continue
        scaler.step(optimizer)
        scaler.update()
    return weights(model, optimizer)


def check():
    with cluster() as running:
        results = {
            it: against_plain(partial(script, event=it), running.address, may_refuse=not CONTROL)
            for it in ("skipped batch", "overflow")
        }
    return any(it[0] for it in results.values()), "; ".join(
        f"{name}: {it[1]}" for name, it in results.items()
    )


main(check)
