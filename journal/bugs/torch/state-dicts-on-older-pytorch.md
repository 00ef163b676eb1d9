# On PyTorch 2.6 a state dict could crash the trainer, or give wrong rows

## How it showed

Found by running the tests on PyTorch 2.6, after the first run on a GPU had shown that only the newest version was ever tested.

- `to_dlpack(rows)`, on a state dict's rows that training had left behind, gave a tensor filled with its first number, and no error.
- A step after rows had been lent through DLPack could end the process with a segmentation fault.
- After `torch.save(model.state_dict(), ...)` every step read the whole table, with a false warning, or raised `RowsMismatch` if it
  could not. That lasted until Python next collected its garbage.

## The cause

`_handed_out.py` relies on PyTorch's insides, which differ in three ways.

- `to_dlpack` does not refuse the sparse stand-in of such rows. It takes a view with that stand-in's strides, which are 0.
- A tensor that Python has let go of, and C++ has not, only borrows its insides. A weak reference or the garbage collector gives it
  back in that state, and swapping its insides then left a tensor whose memory was freed.
- `torch.save` leaves its storages in a cycle of references, which passed for a user who had kept one.

## The fix

A view that PyTorch takes unseen raises, as `to_dlpack` does in later versions. Tensors and storages that are found by those two ways
are given their insides back first, with PyTorch's `_fix_weakref`. Before a storage is taken for kept, the garbage is collected. That
costs one collection in the step after such a save, and one for each storage that really is kept.

## The test

The last three tests of `tests/pytorch/test_older_versions.py`. Two imitate 2.6 on any version. The crash shows only under
`make test-old-torch`.
