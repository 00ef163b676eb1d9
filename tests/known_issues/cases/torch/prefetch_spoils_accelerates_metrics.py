"""`prefetch` around a loader of Accelerate's makes `gather_for_metrics` return the wrong samples, in silence.

Such a loader pads its last batch, and tells Accelerate while that batch is in use, so that the padding can be
cut off. `prefetch` takes that batch two steps early. So real samples are cut from an earlier batch, and the
padding stays. With Accelerate 1.16 and 101 samples, one process gathered 98, and two gathered 101 with some
missing and others twice. `prefetch` knows of this flag, but refuses the loader only if gradients accumulate.

Accelerate is used if it is installed. Otherwise a loader with the same protocol stands in for it.

Cause: `prefetch` in python/embank/torch/_prefetch.py checks `gradient_state` only for `num_steps > 1`, and
`_Prefetcher.iterate` runs the loader to its end while earlier batches are still to be used.
Right: the same samples as without `prefetch`, or an error.
"""

from importlib.util import find_spec
from types import SimpleNamespace

from _rig import CONTROL, Clicks, batch, cluster, convert, embank, loss_of, main, on_ranks
from _rig import Failed, optimizer_of, torch
from torch.utils.data import DataLoader, TensorDataset


class StandIn:
    """Its loader says in `gradient_state` that the batch in use is the last, and how much of that is real."""

    def prepare(self, loader):
        state = self.state = SimpleNamespace(num_steps=1, sync_with_dataloader=True, end_of_dataloader=False)
        state.remainder = len(loader.dataset) % loader.batch_size

        class Prepared(DataLoader):
            gradient_state = state

            def __iter__(self):
                for number, data in enumerate(loader, 1):
                    state.end_of_dataloader = number == len(loader)
                    yield data
                state.end_of_dataloader = False

        return Prepared(loader.dataset, loader.batch_size)

    def gather_for_metrics(self, values):
        return values[: self.state.remainder] if self.state.end_of_dataloader else values


def script(client, _rank):
    accelerator = __import__("accelerate").Accelerator(cpu=True) if find_spec("accelerate") else StandIn()
    model = convert(Clicks(), client)
    optimizer, gathered = optimizer_of(model, client), []
    loader = accelerator.prepare(DataLoader(TensorDataset(*batch(0, size=101)), batch_size=8))
    for data in embank.torch.prefetch(loader, model) if client and not CONTROL else loader:
        optimizer.zero_grad()
        loss_of(model, data).backward()
        optimizer.step()
        gathered.append(accelerator.gather_for_metrics(data[1]))
    return torch.cat(gathered)


def check():
    with cluster() as running:
        [expected], [found] = on_ranks(script, None), on_ranks(script, running.address)
    assert not isinstance(expected, Failed), expected
    if isinstance(found, Failed):
        assert found.is_refusal and not CONTROL, found
        return False, f"refused: {found}"
    used = "Accelerate" if find_spec("accelerate") else "the stand-in"
    return not torch.equal(expected, found), f"{used} gathered {len(found)} of {len(expected)} samples"


main(check)
