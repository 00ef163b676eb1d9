"""After one error of the loader, `prefetch` drops the rest of the epoch, and two sound batches, in silence.

A `DataLoader`'s iterator goes on after a batch has raised, with or without workers, so loops skip a bad
record with `try: next(batches) / except OSError: continue`. Through `prefetch` the error comes two batches
early, those two are never yielded, and the following `next` raises `StopIteration`. The loop takes that for
the end of its data: here it trains on 5 of 19 batches, and no error or warning says so.

Cause: `_Prefetcher.iterate` in python/embank/torch/_prefetch.py is a generator. The loader's exception passes
through it, which ends it for good and drops its `ahead` queue.
Right: the sound batches all come, in order, with the error at its own place. Failing that, every `next` after
the error raises an error that says that the iterator is broken, and never `StopIteration`.
"""

from _rig import CONTROL, Clicks, Failed, batch, cluster, convert, difference, embank, loss_of, main
from _rig import TOLERANCE, on_ranks, optimizer_of, torch, weights


class Records(torch.utils.data.Dataset):
    def __len__(self):
        return 20

    def __getitem__(self, number):
        if number == 7 and not CONTROL:
            raise OSError("a damaged record")
        return batch(number)


def script(client, _rank):
    model = convert(Clicks(), client)
    optimizer, loader = optimizer_of(model, client), torch.utils.data.DataLoader(Records(), batch_size=None)
    batches, steps = iter(embank.torch.prefetch(loader, model) if client else loader), 0
    for _ in range(100):
        try:
            data = next(batches)
        except StopIteration:
            break
        except OSError:
            continue
        optimizer.zero_grad()
        loss_of(model, data).backward()
        optimizer.step()
        steps += 1
    return steps, weights(model, optimizer)


def check():
    with cluster() as running:
        [(steps, expected)], [found] = on_ranks(script, None), on_ranks(script, running.address)
    if isinstance(found, Failed):
        assert found.is_refusal and not CONTROL, found
        return False, f"the loop was told: {found}"
    gap = difference([expected], [found[1]])
    seen = f"trained on {found[0]} batches where plain PyTorch trains on {steps}; the weights differ by {gap:.2g}"
    return found[0] != steps or not gap <= TOLERANCE, seen


main(check)
