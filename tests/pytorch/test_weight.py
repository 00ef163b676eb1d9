"""What a converted weight allows and refuses. `twin/habits.py` has more, in the middle of training."""

import copy
import io
import pickle
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn
from twins import ROWS, assert_close, assert_same_weights, loss_of, random_ids, spy_on, versions_of, weight_of

import embank
import embank.torch
from embank.torch import Optimizer, convert

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

SGD, IDS = embank.Sgd(0.1), torch.arange(ROWS)


def new_model(**options):
    torch.manual_seed(0)
    return nn.Sequential(nn.Embedding(ROWS, 4, **options), nn.Linear(4, 1))


@pytest.fixture
def model(client, device):
    return convert(new_model().to(device), client, optimizer=SGD)


def train(model, *optimizers, steps=3):
    for _ in range(steps):
        model.zero_grad()
        loss_of(model(IDS)).backward()
        for optimizer in optimizers:
            optimizer.step()


class Towers(nn.Module):
    def __init__(self):
        super().__init__()
        self.users, self.items = nn.Embedding(ROWS, 8), nn.Embedding(ROWS, 8, padding_idx=0)
        self.seen = nn.EmbeddingBag(ROWS, 8)
        self.seen.weight = self.users.weight

    def forward(self, users, items):
        return (self.users(users) * self.items(items)).sum(1)


def test_a_dense_optimizers_weight_decay_warns_once(model):
    with pytest.warns(RuntimeWarning, match=r"weight_decay does not reach.*weight_decay=") as caught:
        train(model, Optimizer(model, dense=torch.optim.AdamW(model.parameters())))
    assert len(caught) == 1


def test_rows_that_are_in_every_batch_decay_as_in_pytorch_and_need_no_warning(client):
    plain, settings = new_model(), {"lr": 0.1, "weight_decay": 0.3}
    model = convert(new_model(), client, optimizer=embank.Adagrad(**settings))
    train(plain, torch.optim.Adagrad(plain.parameters(), **settings))
    train(model, Optimizer(model, dense=torch.optim.Adagrad(model.parameters(), **settings)))
    assert_close(model(IDS), plain(IDS))


ALL_ROWS = {
    "adagrad": (embank.Adagrad(0.1, eps=1e-4, weight_decay=0.3), torch.optim.Adagrad),
    "adam": (embank.Adam(0.01, eps=1e-12, weight_decay=0.3), torch.optim.Adam),
}


def train_on_a_few_rows(rule, client=None, device="cpu", rank=0, ranks=1):
    """Returns every row, most of which no batch has. Without a client the model is the original."""
    model, (ours, theirs) = new_model().to(device), ALL_ROWS[rule]
    if client:
        convert(model, client, optimizer=ours, step_all_rows=True)
    optimizer = theirs(model.parameters(), lr=ours.lr, eps=ours.eps, weight_decay=ours.weight_decay)
    optimizer = Optimizer(model, dense=optimizer) if client else optimizer
    parallel = nn.parallel.DistributedDataParallel(model) if ranks > 1 else model
    for ids in random_ids(6, 4).to(device):
        optimizer.zero_grad()
        parallel(ids.chunk(ranks)[rank]).square().mean().backward()
        optimizer.step()
    if client:
        optimizer.drain()
    return model[0].weight.detach().clone()


@pytest.mark.parametrize("rule", ALL_ROWS)
@pytest.mark.parametrize("cache_bytes", [0, "64MiB"])
def test_with_step_all_rows_decay_and_adam_are_pytorchs(client, device, rule, cache_bytes):
    with embank.connect(client.address, cache=embank.CacheConfig(cache_bytes)) as cached:
        assert_close(train_on_a_few_rows(rule, cached, device), train_on_a_few_rows(rule))


def step_all_rows_as_a_host(table, rank):
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=False)) as client:
        return train_on_a_few_rows("adagrad", client, rank=rank, ranks=2)


def test_two_hosts_that_step_all_rows_decay_each_once(client, tmp_path):
    for rows in on_ranks(2, step_all_rows_as_a_host, client.table("unused", 1), tmp_path):
        assert_close(rows, train_on_a_few_rows("adagrad"))


def test_a_large_table_cannot_step_all_its_rows(client):
    with pytest.raises(ValueError, match="too large for step_all_rows"):
        convert(new_model(), client, step_all_rows=True, small_table_bytes=100)
    assert not client.tables()


def test_an_evaluation_reads_the_weight_once_and_sees_each_write_of_its_client(client, monkeypatch):
    with embank.connect(client.address, cache=embank.CacheConfig(max_read_delay=600)) as patient:
        model, reads, read_many = convert(new_model(), patient, optimizer=SGD), [], patient.read_many
        optimizer, table, best = Optimizer(model), patient.table("0"), copy.deepcopy(model.state_dict())
        monkeypatch.setattr(patient, "read_many", lambda *it, **out: reads.append(1) or read_many(*it, **out))
        lookups = spy_on(monkeypatch, "fetch", for_training=False)

        def step_a_job():
            with patient.job("job", [table]) as job:
                table.update([1], torch.ones(1, 4))
                model[0].weight.sum()
                job.step()
                assert_close(model[0].weight.detach(), weight_of(table))

        for write in (
            lambda: train(model, optimizer),
            lambda: table.update([1], torch.ones(1, 4)),
            lambda: table.overwrite([2], torch.ones(1, 4)),
            lambda: model.load_state_dict(best),
            step_a_job,
        ):
            write()
            expected, reads[:], lookups[:] = weight_of(table), [], []
            with torch.no_grad():
                for user in range(3):
                    assert_close(model[0].weight @ model[0](IDS[user]), expected @ expected[user])
            assert len(reads + lookups) <= 2, "the first user's row, and all rows"
        with torch.no_grad():
            assert_close(model[0](torch.tensor([-1, ROWS])), torch.from_numpy(table.read([-1, ROWS])[0]))


def test_many_small_lookups_in_an_evaluation_come_to_share_one_read(client, monkeypatch):
    with embank.connect(client.address, cache=embank.CacheConfig(max_read_delay=600)) as patient:
        model = convert(new_model(), patient, optimizer=SGD)
        optimizer, table = Optimizer(model), model[0].table
        for _ in range(2):
            train(model, optimizer)
            expected, lookups = weight_of(table), spy_on(monkeypatch, "fetch", for_training=False)
            with torch.no_grad(), mock.patch.object(patient, "read_many", wraps=patient.read_many) as read:
                assert_close(torch.stack([model[0](id) for id in IDS]), expected)
            assert (len(lookups), read.call_count) == (2, 1), "two rows, and then all"


@pytest.mark.parametrize(("trains", "delay"), [(True, 0), (False, 600)])
def test_a_weight_shows_a_strangers_write_after_the_delay_or_if_it_is_not_trained_here(client, trains, delay):
    with embank.connect(client.address, cache=embank.CacheConfig(max_read_delay=delay)) as ours:
        model = convert(new_model(), ours, optimizer=SGD)
        if trains:
            Optimizer(model)
        model[0].weight.sum()
        client.table("0").overwrite([2], torch.ones(1, 4))
        assert model[0].weight[2].tolist() == [1] * 4


@pytest.mark.parametrize("padding_idx", [None, 2])
def test_a_penalty_on_the_weight_trains_every_row_as_in_pytorch(client, device, padding_idx):
    plain = new_model(padding_idx=padding_idx).to(device)
    model = convert(copy.deepcopy(plain), client, optimizer=SGD)
    for it, optimizer in (plain, torch.optim.SGD(plain[0].parameters(), 0.1)), (model, Optimizer(model)):
        for _ in range(3):
            optimizer.zero_grad()
            (loss_of(it(IDS[:5].to(device))) + (it[0].weight - 1).square().sum()).backward()
            optimizer.step()
    assert_same_weights(model, plain)
    assert_close(model(IDS), plain(IDS.to(device)))


def test_dense_parameters_may_be_decayed_penalised_and_scheduled_on_their_own(model):
    dense = torch.optim.AdamW(embank.torch.dense_parameters(model))
    schedule, optimizer = torch.optim.lr_scheduler.ExponentialLR(dense, 0.5), Optimizer(model, dense=dense)
    for _ in range(3):
        penalty = sum(it.square().sum() for it in embank.torch.dense_parameters(model))
        optimizer.zero_grad()
        (loss_of(model(IDS)) + penalty).backward()
        optimizer.step()
        schedule.step()
    assert set(versions_of(model[0].table)) == {4}


def test_a_penalty_whose_factor_is_zero_is_no_mistake(model):
    (loss_of(model(IDS)) + 0 * sum(it.square().sum() for it in model.parameters())).backward()
    Optimizer(model).step()


def test_a_layer_outside_the_converted_part_trains_a_tied_weight(client):
    body, output = nn.Sequential(nn.Embedding(ROWS, 4)), nn.Linear(4, ROWS)
    output.weight = body[0].weight
    expected = output(body(IDS))
    [gradient] = torch.autograd.grad(expected.mean(), [output.weight])
    convert(body, client)
    assert_close(scores := output(body(IDS)), expected)
    scores.mean().backward()
    assert_close(body[0].weight.grad, gradient)


def test_a_layer_outside_the_converted_part_cannot_train_a_weights_old_memory(client):
    model = nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, ROWS))
    model[1].weight = nn.Parameter(model[0].weight)
    model[0] = convert(model[0], client)
    with pytest.raises(embank.Error, match="shared its memory"):
        Optimizer(model)


def test_a_weight_that_shares_its_memory_or_has_a_hook_is_not_converted(client):
    shared, hooked = nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, ROWS)), new_model()
    shared[1].weight = nn.Parameter(shared[0].weight)
    hooked[0].weight.register_hook(torch.zeros_like)
    for model, says in (shared, "shares its memory"), (hooked, "hooks on its weight"):
        with pytest.raises(ValueError, match=says):
            convert(model, client)
    assert client.tables() == []


@pytest.mark.parametrize("place", ["cpu", "meta"])
def test_a_second_model_does_not_share_the_firsts_table_in_silence(client, place):
    first = convert(nn.Embedding(ROWS, 4, device=place, _weight=torch.ones(ROWS, 4, device=place)), client)
    with pytest.warns(RuntimeWarning, match=r"another model.*prefix"):
        second = convert(nn.Embedding(ROWS, 4, _weight=torch.ones(ROWS, 4, device=place)), client)
    second(IDS)
    with pytest.raises(embank.Error, match=r"another model.*prefix"):
        first(IDS)


def test_models_that_both_keep_a_table_share_it_only_on_request(client):
    first, second = (convert(new_model(), client, if_exists="keep") for _ in range(2))
    with pytest.raises(embank.Error, match="another model"):
        first(IDS)
    with embank.torch.accept_current_rows():
        third = convert(new_model(), client, if_exists="keep")
    train(third, Optimizer(third))
    assert_close(second(IDS), third(IDS))


def test_a_scaler_that_steps_a_fused_optimizer_unscales_the_rows(model, device):
    plain = new_model().to(device)
    for it, others in (plain, []), (model, [Optimizer(model)]):
        dense, scaler = torch.optim.SGD(it.parameters(), 0.1, fused=True), torch.amp.GradScaler(device.type)
        for step in range(4):
            dense.zero_grad()
            scaler.scale(loss_of(it(IDS.to(device))) * (1e38 if step == 1 else 1)).backward()
            scaler.step(dense)
            for optimizer in others:
                optimizer.step()
            scaler.update()
    assert_same_weights(model, plain)


def test_clipping_after_a_push_in_the_backward_pass_raises(model):
    _optimizer = Optimizer(model, in_backward=True)
    loss_of(model(IDS)).backward()
    with pytest.raises(embank.Error, match="in_backward"):
        nn.utils.clip_grad_norm_(model.parameters(), 0.01)


def test_the_norm_of_a_table_that_two_modules_have_opened_raises(make_table):
    table = make_table()
    both = nn.ModuleList([embank.torch.Embedding(table), embank.torch.Embedding(table)])
    _optimizer = Optimizer(both)
    (both[0](IDS) * both[1](IDS)).sum().backward()
    with pytest.raises(embank.Error, match=r"other modules.*embank\.torch\.clip_grad_norm_.*weight_decay"):
        nn.utils.clip_grad_norm_(both.parameters(), 0.01)


def misuse_a_sharded_model(table, rank):
    model = convert(new_model(), table.client, optimizer=SGD)
    fully_shard(model, mesh=init_device_mesh("cpu", (dist.get_world_size(),)))
    optimizer = Optimizer(model, dense=torch.optim.SGD(model.parameters(), 0.1))
    rows = model[0].weight.detach().clone()
    loss_of(model(IDS)).backward()
    with pytest.raises(embank.Error, match=r"other ranks.*embank\.torch\.clip_grad_norm_"):
        nn.utils.clip_grad_norm_(model.parameters(), 0.01)
    optimizer.dense.zero_grad(set_to_none=False)
    optimizer.step()
    model(IDS).sum().backward()
    for parameter in model.parameters():
        parameter.grad.mul_(0)
    optimizer.step()
    optimizer.flush()
    dist.barrier()
    assert_close(model[0].weight, rows)


def test_under_fsdp_the_rows_gradient_is_dropped_and_scaled_but_its_norm_raises(client, tmp_path):
    on_ranks(2, misuse_a_sharded_model, client.table("unused", 1), tmp_path)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("combine", [torch.mul, torch.add])
def test_two_equal_lookups_in_a_compiled_graph_both_count(model, device, combine):
    plain, ids = new_model().to(device), IDS.to(device)
    for it, optimizer in (plain, torch.optim.SGD(plain.parameters(), 0.1)), (model, Optimizer(model)):
        torch.compiler.reset()
        loss = torch.compile(lambda it, ids: combine(it(ids), it(ids)).sum(), fullgraph=True)
        for rows in ids, ids[:7]:  # The second is compiled while the first's gradient waits.
            loss(it[0], rows).backward()
        optimizer.step()
    assert_same_weights(model, plain)


@pytest.mark.parametrize("is_wrapped", [True, False])
@pytest.mark.parametrize("how", ["a group at rate 0", "a scheduler", "maximize"])
def test_a_setting_of_the_dense_optimizer_that_the_rows_would_miss_raises(model, how, is_wrapped):
    own = {"a group at rate 0": {"lr": 0.0}, "maximize": {"maximize": True}}.get(how, {})
    dense = torch.optim.SGD([{"params": model[0].parameters()} | own, {"params": model[1].parameters()}], 0.1)
    schedule = torch.optim.lr_scheduler.ExponentialLR(dense, 0.5 if how == "a scheduler" else 1.0)
    optimizers = [Optimizer(model, dense=dense)] if is_wrapped else [dense, Optimizer(model)]
    with pytest.raises(embank.Error, match="maximize" if how == "maximize" else "make schedulers on"):
        train(model, *optimizers, schedule)
    assert set(versions_of(model[0].table)) == {2 if how == "a scheduler" else 1}


def test_one_rate_for_the_whole_model_need_not_be_the_rows(model):
    train(model, Optimizer(model, dense=torch.optim.Adam([{"params": model.parameters(), "lr": 0.02}])))


def test_a_rate_that_is_set_after_a_push_in_the_backward_pass_raises(model):
    train(model, optimizer := Optimizer(model, in_backward=True))
    optimizer._early.is_fused = True  # On one host no other table is pushed in the backward pass.
    optimizer.zero_grad()
    loss_of(model(IDS)).backward()
    optimizer.param_groups[0]["lr"] = 0.001
    with pytest.raises(embank.Error, match="before backward"):
        optimizer.step()


def test_threads_may_evaluate_one_model_at_once(client):
    model, users = Towers().eval(), [*range(ROWS)] * 30
    expected = (model.users.weight @ model.items.weight.T).detach()
    convert(model, client)
    with ThreadPoolExecutor(4) as pool:
        scores = pool.map(torch.no_grad()(lambda user: model(torch.full((ROWS,), user), IDS)), users)
        assert_close(torch.stack(list(scores)), expected[users])


def test_a_thread_that_evaluates_during_a_backward_pass_takes_no_gradient_away(model):
    earlier = torch.ones(1, requires_grad=True).clone()
    with ThreadPoolExecutor(1) as pool:
        earlier.register_hook(lambda _: pool.submit(torch.no_grad()(model), IDS).result() is None or None)
        (loss_of(model(IDS)) + earlier.sum()).backward()
    Optimizer(model).step()
    assert set(versions_of(model[0].table)) == {2}


def test_sparse_adam_takes_a_converted_models_parameters(client):
    plain = new_model(sparse=True)[0]
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Adam(0.01))
    train(plain, torch.optim.SparseAdam(plain.parameters(), 0.01))
    train(model, Optimizer(model, dense=torch.optim.SparseAdam(model.parameters(), 0.01)))
    assert_close(model(IDS), plain.weight)


def test_lazy_adam_in_place_of_dense_adam_warns(client):
    with pytest.warns(RuntimeWarning, match=r"lazy.*torch\.optim\.Adam.*sparse=True"):
        convert(new_model(), client, optimizer=embank.Adam())


def test_a_model_on_the_meta_device_may_be_given_memory_and_reset(client):
    with torch.device("meta"):
        model = new_model()
    convert(model, client, optimizer=SGD).to_empty(device="cpu")
    for module in model:
        module.reset_parameters()
    train(model, Optimizer(model))
    with pytest.raises(embank.Error, match="replace"):
        model[0].reset_parameters()


@pytest.mark.parametrize("small_table_bytes", [0, 1 << 20])
def test_an_average_of_the_dense_weights_may_be_kept_in_a_copy(client, device, small_table_bytes):
    model = convert(new_model().to(device), client, optimizer=SGD, small_table_bytes=small_table_bytes)
    with embank.torch.accept_current_rows():
        average = torch.optim.swa_utils.AveragedModel(model)
    optimizer = Optimizer(model)
    for _ in range(4):
        train(model, optimizer)
        average.update_parameters(model)
    assert_close(average(IDS), model(IDS))


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_compiled_function_reads_the_rows_as_they_are_now(model):
    torch.compiler.reset()
    read = torch.no_grad()(torch.compile(lambda: 2 * model[0].weight.T, backend="aot_eager"))
    for _ in range(2):
        assert_close(read(), 2 * model[0](IDS).T)
        train(model, Optimizer(model))


def test_a_large_tables_weight_has_a_shape_and_no_values(client):
    model = convert(new_model(), client, small_table_bytes=ROWS * 4 * 4 - 1).double()
    weight = model[0].weight
    assert (weight.shape, weight.dtype, len(weight)) == ((ROWS, 4), torch.float64, ROWS)
    assert_close(weight.new_ones(2, 3), torch.ones(2, 3).double())
    with pytest.raises(embank.Error, match=r"too large.*small_table_bytes"):
        weight.sum()


def test_the_rows_can_be_saved_and_copied_but_not_written_through_numpy(model):
    weight, first = model[0].weight, model[0](IDS).detach()
    torch.save(weight.detach(), file := io.BytesIO())
    copies = [
        copy.deepcopy(weight),
        copy.deepcopy(weight.data),
        weight.clone(),
        pickle.loads(pickle.dumps(weight)),
    ]
    train(model, Optimizer(model))
    for it in torch.load(io.BytesIO(file.getvalue()), weights_only=True), *copies:
        assert_close(it, first)
    # PyTorch itself gives NumPy no view of a GPU's tensor.
    error, message = (TypeError, "can't convert") if weight.is_cuda else (ValueError, "read-only")
    with pytest.raises(error, match=message):
        weight.detach().numpy()[0] = 0


def test_a_pickled_or_copied_model_keeps_its_ties_and_its_weights(client):
    model = convert(Towers(), client)
    with embank.torch.accept_current_rows():
        copies = copy.deepcopy(model), pickle.loads(pickle.dumps(model))
    for it in copies:
        assert it.seen.weight is it.users.weight is not model.users.weight
        assert_close(it.users.weight, model.users.weight)
    copies[1].users.table.client.close()


def test_a_reverted_model_is_plain_pytorch_with_the_trained_rows(client):
    plain = Towers()
    plain.items.requires_grad_(False)
    model = convert(copy.deepcopy(plain), client, optimizer=SGD)
    pairs = random_ids(5, 2, 16)
    for it, optimizer in (plain, torch.optim.SGD(plain.parameters(), 0.1)), (model, Optimizer(model)):
        for ids in pairs:
            optimizer.zero_grad()
            loss_of(it(*ids)).backward()
            optimizer.step()
    assert embank.torch.revert(model) is model
    client.close()
    assert b"embank" not in pickle.dumps(model)
    assert model.seen.weight is model.users.weight and not model.items.weight.requires_grad
    torch.testing.assert_close(model.state_dict(), plain.state_dict())
    assert_close(model(*pairs[0]), plain(*pairs[0]))


def test_a_table_from_the_meta_device_reverts_with_its_padding(client):
    model = convert(nn.Embedding(ROWS, 4, padding_idx=2, device="meta"), client)
    expected = model(IDS)
    assert_close(embank.torch.revert(model).weight, expected)


@pytest.mark.parametrize("kind", [nn.Embedding, nn.EmbeddingBag])
def test_the_padding_of_a_table_from_the_meta_device_steps_as_in_pytorch(client, kind):
    rule = embank.Sgd(0.1, weight_decay=0.3)
    model = kind(ROWS, 4, padding_idx=2, device="meta")
    convert(model, client, optimizer=rule, init=embank.Normal(), step_all_rows=True)
    plain = kind.from_pretrained(model.weight.detach().clone(), freeze=False, padding_idx=2)
    assert not plain.weight[2].any()
    optimizers = Optimizer(model), torch.optim.SGD(plain.parameters(), 0.1, weight_decay=0.3)
    for _ in range(2):
        for it, optimizer in zip((model, plain), optimizers, strict=True):
            loss_of(it(IDS[:4].view(2, 2))).backward()
            optimizer.step()
            optimizer.zero_grad()
        optimizers[0].drain()
        assert_close(model.state_dict()["weight"], plain.weight)
        plain.weight.data[2] = 1  # From now on it decays.
        model.load_state_dict(plain.state_dict())


def test_a_part_of_a_model_with_a_tie_to_the_rest_is_not_reverted(client, make_table):
    model = convert(Towers(), client)
    for part in model.users, embank.torch.Embedding(make_table()):
        with pytest.raises(ValueError, match="not made by convert, or is tied"):
            embank.torch.revert(part)


def test_a_table_that_is_too_large_for_memory_is_not_reverted(client):
    tables = {"small": nn.EmbeddingBag(5, 8), "huge": nn.EmbeddingBag(2**50, 8, device="meta")}
    model = convert(nn.ModuleDict(tables), client)
    with pytest.raises(ValueError, match=r"'huge' would hold all .* embank\.torch\.export"):
        embank.torch.revert(model)
    assert all(isinstance(it, embank.torch.EmbeddingBag) for it in model.values())


CONSTRUCTORS = {
    "tensor": torch.tensor,
    "as_tensor": lambda it: torch.as_tensor(it, dtype=torch.float64),
    "Tensor": torch.Tensor,
    "FloatTensor": torch.FloatTensor,
    "new_tensor": lambda it: torch.zeros(1).new_tensor(it),
    "asarray": lambda it: torch.asarray(it, copy=True),
    "Variable": torch.autograd.Variable,
    "vmap": torch.vmap(lambda row: row * 1),
}


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("place", ["cpu", "meta"])
@pytest.mark.parametrize("use", CONSTRUCTORS)
def test_what_asks_no_subclass_finds_the_rows_too(make_table, use, place):
    table = make_table()
    model = convert(nn.Embedding(ROWS, 4, device=place), table.client, prefix=table.name)
    train(model, Optimizer(model))
    for mode in torch.enable_grad, torch.no_grad, torch.inference_mode:
        with mode():
            assert_close(CONSTRUCTORS[use](model.weight).detach().float(), model(IDS))


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_what_asks_no_subclass_can_train_but_neither_write_nor_take_the_memory(client):
    model = convert(nn.Embedding(ROWS, 4), client)
    weight = model.weight
    torch.as_tensor(weight, dtype=torch.float64).sum().backward()
    assert_close(weight.grad, torch.ones(ROWS, 4))
    with pytest.raises(embank.torch.WeightError, match="cannot be set"), torch.no_grad():
        torch.Tensor(weight).zero_()
    with pytest.raises(RuntimeError, match="incompatible tensor type"):
        nn.Embedding(ROWS, 4).weight.data = weight
    torch.tensor(weight).zero_()
    assert (weight.layout, weight.is_sparse, weight.is_leaf) == (torch.strided, False, True)
    with pytest.raises(embank.torch.WeightError, match="too many"):
        torch.tensor(convert(nn.Embedding(10**12, 4, device="meta"), client, prefix="large").weight).sum()


@pytest.mark.parametrize("is_trained", [False, True])
def test_a_tensor_that_was_taken_from_the_weight_warns_once_the_rows_are_trained(client, is_trained, recwarn):
    model = nn.Sequential(nn.Embedding(ROWS, 4).requires_grad_(is_trained), nn.Linear(4, 1))
    _items = model[0].weight.detach()
    train(convert(model, client), Optimizer(model))
    assert ["keeps the old values" in str(it.message) for it in recwarn] == [True] * is_trained


def test_a_thread_may_evaluate_a_converted_model_in_the_middle_of_a_step(client):
    model = convert(nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 1)), client)

    class Interrupted(torch.optim.AdamW):
        def step(self, closure=None):
            super().step(closure)
            with ThreadPoolExecutor(1) as pool:
                pool.submit(torch.no_grad()(model), IDS).result()

    with pytest.warns(RuntimeWarning, match="weight_decay"):
        train(model, Optimizer(model, dense=Interrupted(model.parameters())))


def test_an_average_that_was_made_before_convert_follows_the_rows(client, device):
    averages = []
    for is_converted in False, True:
        model = new_model().to(device)
        averages.append(AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(0.5)))
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        if is_converted:
            optimizer = Optimizer(convert(model, client, optimizer=SGD), dense=optimizer)
        for _ in range(3):
            optimizer.zero_grad()
            model(IDS.to(device)).mean().backward()
            optimizer.step()
            averages[-1].update_parameters(model)
    torch.testing.assert_close(*(it.state_dict() for it in averages))


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16])
def test_a_bound_or_an_average_with_another_tables_weight_raises_at_once(make_table, dtype):
    model, other = (embank.torch.Embedding(make_table(), dtype=dtype) for _ in range(2))
    for write in lambda it: it.clamp_(-10, 10), lambda it: it.lerp_(other.weight.data, 0.005):
        with pytest.raises(embank.torch.WeightError, match="cannot be set"):
            write(model.weight.data)
    assert not any(versions_of(model.table))


def test_half_rounds_what_is_looked_up_and_not_the_stored_rows(model):
    exact = weight_of(model[0].table)
    assert torch.equal(model.half()[0](IDS).cpu(), exact.half())
    assert torch.equal(model.float()[0](IDS).cpu(), exact)


@pytest.mark.parametrize("index", [3, 2, slice(1, 4), (slice(1, 4), 1), torch.tensor([[2, 7]])])
def test_some_rows_of_a_weight_are_read_without_the_others(client, device, index):
    plain = new_model(padding_idx=2).to(device)
    weight = convert(copy.deepcopy(plain), client)[0].weight.detach()
    with mock.patch.object(client, "read_many", wraps=client.read_many) as read:
        assert_close(weight[index], plain[0].weight[index])
    assert max(len(call.args[0][0][1]) for call in read.call_args_list) <= 3


def test_some_rows_of_a_state_dict_are_read_after_revert(model):
    entry = model.state_dict()["0.weight"]
    assert_close(entry[3:5], embank.torch.revert(model)[0].weight[3:5])
