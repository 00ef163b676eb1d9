"""Training and checkpoints through Lightning and `torch.distributed.checkpoint`, as the guide shows them."""

from contextlib import nullcontext
from functools import partial

import lightning
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from ranks import on_ranks
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader, TensorDataset
from twins import ROWS, assert_close, assert_same_weights

import embank
import embank.torch

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning", "ignore:::lightning.*")

SGD = embank.Sgd(0.5)


def data(samples):
    generator = torch.Generator().manual_seed(1)
    return torch.randint(ROWS, (samples, 2), generator=generator), torch.randn(samples, generator=generator)


class Towers(nn.Module):
    def __init__(self, seed=0):
        super().__init__()
        torch.manual_seed(seed)
        self.users, self.items, self.top = nn.Embedding(ROWS, 6), nn.Embedding(ROWS, 6), nn.Linear(6, 1)

    def forward(self, ids):
        return self.top(self.users(ids[:, 0]) * self.items(ids[:, 1])).squeeze(1)


class Recommender(lightning.LightningModule):
    """Without a client it is the plain model."""

    def __init__(self, client=None, url=None, seed=0):
        super().__init__()
        self.url, self.towers = url, Towers(seed)
        if client:
            embank.torch.convert(self.towers, client, optimizer=SGD, if_exists="keep")

    def training_step(self, batch, _number):
        return nn.functional.mse_loss(self.towers(batch[0]), batch[1])

    def validation_step(self, batch, number):
        self.log("loss", self.training_step(batch, number))

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), lr=0.5)
        if self.url:
            optimizer = embank.torch.Optimizer(self, dense=optimizer)
        return [optimizer], [torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.7)]

    def on_save_checkpoint(self, checkpoint):
        if self.url:
            checkpoint["tables"] = embank.torch.save_tables(self, self.url)
            checkpoint["state_dict"] = self.state_dict()

    def on_load_checkpoint(self, checkpoint):
        embank.torch.restore_tables(self, checkpoint["tables"])


def fit(module, folder, epochs, **options):
    trainer = lightning.Trainer(
        accelerator="cpu",
        max_epochs=epochs,
        accumulate_grad_batches=2,
        gradient_clip_val=0.5,
        callbacks=[lightning.pytorch.callbacks.ModelCheckpoint(folder, "{epoch}", save_top_k=-1)],
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    loader = DataLoader(TensorDataset(*data(160)), batch_size=16)
    trainer.fit(module, loader, loader, **options)
    return trainer.callback_metrics["loss"]


def test_lightning_trains_and_resumes_as_with_the_original(client, tmp_path):
    plain, module = Recommender(), Recommender(client, tmp_path / "tables")
    expected = fit(plain, tmp_path / "plain", 4)
    assert_close(fit(module, tmp_path / "first", 4), expected)
    assert_same_weights(module, plain)

    resumed = Recommender(client, tmp_path / "tables", seed=1)
    assert_close(fit(resumed, tmp_path / "second", 4, ckpt_path=tmp_path / "first/epoch=1.ckpt"), expected)
    assert_same_weights(resumed, plain)


def train_with_distributed_checkpoint(folder, small_table_bytes, is_first_run, table, rank):
    ranks = dist.get_world_size()
    model = embank.torch.convert(
        Towers(0 if is_first_run else 1),
        table.client,
        optimizer=SGD,
        if_exists="keep",
        small_table_bytes=small_table_bytes,
    )
    fully_shard(model, mesh=init_device_mesh("cpu", (ranks,)))
    dense, sparse = torch.optim.Adam(model.parameters(), 0.01), embank.torch.Optimizer(model)
    schedule = torch.optim.lr_scheduler.StepLR(sparse, 2, 0.7)

    def state(tables):
        model_state, dense_state = get_state_dict(model, dense)
        return {
            "tables": tables,
            "model": model_state,
            "dense": dense_state,
            "sparse": sparse,
            "schedule": schedule,
        }

    if not is_first_run:
        dcp.load(
            saved := state(tables={"url": "", "checkpoint": 0, "details": "", "step": 0}),
            checkpoint_id=folder,
        )
        load = partial(
            set_state_dict, model, dense, model_state_dict=saved["model"], optim_state_dict=saved["dense"]
        )
        if not small_table_bytes:  # The rows of small tables are in the model's state.
            with pytest.raises(embank.torch.RowsMismatch):
                load()
            dist.barrier()
            embank.torch.restore_tables(model, saved["tables"])
        with embank.torch.replace_current_rows() if small_table_bytes else nullcontext():
            load()
    ids, targets = (it.view(10, ranks, -1, *it.shape[1:])[:, rank] for it in data(120))
    for step in range(0 if is_first_run else 5, 10):
        dense.zero_grad()
        nn.functional.mse_loss(model(ids[step]), targets[step]).backward()
        for it in dense, sparse, schedule:
            it.step()
        if step == 4:
            dcp.save(state(embank.torch.save_tables(model, folder / "tables")), checkpoint_id=folder)
    with torch.no_grad():
        return model(data(120)[0])


@pytest.mark.parametrize("small_table_bytes", [0, 1 << 20])
def test_a_distributed_checkpoint_of_a_sharded_model_resumes_on_more_ranks(
    client, tmp_path, small_table_bytes
):
    run = partial(train_with_distributed_checkpoint, tmp_path / "run", small_table_bytes)
    table = client.table("unused", 1)
    [expected, _] = on_ranks(2, partial(run, True), table, tmp_path)
    for outputs in on_ranks(3, partial(run, False), table, tmp_path):
        assert_close(outputs, expected)


def test_rolling_one_job_back_leaves_the_others_running(client, tmp_path):
    model = embank.torch.convert(Towers(), client, optimizer=SGD)
    with embank.connect(client.address) as neighbour, embank.connect(client.address) as survivor:
        theirs, old = (
            neighbour.table("theirs", 1, optimizer=SGD, init=embank.Zeros()),
            survivor.table("users"),
        )
        embank.torch.save(tmp_path, {"model": model})
        saved = model(data(9)[0])
        saved.sum().backward()
        embank.torch.Optimizer(model).step()
        theirs.update([1], [[-2]])
        theirs.flush()

        embank.torch.resume(tmp_path, {"model": model}, tables="roll back")
        assert_close(model(data(9)[0]), saved)
        theirs.update([1], [[-2]])
        theirs.flush()
        assert theirs.read([1])[0].item() == 2
        with pytest.raises(embank.TableDropped):
            old.read([1])
    with pytest.raises(ValueError, match='no table "missing"'):
        client.restore(tmp_path / "tables", tables=["missing"])


@pytest.mark.parametrize("rate", [{}, {"lr": 0.05}], ids=["a tenth", "named"])
def test_lightning_unfreezes_a_table_at_the_rate_that_it_asks_for(client, rate):
    finetuning, (ids, labels) = lightning.pytorch.callbacks.BaseFinetuning, data(16)
    plain, converted = Towers(), embank.torch.convert(Towers(), client, optimizer=SGD)
    for model in plain, converted:
        finetuning.freeze(model.users)
        optimizer = torch.optim.SGD([it for it in model.parameters() if it.requires_grad], 0.5)
        if model is converted:
            optimizer = embank.torch.Optimizer(model, dense=optimizer)
        finetuning.unfreeze_and_add_param_group(model.users, optimizer, **rate)
        (model(ids) - labels).square().mean().backward()
        optimizer.step()
    assert_same_weights(converted, plain)


def finetuned(model, backbone, **options):
    """Returns its optimizer, and a function that trains it for an epoch under `BackboneFinetuning`."""
    model.backbone, (ids, labels) = nn.ModuleList(getattr(model, it) for it in backbone), data(16)
    callback = lightning.pytorch.callbacks.BackboneFinetuning(0, lambda _: 2, backbone_initial_lr=0.05)
    callback.freeze_before_training(model)
    optimizer = torch.optim.SGD([it for it in model.parameters() if it.requires_grad], 0.5)
    if hasattr(model.users, "table"):
        optimizer = embank.torch.Optimizer(model, dense=optimizer, **options)

    def train(epoch):
        callback.finetune_function(model, epoch, optimizer)
        optimizer.zero_grad()
        (model(ids) - labels).square().mean().backward()
        optimizer.step()

    return optimizer, train


@pytest.mark.parametrize("in_backward", [False, True])
@pytest.mark.parametrize("backbone", [["users", "top"], ["users"]], ids=["mixed", "only a table"])
def test_a_table_follows_the_rate_of_the_backbone_that_it_was_unfrozen_with(client, backbone, in_backward):
    plain, converted = Towers(), embank.torch.convert(Towers(), client, optimizer=SGD)
    for model in plain, converted:
        optimizer, train = finetuned(model, backbone, in_backward=in_backward)
        for epoch in range(4):
            train(epoch)
            optimizer.load_state_dict(optimizer.state_dict())
    assert_same_weights(converted, plain)


def test_an_unfrozen_table_takes_its_new_groups_rate_whatever_its_own_says(client):
    plain, converted = Towers(), embank.torch.convert(Towers(), client, optimizer=SGD)
    for model in plain, converted:
        optimizer, train = finetuned(model, ["users", "top"])
        train(0)
        if model is converted:
            optimizer.param_groups[1]["lr"] = 0.01
        train(1)
    assert_same_weights(converted, plain)


@pytest.mark.parametrize("way", ["backbone", "unknown group", "only a table"])
def test_a_scheduler_does_not_part_an_unfrozen_table_from_its_group(client, way):
    schedulers, callbacks = torch.optim.lr_scheduler, lightning.pytorch.callbacks

    class OldLambdaLR(schedulers.LambdaLR):
        """Leaves an added group alone, as in PyTorch 2.6. Later versions raise."""

        def get_lr(self):
            rates = [it * 0.8**self.last_epoch for it in self.base_lrs]
            return rates + [it["lr"] for it in self.optimizer.param_groups[len(rates) :]]

    class Unfreezing(callbacks.BaseFinetuning):
        def freeze_before_training(self, module):
            self.freeze(module.backbone)

        def finetune_function(self, module, epoch, optimizer):
            if epoch == 0:
                self.unfreeze_and_add_param_group(module.backbone, optimizer, lr=0.05)

    class Module(lightning.LightningModule):
        def __init__(self, model):
            super().__init__()
            self.model = model
            self.backbone = nn.ModuleList([model.users, *([] if way == "only a table" else [model.top])])

        def training_step(self, batch, _):
            return (self.model(batch[0]) - batch[1]).square().mean()

        def configure_optimizers(self):
            optimizer = torch.optim.SGD([it for it in self.parameters() if it.requires_grad], 0.5)
            if self.model is converted:
                optimizer = embank.torch.Optimizer(self.model, dense=optimizer)
            is_old = way in ("unknown group", "only a table")
            scheduler = (
                OldLambdaLR(optimizer, lambda _: 1) if is_old else schedulers.StepLR(optimizer, 1, 0.7)
            )
            return [optimizer], [scheduler]

    def fit(model):
        backbone = callbacks.BackboneFinetuning(0, lambda _: 2, backbone_initial_lr=0.05)
        lightning.Trainer(
            accelerator="cpu",
            max_epochs=3,
            callbacks=[backbone if way == "backbone" else Unfreezing()],
            logger=False,
            enable_checkpointing=False,
            enable_progress_bar=False,
            enable_model_summary=False,
        ).fit(Module(model), torch.utils.data.DataLoader([data(16)] * 2, batch_size=None))

    plain, converted = Towers(), embank.torch.convert(Towers(), client, optimizer=SGD)
    fit(plain)
    fit(converted)
    assert_same_weights(converted, plain)


def test_a_backbone_of_tables_is_refused_if_its_rate_would_go_to_another_table(client):
    model = embank.torch.convert(Towers(), client, optimizer=SGD)
    model.backbone = model.users.requires_grad_(False)
    callback = lightning.pytorch.callbacks.BackboneFinetuning(0, backbone_initial_lr=0.5)
    with pytest.raises(ValueError, match="given `dense`"):
        callback.finetune_function(model, 0, embank.torch.Optimizer(model))
