"""Lightning's trainer and its callbacks."""

import lightning
import torch
from lightning.pytorch.callbacks import BackboneFinetuning, BaseFinetuning
from torch import nn
from torch.optim import lr_scheduler

import embank.torch
from scenarios.run import DENSE_RULES, ROWS


def optimize_what_is_not_frozen(run):
    run.optimize(lambda all: DENSE_RULES[run.rule]([it for it in all if it.requires_grad]))


def fit(run, epochs, callbacks=(), path=None, **options):
    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.model = run.model
            self.backbone = nn.ModuleList([run.model.users, run.model.top] if callbacks else [])

        def training_step(self, ids, _):
            return self.model(ids).square().mean()

        def configure_optimizers(self):
            optimize_what_is_not_frozen(run)
            return run.optimizers, [lr_scheduler.StepLR(run.optimizers[0], 1, 0.7)]

        def on_save_checkpoint(self, checkpoint):
            if run.is_converted:
                checkpoint["tables"] = embank.torch.save_tables(self, run.folder + "-rows")
                checkpoint["state_dict"] = self.state_dict()

        def on_load_checkpoint(self, checkpoint):
            if run.is_converted:
                embank.torch.restore_tables(self, checkpoint["tables"])

    off = "logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"
    options |= dict.fromkeys(off, False)
    trainer = lightning.Trainer(accelerator="cpu", max_epochs=epochs, callbacks=list(callbacks), **options)
    batches = list(torch.randint(ROWS, (4, 8, 3), generator=run.data))
    trainer.fit(Module(), torch.utils.data.DataLoader(batches, batch_size=None), ckpt_path=path)
    return trainer


def test_clip_accumulate_and_resume(run):
    options = {"gradient_clip_val": 0.05, "accumulate_grad_batches": 2}
    fit(run.start(order=None, rule="adagrad"), 2, **options).save_checkpoint(run.folder + ".ckpt")
    run.train()
    fit(run, 4, path=run.folder + ".ckpt", **options)


def test_unfreeze_a_backbone(run):
    fit(run.start(order=None), 3, [BackboneFinetuning(0, lambda _: 2, backbone_initial_lr=0.01)])


def test_unfreeze_under_a_scheduler_that_is_stepped_by_hand(run):
    class FromTheFirstRate(lr_scheduler.LambdaLR):
        def get_lr(self):
            return self.base_lrs + [it["lr"] for it in self.optimizer.param_groups[len(self.base_lrs) :]]

    run.start(order=None)
    backbone = nn.ModuleList([run.model.users, run.model.top]).requires_grad_(False)
    optimize_what_is_not_frozen(run)
    scheduler = FromTheFirstRate(run.optimizers[0], lambda _: 1)
    BaseFinetuning.unfreeze_and_add_param_group(backbone, run.optimizers[0], lr=0.03)
    for _ in range(3):
        run.train(steps=1)
        scheduler.step()
