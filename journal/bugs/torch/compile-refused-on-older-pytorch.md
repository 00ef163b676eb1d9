# On PyTorch 2.11 no model compiled, and on 2.6 an export held no rows

## How it showed

The first run of the tests on a GPU, which had PyTorch 2.11, found that every `torch.compile` of a model was refused as if it were
an export. A compiled function that read a converted weight raised that the weight has no gradient. Runs on 2.6 then found the
opposite: `torch.export` was not refused, and gave a program that holds no rows. CI had only ever run the newest version.

## The cause

`torch.compiler.is_exporting()` does not exist in 2.6, and the guard then did nothing. In 2.11 the compiler takes it for true in all
code that it traces. And there `is_compiling()` is false in the compiler's own code, which asks every tensor for its `grad`.

## The fix

`_tracing.py` answers both questions. The compiler calls the guard and does not trace it, and where PyTorch does not say that it
exports, the callers tell. The compiler's own code is known by its `CompileContext`. A lookup that is not compiled does not
look at its callers, so this costs nothing to speak of.

`make test-old-torch` runs the PyTorch tests on an old version, and runs every night.

## The test

`tests/pytorch/test_older_versions.py` imitates each of the three behaviours on any version.
