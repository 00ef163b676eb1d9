"""The rows' optimizer state belongs to their table. A later optimizer says whether to keep or reset it."""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from copy import deepcopy
from functools import partial
from threading import Event

import pytest
import torch
from ranks import on_ranks
from torch import nn
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict, set_optimizer_state_dict

import embank
from embank.torch import Optimizer, RowsMismatch, accept_current_rows, convert, resume, revert, save
from known_issues import expect, known_issue

IDS = torch.arange(8)


def make(client=None, rule=embank.Adagrad(0.1), **options):  # noqa: B008
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 1))
    return convert(model, client, optimizer=rule, **options) if client else model


def new_optimizer(model, rows_state="reset"):
    dense = torch.optim.Adagrad(model.parameters(), 0.1)
    return dense if type(model[0]) is nn.Embedding else Optimizer(model, dense=dense, rows_state=rows_state)


def train(model, optimizer, steps=3):
    for _ in range(steps):
        optimizer.zero_grad()
        model(IDS).square().mean().backward()
        optimizer.step()
    return model(IDS).detach()


def train_and_go_back(model, optimizer):
    first = deepcopy(model.state_dict())
    train(model, optimizer)
    model.load_state_dict(first)
    return first


def assert_as_in_pytorch(client, script):
    torch.testing.assert_close(script(make(client)), script(make()))


@pytest.mark.parametrize("is_made_first", [False, True])
def test_a_new_optimizer_after_a_load_starts_afresh(client, is_made_first):
    def script(model):
        first = deepcopy(model.state_dict())
        train(model, new_optimizer(model))
        early = new_optimizer(model) if is_made_first else None
        model.load_state_dict(first)
        return train(model, early or new_optimizer(model))

    assert_as_in_pytorch(client, script)


@pytest.mark.parametrize("then", ["the new one", "the old one"])
def test_a_frozen_table_loses_its_state_only_once_it_is_trained(client, then):
    def script(model):
        train_and_go_back(model, old := new_optimizer(model))
        model[0].requires_grad_(False)
        train(model, new := new_optimizer(model))
        model[0].requires_grad_(True)
        return train(model, new if then == "the new one" else old)

    assert_as_in_pytorch(client, script)


@pytest.mark.parametrize("stages", [1, 2])
def test_a_state_from_before_the_first_step_takes_an_optimizer_back_there(client, stages):
    """As after a search for a rate. Accelerate has each optimizer load its own state too."""

    def script(model):
        for _ in range(stages):
            blank = deepcopy((optimizer := new_optimizer(model)).state_dict())
            for _ in range(2):
                optimizer.load_state_dict(deepcopy(blank))
                outputs = train(model, optimizer)
        return outputs

    assert_as_in_pytorch(client, script)


def test_a_program_that_opens_a_table_goes_on_with_its_state(client):
    def script(model, restart):
        model[1].requires_grad_(False)
        train(model, optimizer := new_optimizer(model))
        return train(*restart(model, optimizer))

    def restart(*_):
        (model := make(client, if_exists="keep"))[1].requires_grad_(False)
        return model, new_optimizer(model, None)

    torch.testing.assert_close(script(make(client), restart), script(make(), lambda *both: both))


def test_an_optimizer_whose_state_a_later_one_has_reset_moves_no_weight(client):
    train(model := make(client), first := new_optimizer(model))
    before = train(model, new_optimizer(model))
    with pytest.raises(RowsMismatch, match="another optimizer has reset"):
        train(model, first)
    assert torch.equal(model(IDS), before)


def test_a_state_from_before_convert_is_not_dropped_in_silence(client):
    train(model := make(), dense := new_optimizer(model))
    convert(model, client, optimizer=embank.Adagrad(0.1))
    with pytest.warns(RuntimeWarning, match="from before convert"):
        train(model, Optimizer(model, dense=dense))


@pytest.mark.parametrize("way", ["replace", "revert", "resume"])
def test_the_ways_to_start_afresh_train_as_pytorch_does(client, tmp_path, way):
    save(tmp_path, {"model": (model := make(client))})
    train_and_go_back(model, new_optimizer(model))
    if way == "resume":
        resume(tmp_path, {"model": model}, tables="roll back")
    else:
        plain = revert(model) if way == "revert" else make()
        model = convert(plain, client, optimizer=embank.Adagrad(0.1), if_exists="replace")
    expected = train(plain := make(), new_optimizer(plain))
    torch.testing.assert_close(train(model, new_optimizer(model)), expected)


@pytest.mark.parametrize("way", ["same optimizer", "keep", "accepted"])
def test_the_ways_to_go_on_train_as_pytorchs_old_optimizer_does(client, way):
    train_and_go_back(plain := make(), theirs := new_optimizer(plain))
    train_and_go_back(model := make(client), ours := new_optimizer(model))
    if way == "keep":
        ours = Optimizer(model, dense=ours.dense, rows_state="keep")
    elif way == "accepted":
        state = ours.dense.state_dict()
        with accept_current_rows():
            ours = new_optimizer(model, None)
        ours.dense.load_state_dict(state)
    torch.testing.assert_close(train(model, ours), train(plain, theirs))


@pytest.mark.parametrize("case", ["no step", "same rows"])
def test_a_new_optimizer_starts_afresh_whatever_was_loaded(client, case):
    def script(model):
        if case != "no step":
            train(model, new_optimizer(model))
        factor = 1 if case == "same rows" else 2
        model.load_state_dict({key: it * factor for key, it in model.state_dict().items()})
        return train(model, new_optimizer(model))

    assert_as_in_pytorch(client, script)


def two_stages(model, has_gradient, is_accepted, **options):
    """Returns the rows after each stage has taken one step."""
    is_plain, optimizer = type(model[0]) is nn.Embedding, None
    for _ in range(2):
        if is_plain:
            optimizer = (is_accepted and optimizer) or torch.optim.Adagrad(model[0].parameters(), 0.1)
        else:
            rows_state = optimizer and ("keep" if is_accepted else "reset")
            optimizer = Optimizer(model, average=False, rows_state=rows_state, **options)
        optimizer.zero_grad()
        if has_gradient:
            model(IDS).sum().backward()
        optimizer.step()
        if not is_plain:
            optimizer.drain()
    if torch.distributed.is_initialized():
        torch.distributed.barrier()
    return model[0].weight.detach().clone()


def two_stages_on_the_last_rank(is_accepted, synchronous, table, rank):
    return two_stages(make(table.client), rank == 1, is_accepted, synchronous=synchronous)


@pytest.mark.parametrize("job", ["one host", "two hosts", "free-running", "accepted"])
def test_all_ranks_reset_the_state_or_none(client, tmp_path, job):
    script = partial(two_stages_on_the_last_rank, job == "accepted", job != "free-running")
    cache = embank.CacheConfig(wire="f32", shared=None if job == "one host" else False)
    with embank.connect(client.address, cache=cache) as own:
        for rows in on_ranks(2, script, own.table("unused", 1), tmp_path):
            torch.testing.assert_close(rows, two_stages(make(), True, job == "accepted"))


def test_so_do_the_trainers_of_a_declared_job(client):
    def host(number, model):
        with model[0].table.client.job("run", model[0].tables, host=number, hosts=2):
            return two_stages(model, number == 1, is_accepted=False)

    connect = partial(embank.connect, client.address, cache=embank.CacheConfig(wire="f32"))
    with connect() as first, connect() as second, ThreadPoolExecutor(2) as pool:
        found = list(pool.map(host, range(2), [make(it, if_exists="keep") for it in (first, second)]))
    torch.testing.assert_close(found, [two_stages(make(), True, is_accepted=False)] * 2)


def test_a_second_stage_starts_with_no_state(client):
    results = []
    for model in make(), make(client):
        train(model, new_optimizer(model))
        results.append(train(model, new_optimizer(model)))
    assert torch.allclose(*results, atol=1e-5), results


def refused_second_stage(before, table, rank):
    model = make(table.client, if_exists="keep")
    first, optimizer = deepcopy(model.state_dict()), Optimizer(model)
    for _ in range(2):
        optimizer.zero_grad()
        if rank == 0:
            model(IDS).sum().backward()
        optimizer.step()
    optimizer.drain()
    if before != "an optimizer":
        model = make(table.client, if_exists="keep")
        optimizer = Optimizer(model) if before == "a late load" else None
        with embank.torch.replace_current_rows():
            model.load_state_dict(first)
    optimizer = optimizer if before == "a late load" else Optimizer(model)
    # Accelerate has each optimizer load its own state dict, which must not pass for an answer.
    optimizer.load_state_dict(optimizer.state_dict())
    expected = model(IDS).detach()
    for _ in range(2):
        with pytest.raises(RowsMismatch, match='rows_state="reset"'):
            train(model, optimizer)
    assert torch.equal(model(IDS), expected)


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("before", ["an optimizer", "a load", "a late load"])
def test_every_rank_is_refused_if_a_second_stage_does_not_say_which(client, tmp_path, ranks, before):
    on_ranks(ranks, partial(refused_second_stage, before), client.table("unused", 1), tmp_path)


def test_so_is_a_separate_dense_optimizer_before_it_moves_a_weight(client):
    before = train(model := make(client), new_optimizer(model, None))
    _rows = Optimizer(model)
    with pytest.raises(RowsMismatch, match="rows_state"):
        train(model, torch.optim.Adam(model.parameters()))
    assert torch.equal(model(IDS), before)


def test_rows_state_takes_only_its_two_words(client):
    with pytest.raises(ValueError, match='"keep" or "reset"'):
        Optimizer(make(client), rows_state="clear")


@pytest.mark.parametrize("rows_state", [None, "reset"])
def test_a_resume_comes_before_what_the_optimizer_was_told(client, tmp_path, rows_state):
    train(model := make(client), optimizer := new_optimizer(model))
    save(tmp_path, {"model": model, "optimizer": optimizer})
    expected = train(model, optimizer)
    optimizer = new_optimizer(model, rows_state)
    resume(tmp_path, {"model": model, "optimizer": optimizer}, tables="roll back")
    torch.testing.assert_close(train(model, optimizer), expected)


def test_a_state_from_before_the_first_step_resets_nothing_by_itself(client):
    blank = deepcopy((optimizer := new_optimizer(model := make(client), None)).state_dict())
    train(model, optimizer)
    optimizer.load_state_dict(blank)
    with pytest.raises(RowsMismatch, match="reset_state"):
        train(model, optimizer)
    optimizer.reset_state()
    train(plain := make(), new_optimizer(plain))
    torch.testing.assert_close(train(model, optimizer), train(plain, new_optimizer(plain)))


def reset_between_two_steps(table, _rank):
    optimizer = Optimizer(model := make(table.client))
    for _ in range(2):
        optimizer.reset_state()
        optimizer.zero_grad()
        model(IDS).sum().backward()
        optimizer.step()
    optimizer.drain()
    return model[0].weight.detach().clone()


@pytest.mark.parametrize("ranks", [1, 2])
def test_reset_state_starts_the_rows_afresh(client, tmp_path, ranks):
    with embank.connect(client.address, cache=embank.CacheConfig(wire="f32", shared=False)) as own:
        for rows in on_ranks(ranks, reset_between_two_steps, own.table("unused", 1), tmp_path):
            torch.testing.assert_close(rows, two_stages(make(), True, is_accepted=False))


def test_reset_state_spares_a_frozen_table_until_it_is_trained(client):
    train(model := make(client), optimizer := new_optimizer(model))
    optimizer.drain()
    model[0].requires_grad_(False)
    before = client.moments(["0"])
    optimizer.reset_state()
    train(model, optimizer)
    assert client.moments(["0"]) == before


EMPTYINGS = {
    "clear": lambda dense: dense.state.clear(),
    "replace": lambda dense: setattr(dense, "state", defaultdict(dict)),
    "each entry": lambda dense: [it.clear() for it in dense.state.values()],
}


@pytest.mark.parametrize("how", EMPTYINGS)
@pytest.mark.parametrize("layout", ["wrapped", "wrapped and reloaded", "separate"])
def test_an_emptied_dense_state_raises_until_the_rows_are_reset(client, how, layout):
    dense = torch.optim.Adam((model := make(client, embank.Adam(0.1))).parameters(), 0.1)
    optimizer = rows = Optimizer(model, dense=None if layout == "separate" else dense)
    if layout == "separate":
        dense.register_step_post_hook(lambda *_: rows.step())
        optimizer = dense
    before = train(model, optimizer, steps=1)
    if "reloaded" in layout:
        optimizer.load_state_dict(optimizer.state_dict())
    EMPTYINGS[how](optimizer)
    for _ in range(2):
        with pytest.raises(RowsMismatch, match="reset_state"):
            train(model, optimizer)
    assert torch.equal(model(IDS), before)
    rows.reset_state()
    train(plain := make(), torch.optim.Adam(plain.parameters(), 0.1), steps=1)
    expected = train(plain, torch.optim.Adam(plain.parameters(), 0.1))
    torch.testing.assert_close(train(model, optimizer), expected, atol=1e-4, rtol=0)


class Wrapper(torch.optim.Optimizer):
    """Passes everything on, as Accelerate's does."""

    def __init__(self, optimizer):
        self.optimizer, self.step = optimizer, optimizer.step
        self.state_dict, self.load_state_dict = optimizer.state_dict, optimizer.load_state_dict

    state = property(lambda self: self.optimizer.state)
    param_groups = property(lambda self: self.optimizer.param_groups)


@pytest.mark.parametrize(
    "actions",
    [
        "drop_head",
        "blank_head",
        "drop_head head",
        "drop_head restart",
        "restart drop_head",
        "reload blank_head",
        "clear undo",
        "clear undo head",
        "restart clear undo",
        "clear restart undo",
        "save forget wrap resume",
        "save forget wrap resume drop_head",
    ],
)
def test_a_partly_emptied_or_refilled_dense_state_lets_the_rows_go_on(client, tmp_path, actions):
    def start(client):
        model = make(client, if_exists="keep").append(nn.Linear(1, 1))  # It is not part of the head.
        return {"model": model, "dense": torch.optim.Adam(model.parameters()), "rows": Optimizer(model)}

    def step(has_rows=True):
        (model := state["model"]).zero_grad()
        (model[1:](torch.ones(4)).sum() + (model[0](IDS).sum() if has_rows else 0)).backward()
        state["dense"].step()
        state["rows"].step()

    connect = partial(embank.connect, client.address, cache=embank.CacheConfig(wire="f32"))
    with connect() as restarted, connect() as first:
        state = start(first)
        step()
        for action in actions.split():
            entries, head = state["dense"].state, list(state["model"][1].parameters())
            if action == "head":
                step(has_rows=False)
            elif action == "clear":
                kept = [entries[it] for it in state["model"][1:].parameters()]
                entries.clear()
            elif action == "undo":
                entries.update(zip(state["model"][1:].parameters(), kept, strict=True))
            elif action == "drop_head":
                for it in head:
                    del entries[it]
            elif action == "blank_head":
                entries.update({it: {} for it in head})
            elif action == "wrap":
                state["dense"] = Wrapper(state["dense"])
            elif action == "reload":
                for it in state["dense"], state["rows"]:
                    it.load_state_dict(it.state_dict())
            if action in ("save", "restart"):
                save(tmp_path, state)
            if action in ("forget", "restart"):
                first.close()
                state = start(restarted)
            if action in ("resume", "restart"):
                resume(tmp_path, state, tables="roll back")
        step()
        # Every gradient is 1, so Adagrad's second step is shorter than its first by the root of 2.
        torch.testing.assert_close(state["model"][0](IDS), make()[0](IDS) - 0.1 * (1 + 0.5**0.5))


def test_a_frozen_tables_dropped_entry_does_not_count_against_the_others(client):
    torch.manual_seed(0)
    model = nn.ModuleList([nn.Embedding(8, 4), nn.Embedding(8, 4), nn.Linear(4, 1)])
    ads, users, head = convert(model, client, optimizer=embank.Adagrad(0.1))
    dense, rows = torch.optim.Adam(model.parameters()), Optimizer(model)

    def step():
        model.zero_grad()
        (head(ads(IDS)).sum() + users(IDS).sum()).backward()
        dense.step()
        rows.step()
        return users(IDS).detach()

    before = step()
    ads.requires_grad_(False)
    for weight in ads.weight, head.weight:
        dense.state.pop(weight, None)
    torch.testing.assert_close(step(), before - 0.1 * 0.5**0.5, atol=0.02, rtol=0)


def test_a_save_does_not_hide_an_emptied_state(client, tmp_path):
    def start(client):
        model = make(client, if_exists="keep")
        return {"model": model, "optimizer": Optimizer(model, dense=torch.optim.Adam(model.parameters()))}

    train(**(state := start(client)))
    state["optimizer"].state.clear()
    save(tmp_path, state)
    with embank.connect(client.address) as restarted:
        resume(tmp_path, state := start(restarted), tables="roll back")
        with pytest.raises(RowsMismatch, match="rows_state"):
            train(**state)


@pytest.mark.parametrize("edit", ["drop the table's entry", "clear a state that SGD never has"])
def test_no_other_edit_of_the_dense_state_reaches_the_rows(client, edit):
    table = client.table("ads", 1, optimizer=embank.Adagrad(1.0), init=embank.Zeros())
    model, bias = embank.torch.Embedding(table), nn.Parameter(torch.zeros(1))
    rule = torch.optim.SGD if "SGD" in edit else torch.optim.Adam
    optimizer, values = Optimizer(model, dense=rule([bias, model.weight])), []
    for number in range(3):
        if number == 2:
            optimizer.reset_state()
        optimizer.zero_grad()
        (bias - model(IDS[:1])).sum().backward()
        optimizer.step()
        optimizer.state.clear() if "SGD" in edit else optimizer.state.pop(model.weight)
        values.append(model(IDS[:1]).item())
    assert values == pytest.approx([1, 1 + 0.5**0.5, 2 + 0.5**0.5], abs=0.01)


@pytest.mark.parametrize("is_wrapped", [False, True])
@pytest.mark.parametrize("rule", ["SGD", "Adam"])
def test_pytorchs_checkpoints_load_the_state_of_a_dense_optimizer_with_tables(client, rule, is_wrapped):
    def start():
        dense = getattr(torch.optim, rule)(model.parameters(), 0.1)
        rows = Optimizer(model, dense=dense if is_wrapped else None)
        return rows if is_wrapped else dense, rows

    if (rule, is_wrapped) == ("Adam", True) and torch.__version__ < "2.7":
        pytest.skip("PyTorch 2.6 drops the settings of a group without parameters, so the load raises")
    model = make(client, embank.Sgd(0.1))
    optimizer, rows = start()
    train(model, optimizer, steps=1)
    if not is_wrapped:
        rows.step()
    saved = get_optimizer_state_dict(model, optimizer)
    model.zero_grad()
    optimizer, rows = start()
    set_optimizer_state_dict(model, optimizer, saved)
    steps = [int(it["step"]) for it in optimizer.state.values() if it]
    assert steps == ([1, 1] if rule == "Adam" else [])


def test_a_job_that_resumes_between_two_stages_goes_on_as_the_one_that_did_not_crash(client, tmp_path):
    train(model := make(client), first := new_optimizer(model))
    save(tmp_path, {"model": model, "optimizer": first})
    expected = train(model, new_optimizer(model))
    with embank.connect(client.address) as restarted:
        model = make(restarted, if_exists="keep")
        resume(tmp_path, {"model": model, "optimizer": new_optimizer(model)}, tables="roll back")
        torch.testing.assert_close(train(model, new_optimizer(model)), expected)


def folds(new_model, loads_first):
    pretrained = make().state_dict()
    for _ in range(2):
        model = new_model()
        optimizer = None if loads_first else new_optimizer(model)
        model.load_state_dict(pretrained)
        outputs = train(model, optimizer := optimizer or new_optimizer(model))
        getattr(optimizer, "drain", dict)()
    return outputs


def folds_on_one_table(loads_first, table, _rank):
    return folds(partial(make, table.client, if_exists="keep"), loads_first)


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("loads_first", [False, True])
def test_a_new_model_that_loads_other_rows_starts_afresh(client, tmp_path, ranks, loads_first):
    for found in on_ranks(
        ranks, partial(folds_on_one_table, loads_first), client.table("unused", 1), tmp_path
    ):
        torch.testing.assert_close(found, folds(make, loads_first))


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_wrapped", [False, True])
def test_a_dense_optimizers_state_does_not_pass_for_the_rows(client, restarts, is_wrapped):
    def start(**options):
        dense = torch.optim.Adam((model := make(client, **options)).parameters())
        sparse = Optimizer(model, dense=dense if is_wrapped else None)
        if is_wrapped:
            sparse.state_dict, sparse.load_state_dict = dense.state_dict, dense.load_state_dict
            return model, sparse
        dense.register_step_post_hook(lambda *_: sparse.step())
        return model, dense

    expected = train(*(both := start()))
    states = deepcopy([it.state_dict() for it in both])
    train(*both)
    for it, state in zip(both := start(prefix="new.") if restarts else both, states, strict=True):
        it.load_state_dict(state)
    with pytest.raises(RowsMismatch, match="lacks the rows' Adagrad state"):
        train(*both)
    assert torch.equal(both[0](IDS), expected)


@pytest.mark.parametrize(
    ("steps_before", "between"), [(0, None), (1, None), (1, "step"), (1, "reset"), (1, "overwrite")]
)
def test_a_state_dict_from_before_the_other_hosts_half_of_a_step_is_refused(client, steps_before, between):
    is_named = Event()

    def host(number, model):
        (table := model[0].table).client.job("run", [table], host=number, hosts=2)
        train(model, optimizer := Optimizer(model), steps=steps_before)
        optimizer.drain()
        earlier = optimizer.state_dict()
        optimizer.zero_grad()
        model(IDS).square().mean().backward()
        assert number == 0 or is_named.wait(120)
        optimizer.step()
        state = deepcopy(optimizer.state_dict())
        is_named.set()
        table.job._native.settle()
        return optimizer, earlier if between == "step" else state

    connect = partial(embank.connect, client.address, cache=embank.CacheConfig(wire="f32"))
    with connect() as first, connect() as second, ThreadPoolExecutor(2) as pool:
        models = [make(it, if_exists="keep", staleness=embank.Staleness(slack=0)) for it in (first, second)]
        (optimizer, state), (other, _) = pool.map(host, range(2), models)
        if between == "reset":
            models[0][0].table.reset_state()
        elif between == "overwrite":
            models[0][0].table.overwrite([0], torch.ones(1, 4).numpy())
        optimizer.load_state_dict(state)
        with pytest.raises(RowsMismatch, match="does not hold"):
            train(models[0], optimizer, steps=1)
        if not between:
            list(pool.map(Optimizer.drain, (optimizer, other)))
            with embank.torch.accept_current_rows():
                optimizer.load_state_dict(state)
            list(pool.map(partial(train, steps=1), models, (optimizer, other)))
            list(pool.map(Optimizer.drain, (optimizer, other)))
        list(pool.map(lambda it: it[0].table.job.close(), models))
        if not between:
            dense = torch.optim.Adagrad((plain := make())[0].parameters(), 0.1)
            found = models[0](IDS).detach()
            torch.testing.assert_close(found, train(plain, dense, steps=steps_before + 2))


def test_a_drained_state_dict_does_not_fit_what_another_worker_has_trained_since(client):
    def host(number, model):
        (table := model[0].table).client.job("run", [table], host=number, hosts=2)
        train(model, optimizer := Optimizer(model), steps=1)
        optimizer.drain()
        return optimizer

    with (
        embank.connect(client.address) as first,
        embank.connect(client.address) as second,
        ThreadPoolExecutor(2) as pool,
    ):
        models = [make(it, if_exists="keep") for it in (first, second)]
        optimizer, _ = pool.map(host, range(2), models)
        state, table = optimizer.state_dict(), client.table(models[0][0].table.name)
        table.update(IDS.numpy(), torch.ones(8, 4).numpy())
        table.flush()
        optimizer.load_state_dict(state)
        with pytest.raises(RowsMismatch):
            train(models[0], optimizer, steps=1)
        list(pool.map(lambda it: it[0].table.job.close(), models))


@known_issue("Dropping a table's entry from a dense optimizer's state leaves the rows' state")
def test_dropping_a_tables_entry_from_the_state_resets_the_rows_state_or_raises(client):
    """Nothing watches that dictionary, and the step notices only if all of it has been emptied."""

    def train(client):
        torch.manual_seed(0)
        model = torch.nn.Sequential(torch.nn.Embedding(4, 2, sparse=True), torch.nn.Linear(2, 1))
        if client:
            embank.torch.convert(model, client, optimizer=embank.Adam(0.1))
            optimizer = embank.torch.Optimizer(
                model, dense=(dense := torch.optim.Adam(model.parameters(), 0.0))
            )
        else:
            optimizer = dense = torch.optim.SparseAdam([model[0].weight], 0.1)
        for slope in 1, 1, -1:
            if slope < 0:
                del dense.state[model[0].weight]
            model.zero_grad()
            (slope * model(torch.arange(4))).sum().backward()
            optimizer.step()
        return model[0].weight.detach().clone()

    with suppress(embank.torch.RowsMismatch, embank.torch.WeightError):
        expect(torch.allclose(train(client), train(None), atol=1e-4), "the rows kept their momentum")
