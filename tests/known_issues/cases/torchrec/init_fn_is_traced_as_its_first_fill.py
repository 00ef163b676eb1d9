"""An `init_fn` that zeroes a table and then calls `trunc_normal_` on all but its padding row gives only zeros.

PyTorch's `trunc_normal_` and `orthogonal_` return at once for a tensor on the `meta` device. The trace sees
only the fill before them, and takes it for the whole function. Nothing warns, at any size.

Cause: `traced_init` (python/embank/torch/_first_values.py) trusts what the function does to a `meta` tensor.
Right: the rows start as in TorchRec, or sharding refuses the table.
"""

from functools import partial

from _rig import CONTROL, Job, Model, brief, main, new_rows, nn, on_ranks

KEY = "bags.embedding_bags.users.weight"


def init_fn(weight):
    nn.init.zeros_(weight)
    (nn.init.normal_ if CONTROL else nn.init.trunc_normal_)(weight[1:], std=0.02)


def work(client, _folder):
    make = partial(Model, init_fn=init_fn)
    expected = float(Job(make=make).weights()[KEY].std())
    assert expected > 0.015
    try:
        job = Job(new_rows(client), make=make)
    except ValueError as error:
        return False, f"sharding refuses it: {brief(error)}"
    found = float(job.weights()[KEY].std())
    return (
        not 0.8 < found / expected < 1.25,
        f"the rows start with a deviation of {found:.4f}, and under TorchRec {expected:.4f}",
    )


main(lambda cluster, folder: on_ranks(1, work, cluster, folder)[0])
