"""A rank's own state comes back as rank 0's, with no error, if it differs only in the order of a dictionary.

Each rank's loader keeps `{file: offset}` in the shuffled order in which it reads the files. Saved at the start of an
epoch, rank 1 resumes with rank 0's order, so both read the same data. A tensor of equal bytes and another dtype, or a
list in place of a tuple, goes the same way. The same function makes `save` raise "stride(-1) must be 1" on several
ranks for an empty tensor from NumPy, such as a sampler's remaining indices at the end of an epoch.

Cause: python/embank/torch/_per_rank.py. `_differences` compares keys and outlines in any order. `_outline`
leaves out types, and views a tensor as bytes after a `contiguous()` that keeps any stride below two elements.

Right: each rank gets back what it saved.

With --control the state is a list of pairs, and the empty tensor is PyTorch's own.
"""

import _rig


def job(address, saves, is_control):
    import numpy as np
    import torch
    import torch.distributed as dist

    import embank

    files = [f"day{it}" for it in np.random.default_rng(dist.get_rank()).permutation(4)]
    offsets = dict.fromkeys(files, 0)
    left = torch.zeros(0, dtype=torch.long) if is_control else torch.from_numpy(np.array([], np.int64))
    problems = []
    with embank.connect(address) as client:
        state = {"model": embank.torch.Embedding(client.table("ads", dim=8))}
        embank.torch.save(saves, state | {"offsets": list(offsets.items()) if is_control else offsets})
        if (found := list(dict(embank.torch.resume(saves, state, tables="roll back")["offsets"]))) != files:
            problems.append(f"saved the files {files} and got {found}")
        try:
            embank.torch.save(saves, state | {"left": left})
        except RuntimeError as error:
            problems.append(f"an empty tensor raised {str(error)[:25]!r}")
    dist.barrier()
    return problems


def check(folder, is_control):
    with _rig.cluster(folder / "cluster") as cluster:
        ranks = _rig.Job(folder, job, 2, address=cluster.address, saves=folder / "run", is_control=is_control)
        problems = ranks.results()[1]
    return not problems, f"rank 1 {'; '.join(problems) or 'got back what it saved'}"


_rig.main(check)
