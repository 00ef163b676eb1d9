"""Under Lightning, `prefetch` around the validation loader keeps every training batch, and kills the job.

Lightning does not run a validation loader to its end, neither in its sanity check nor later, and keeps the
iterator. That idle iterator goes on recording the ids of every training call, as views of the batches, so no
training batch is freed. A batch from a worker process holds a file descriptor and shared memory: with the usual
limit of 1,024 files the job dies of "Too many open files" after about 1,000 steps. With a higher limit it holds a
whole epoch's ids. With a plain validation loader the count stays flat.

Cause: `_Prefetcher._use` in python/embank/torch/_prefetch.py starts a `Watch` and stops it only when its generator
is resumed or closed. `Watch.note` in _calls.py appends without bound, and keeps the caller's arrays.
Right: the number of live batches does not grow with the steps.
"""

import logging
import os
import resource
import tempfile
import warnings

from _rig import (
    CONTROL,
    Clicks,
    Failed,
    batch,
    cluster,
    convert,
    embank,
    loss_of,
    main,
    on_ranks,
    optimizer_of,
)

import lightning
from torch.utils.data import DataLoader, TensorDataset

STEPS, FILES = 1200, 1024


def loader(model, batches, prefetches):
    plain = DataLoader(TensorDataset(*batch(0, size=4 * batches)), batch_size=4, num_workers=1)
    return embank.torch.prefetch(plain, model) if prefetches else plain


class Module(lightning.LightningModule):
    def __init__(self, client):
        super().__init__()
        self.model, self.files = convert(Clicks(), client), []

    def training_step(self, data, _number):
        if self.global_step % 50 == 0:
            self.files.append(len(os.listdir("/proc/self/fd")))
        return loss_of(self.model, data)

    def validation_step(self, data, _number):
        return loss_of(self.model, data)

    def configure_optimizers(self):
        return optimizer_of(self.model, True)


def script(client, _rank):
    warnings.simplefilter("ignore")
    logging.disable(logging.WARNING)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    module, error = Module(client), None
    quiet = dict.fromkeys(
        ["logger", "enable_progress_bar", "enable_checkpointing", "enable_model_summary"], False
    )
    with tempfile.TemporaryDirectory() as folder:
        trainer = lightning.Trainer(max_epochs=2, accelerator="cpu", default_root_dir=folder, **quiet)
        resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, limits[1]))
        try:
            trainer.fit(module, loader(module, STEPS, True), loader(module, 10, not CONTROL))
        except (RuntimeError, OSError) as raised:
            error = repr(raised)[:90]
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    return trainer.global_step, module.files, error


def check():
    with cluster() as running:
        [result] = on_ranks(script, running.address, limit=110)
    assert not isinstance(result, Failed), result
    steps, files, error = result
    has_grown = max(files) > files[0] + 200
    assert has_grown or not error, error
    return (
        has_grown,
        f"{steps} of {2 * STEPS} steps; open files went from {files[0]} to {max(files)}; error: {error}",
    )


main(check)
