"""Reading, writing, freezing and moving a table's weight."""

from contextlib import suppress

import torch
from torch import nn

from embank.torch import RowsMismatch
from scenarios.actions import clip, each_gradient, embanks_clip
from scenarios.outcomes import (
    differs,
    differs_and_warns,
    each_of,
    needs_rows_in_the_state_dict,
    needs_small_tables,
    raises,
    refused,
)
from scenarios.run import DIM, LR, ROWS, Model, with_a_huge_table


def test_shape_dtype_and_to(run):
    def there_and_back(run):
        run.model.double().float()

    run.start().train(there_and_back)
    run.model.double()
    run.train()
    weight = run.model.users.weight
    return tuple(weight.shape), weight.dtype is torch.float64, weight.is_cpu


def test_a_model_in_bfloat16(run):
    run.tolerance = 2e-2
    run.start().model.bfloat16()
    return run.train(clip)


def test_a_table_of_a_trillion_rows(run):
    return run.start(rule="adagrad", model=with_a_huge_table(run)).train(embanks_clip)


def test_freeze_and_unfreeze(run):
    run.start().model.users.weight.requires_grad = False
    run.train()
    run.model.requires_grad_(True)
    run.train()


def test_freeze_by_a_parameters_full_name(run):
    for name, parameter in run.start().model.named_parameters():
        parameter.requires_grad_(name != "users.weight")
    run.train()


@each_of("test", ["isinstance", "the exact type"], {"the exact type": differs})
def test_freeze_by_a_modules_class(run, test):
    for module in run.start().model.modules():
        if isinstance(module, nn.Embedding) if test == "isinstance" else type(module) is nn.Embedding:
            module.requires_grad_(False)
    run.train()


def test_inference_mode(run):
    run.start().train()
    run.dense.zero_grad()
    run.loss().backward()
    with torch.inference_mode():
        found = run.loss(), clip(run), len(run.model.state_dict())
    run.train()
    return found


@needs_small_tables
def test_read_the_weight(run):
    run.start().train()
    run.all_is_well()
    with torch.no_grad():
        return run.model.users.weight @ run.model.items.weight.T, run.model.users.weight.detach().numpy()


@needs_small_tables
def test_the_norm_of_parameters(run):
    return [it.detach().norm() for it in run.start().model.parameters()]


@needs_small_tables
def test_copy_parameters_into_a_plain_model(run):
    run.start().train()
    run.all_is_well()
    pairs = zip(Model(seed=1).parameters(), run.model.parameters(), strict=True)
    return [target.data.copy_(source.data) for target, source in pairs]


@raises(RuntimeError)
def test_take_the_weights_memory(run):
    other = torch.zeros(ROWS, DIM)
    other.data = run.start().model.users.weight
    return other.sum()


@raises(ValueError)
@needs_small_tables
def test_write_to_the_gradient_through_numpy(run):
    run.start().train(each_gradient(lambda it: it.numpy().__imul__(0.5)))


@differs_and_warns
def test_a_tensor_from_before_convert(run):
    model = Model()
    kept = model.users.weight.data
    run.start(model=model).train()
    return kept


@needs_small_tables
def test_train_through_the_weight(run):
    def softmax_over_all_items(run):
        (run.model.top.weight @ run.model.items.weight.T).logsumexp(1).sum().backward()

    run.start().train(softmax_over_all_items)


@needs_small_tables
def test_a_penalty_over_parameters(run):
    run.start().train(lambda run: sum(it.square().sum() for it in run.model.parameters()).backward())


LOADS = {
    "copy_": lambda it: it.weight.data.copy_(torch.ones(ROWS, DIM)),
    "write into a state dict": lambda it: it.state_dict()["weight"].copy_(torch.ones(ROWS, DIM)),
}
WRITES = {
    "assign .data": lambda it: setattr(it.weight, "data", torch.ones(ROWS, DIM)),
    "assign the weight": lambda it: setattr(it, "weight", nn.Parameter(torch.ones(ROWS, DIM))),
    "nn.init": lambda it: nn.init.ones_(it.weight),
    "clamp": lambda it: it.weight.data.clamp_(-1, 1),
    "zero one row": lambda it: it.weight.data[3].zero_(),
    "reset_parameters": lambda it: it.reset_parameters(),
}


@needs_rows_in_the_state_dict
@each_of("load", LOADS)
def test_set_the_whole_weight(run, load):
    LOADS[load](run.start().model.users)


@refused
@each_of("write", WRITES)
def test_write_to_the_weight(run, write):
    WRITES[write](run.start().model.users)


@refused
def test_swap_an_average_in_and_out(run):
    """Assigning `.data` leaves the old values in `kept`, so it cannot be a load."""
    for parameter in run.start().model.parameters():
        kept, parameter.data = parameter.data, torch.ones(parameter.shape)
        parameter.data = kept


@refused
def test_tie_two_tables_through_their_data(run):
    model = run.start().model
    model.items.weight.data = model.users.weight.data
    run.train()


@refused
def test_vector_to_parameters(run):
    vector = nn.utils.parameters_to_vector(run.start().model.parameters()).detach()
    nn.utils.vector_to_parameters(vector / 2, run.model.parameters())
    run.train()


@refused
def test_a_step_by_hand(run):
    run.start().loss().backward()
    for parameter in run.model.parameters():
        parameter.data.add_(parameter.grad, alpha=-LR)


@refused
def test_sharpness_aware_minimisation(run):
    run.start().loss().backward()
    with torch.no_grad():
        for parameter in run.model.parameters():
            parameter.add_(parameter.grad * 0.05)


@refused
def test_decay_after_a_dense_step_that_raised(run):
    run.start(order="dense first").loss().backward()
    with run.dense.register_step_pre_hook(lambda *_: 1 / 0), suppress(ZeroDivisionError):
        run.dense.step()
    for parameter in run.model.parameters():
        parameter.data.mul_(0.99)


def test_give_each_parameter_a_copy_of_its_data(run):
    for parameter in run.start().model.parameters():
        parameter.data = parameter.data.clone()
    run.train()


@raises(RowsMismatch)
def test_put_back_the_data_from_before_such_a_copy(run):
    weight = run.start().model.users.weight
    first, weight.data = weight.data, weight.data.clone()
    run.train()
    run.all_is_well()
    weight.data = first


def test_revert(run):
    run.start().train()
    run.all_is_well()
    return run.revert().state_dict()


def test_a_hook_after_revert_and_convert(run):
    run.start().model.users.weight.register_hook(lambda it: it).remove()
    run.sparse = None  # Its tables are about to be replaced, so it could not be drained.
    run.start(model=run.revert())
    run.model.users.weight.register_hook(lambda it: it / 2)
    run.train()
