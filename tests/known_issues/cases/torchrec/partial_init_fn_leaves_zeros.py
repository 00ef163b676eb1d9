"""An `init_fn` that does not write the whole table leaves all the other rows at zero, with no error.

TorchRec fills a table uniformly between `weight_init_min` and `weight_init_max`, and then calls `init_fn` on
it. So a function that copies pretrained vectors into the first rows leaves the others random. With `Rows`
they are all zero. The same goes for one that zeroes a padding row or scales the table: every row is then
zero, and two towers that meet in a dot product never get a gradient.

Cause: `Maker.make` (python/embank/torchrec/_creating.py) runs `init_fn` on `torch.zeros`.
Right: the rows that `init_fn` leaves alone start as in TorchRec, or sharding refuses the table.
"""

from functools import partial

from _rig import CONTROL, Job, Model, brief, main, new_rows, on_ranks, torch

KEY = "bags.embedding_bags.users.weight"


def work(client, _folder):
    pretrained = torch.randn(300, 8) * 0.03

    def init_fn(weight):
        known = len(weight) if CONTROL else 10
        weight.data[:known].copy_(pretrained[:known])

    make = partial(Model, init_fn=init_fn)
    expected = float(Job(make=make).weights()[KEY][10:].std())
    try:
        job = Job(new_rows(client), make=make)
    except ValueError as error:
        return expected, brief(error)
    return expected, float(job.weights()[KEY][10:].std())


def check(cluster, folder):
    [(expected, found)] = on_ranks(1, work, cluster, folder)
    assert expected > 0.02
    if isinstance(found, str):
        return False, f"sharding refuses it: {found}"
    seen = (
        f"the rows after the tenth start with a deviation of {found:.4f}, and under TorchRec {expected:.4f}"
    )
    return not 0.8 < found / expected < 1.25, seen


main(check)
