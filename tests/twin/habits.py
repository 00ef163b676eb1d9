"""Things that people do to a model's weights, each written once and done to a plain and a converted model.

A habit `works` if both models must end alike. The others `may_raise`: the converted model may instead raise
one of embank's errors, and its rows must then be as they were. None may differ in silence.
"""

import copy
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from unittest import mock

import torch
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

import embank
import embank.torch
from twin.plan import EPS

ROWS, DIM, LR = 30, 4, 0.1
TOLERANCE = 1e-4


class Model(nn.Module):
    """It has a tied pair of tables, and keeps a weight and a module in plain lists, as some libraries do."""

    def __init__(self) -> None:
        super().__init__()
        self.users, self.items = nn.Embedding(ROWS, DIM, padding_idx=0), nn.Embedding(ROWS, DIM)
        self.seen, self.top = nn.EmbeddingBag(ROWS, DIM), nn.Linear(DIM, 1)
        self.seen.weight = self.items.weight
        self.kept_weights, self.kept_modules = [self.users.weight], [self.items]

    def forward(self, ids: Tensor) -> Tensor:
        hidden = self.users(ids[:, 0]) * self.items(ids[:, 1]) + self.seen(ids[:, 2:])
        return self.top(hidden.tanh()).squeeze(1)


@dataclass(frozen=True)
class Style:
    """How a script is set up. Its `optimizers` are "one", "two", or "one, made before convert"."""

    rule: str
    optimizers: str


class Job:
    """A model and its optimizers. Without a client it is plain PyTorch."""

    def __init__(self, model: Model, style: Style, client: embank.Client | None, prefix: str = "") -> None:
        self.model, self.style, self.client, self.prefix = model, style, client, prefix
        self.data = torch.Generator()
        self.start()

    def start(self) -> None:
        is_sgd = self.style.rule == "sgd"

        def dense() -> torch.optim.Optimizer:
            parameters = self.model.parameters()
            return torch.optim.SGD(parameters, LR) if is_sgd else torch.optim.Adagrad(parameters, LR, eps=EPS)

        early = dense() if "before" in self.style.optimizers else None
        if self.client:
            rule = embank.Sgd(LR) if is_sgd else embank.Adagrad(LR, eps=EPS, initial_accumulator=0)
            options = {"optimizer": rule, "prefix": self.prefix, "if_exists": "replace"}
            embank.torch.convert(self.model, self.client, **options)
        self.dense = early or dense()
        self.optimizers = [self.dense]
        if self.client and self.style.optimizers == "two":
            self.optimizers.append(embank.torch.Optimizer(self.model))
        elif self.client:
            self.optimizers = [embank.torch.Optimizer(self.model, dense=self.dense)]
        self.first_weights = [it.detach().clone() for it in self.model.parameters()]
        self.uncopied_state = self.model.state_dict()
        self.first_state = copy.deepcopy(self.uncopied_state)
        self.first_dense_state = copy.deepcopy(self.dense.state_dict())
        self.first_optimizer_states = copy.deepcopy([it.state_dict() for it in self.optimizers])

    def ids(self) -> Tensor:
        return torch.randint(ROWS, (16, 5), generator=self.data)

    def loss(self) -> Tensor:
        return (self.model(self.ids()) - torch.randn(16, generator=self.data)).square().mean()

    def backward(self, penalty: Tensor | float = 0.0) -> None:
        self.dense.zero_grad()
        (self.loss() + penalty).backward()

    def step(self) -> None:
        for optimizer in self.optimizers:
            optimizer.step()

    def train(self, penalty: Tensor | float = 0.0) -> None:
        self.backward(penalty)
        self.step()

    def gradients(self) -> list[Tensor]:
        return [it.grad for it in self.model.parameters() if it.grad is not None]

    def pick(self, *choices):
        return choices[torch.randint(len(choices), (), generator=self.data)]

    @torch.no_grad()
    def weights(self) -> Tensor:
        model, every_row = self.model, torch.arange(ROWS)
        return torch.cat([model.users(every_row), model.items(every_row), model.top.weight])


Habit = Callable[[Job], Tensor | None]
WORKING: list[Habit] = []
REFUSABLE: list[Habit] = []


def works(habit: Habit) -> Habit:
    WORKING.append(habit)
    return habit


def may_raise(habit: Habit) -> Habit:
    REFUSABLE.append(habit)
    return habit


class Twins:
    def __init__(self, style: Style, client: embank.Client, prefix: str) -> None:
        model = Model()
        self._first_model, self._tolerance = copy.deepcopy(model), TOLERANCE
        self._done_to_both: list[tuple[Habit, int]] = []
        self.plain, self.converted = Job(copy.deepcopy(model), style, None), Job(model, style, client, prefix)
        self.do(train, 0)

    def do(self, habit: Habit, seed: int) -> None:
        print(habit.__name__, seed)
        if habit is not train:
            self.do(train, seed + 1)  # So that the rows have moved since `first_weights` were taken.
        before = copy.deepcopy([it.state_dict() for it in (self.converted.model.top, self.converted.dense)])
        try:
            found = self._run(habit, self.converted, seed)
        except embank.Error as error:
            if habit in WORKING:
                raise
            print(f"    {error}")
            self._recover(*before)
        else:
            self._done_to_both.append((habit, seed))
            if (expected := self._run(habit, self.plain, seed)) is not None:
                torch.testing.assert_close(found, expected, rtol=self._tolerance, atol=self._tolerance)
        ours, plain = self.converted.weights(), self.plain.weights()
        if not torch.allclose(ours, plain, rtol=0, atol=self._tolerance):
            self._tolerance = max(self._tolerance, min(self._drift_of_plain_pytorch(), 10 * TOLERANCE))
        torch.testing.assert_close(ours, plain, rtol=0, atol=self._tolerance)

    def _drift_of_plain_pytorch(self) -> float:
        """How far plain PyTorch typically ends from itself, if its first weights change in their last bit.

        That is far below `TOLERANCE`, unless a habit magnifies rounding, as a steep penalty can.
        """
        drifts = []
        for draw in range(9):
            model, generator = copy.deepcopy(self._first_model), torch.Generator().manual_seed(draw)
            for it in model.parameters():
                it.data.nextafter_(it.data + torch.randn(it.shape, generator=generator))
            job = Job(model, self.plain.style, None)
            for habit, seed in self._done_to_both:
                self._run(habit, job, seed)
            drifts.append((job.weights() - self.plain.weights()).abs().max())
        print("    plain PyTorch drifts by", *(f"{it:.1e}" for it in sorted(drifts)))
        return torch.stack(drifts).median().item()

    def _run(self, habit: Habit, job: Job, seed: int) -> Tensor | None:
        job.data.manual_seed(seed)
        torch.manual_seed(seed)
        result = habit(job)
        job.weights()  # A write may be reported as late as the next lookup.
        return result

    def _recover(self, top: dict, dense: dict) -> None:
        """Undoes what a habit did to the dense weights before it was refused."""
        job = self.converted
        for optimizer in job.optimizers:
            optimizer.zero_grad()
        job.model.top.load_state_dict(top)
        job.dense.load_state_dict(dense)
        for module in job.model.users, job.model.items:  # Each reports a write once.
            with torch.no_grad(), suppress(embank.Error):
                module(torch.tensor([1]))


@works
def train(job):
    job.train()


@works
def accumulate_and_divide_the_gradients(job):
    job.backward()
    job.loss().backward()
    for parameter in job.model.parameters():
        parameter.grad /= 2
    job.step()


@works
def drop_a_gradient(job):
    job.backward()
    job.pick(job.model, job.dense).zero_grad(set_to_none=job.pick(False, True))
    job.loss().backward()
    job.step()


@works
def clip_by_norm(job):
    job.backward()
    norm = nn.utils.clip_grad_norm_(job.model.parameters(), 0.02, norm_type=job.pick(1, 2, torch.inf))
    job.step()
    return norm


@works
def clip_the_tables_alone(job):
    job.backward()
    norm = nn.utils.clip_grad_norm_(job.model.items.parameters(), 0.01)
    job.step()
    return norm


@works
def clip_the_optimizers_groups(job):
    job.backward()
    nn.utils.clip_grad_norm_([it for group in job.optimizers[0].param_groups for it in group["params"]], 0.02)
    job.step()


@works
def clip_by_value(job):
    job.backward()
    nn.utils.clip_grad_value_(job.model.parameters(), 0.002)
    job.step()


@works
def clamp_the_gradients_data(job):
    job.backward()
    for gradient in job.gradients():
        gradient.data.clamp_(-0.002, 0.002)
    job.step()


@works
def log_the_gradients_norms(job):
    job.backward()
    norms = torch.stack([it.detach().norm(2) for it in job.gradients()])
    job.step()
    return norms


def _scaled_backward(job, scale=2.0**16):
    scaler = torch.amp.GradScaler("cpu", init_scale=scale)
    job.dense.zero_grad()
    scaler.scale(job.loss()).backward()
    return scaler


@works
def step_every_optimizer_through_a_scaler(job):
    scaler = _scaled_backward(job)
    if job.pick(False, True):
        for optimizer in job.optimizers:
            scaler.unscale_(optimizer)
        nn.utils.clip_grad_norm_(job.model.parameters(), 0.02)
    for optimizer in job.optimizers:
        scaler.step(optimizer)


@works
def step_only_the_first_optimizer_through_a_scaler(job):
    _scaled_backward(job).step(job.optimizers[0])
    for optimizer in job.optimizers[1:]:
        optimizer.step()


@works
def overflow_in_a_dense_weight(job):
    scaler = _scaled_backward(job)
    job.model.top.bias.grad.fill_(torch.inf)
    scaler.step(job.optimizers[0])
    for optimizer in job.optimizers[1:]:
        optimizer.step()


@works
def step_with_a_closure(job):
    job.optimizers[0].step(job.backward)
    for optimizer in job.optimizers[1:]:
        optimizer.step()


@works
def change_every_rate(job):
    groups = [group for it in job.optimizers for group in it.param_groups]
    for rate in job.pick(0.0, 0.03), LR:
        for group in groups:
            group["lr"] = rate
        job.train()


@works
def freeze_a_weight(job):
    weight = job.pick(job.model.users, job.model.seen).weight
    weight.requires_grad = False
    job.train()
    weight.requires_grad_()


@works
def freeze_one_of_two_tied_modules(job):
    job.model.seen.requires_grad_(False)
    job.train()
    job.model.requires_grad_(True)


@works
def call_a_module_that_was_kept_in_a_list(job):
    job.train(job.model.kept_modules[0](job.ids()).square().mean())


@works
def score_every_row_for_evaluation(job):
    with job.pick(torch.no_grad, torch.inference_mode)():
        return job.model.users(job.ids()) @ job.model.items.weight.T


@works
def read_a_weight_that_was_kept_in_a_list(job):
    return torch.tensor(job.model.kept_weights[0].detach().cpu().numpy())


@works
def change_the_dtype_before_a_step(job):
    job.backward()
    job.model.double().float()
    job.step()


@works
def reload_the_state_dict(job):
    job.model.load_state_dict(copy.deepcopy(job.model.state_dict()))


@works
def go_back_to_the_first_state(job):
    job.model.load_state_dict(job.first_state)


@works
def reload_the_optimizers_state(job):
    for optimizer in job.optimizers:
        optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))
    job.train()


@may_raise
def load_a_state_that_was_not_copied(job):
    job.model.load_state_dict(job.uncopied_state)


@works
def load_a_late_copy_of_a_state(job):
    state = job.model.state_dict()
    job.train()
    late_copy = copy.deepcopy(state)
    job.train()
    job.model.load_state_dict(late_copy)


@works
def start_the_optimizers_afresh(job):
    job.dense.load_state_dict(copy.deepcopy(job.first_dense_state))
    if job.client:
        job.optimizers[-1].reset_state()
    job.train()


@may_raise
def accumulate_across_steps(job):
    job.loss().backward()
    job.step()


@may_raise
def step_again_on_a_rewritten_gradient(job):
    change = job.pick(Tensor.neg_, lambda it: it.copy_(torch.ones(it.shape)), lambda it: it.clamp_(min=0))
    for gradient in job.gradients():
        change(gradient)
    job.step()


@works
def read_the_gradients_after_a_step(job):
    job.train()
    return torch.stack([it.norm() for it in job.gradients()])


@may_raise
def go_back_to_the_optimizers_first_state(job):
    def load():
        for optimizer, state in zip(job.optimizers, job.first_optimizer_states, strict=True):
            optimizer.load_state_dict(copy.deepcopy(state))

    load()
    try:
        job.train()
    except embank.Error:
        with embank.torch.accept_current_rows():
            load()
        raise


@works
def revert_and_convert_again(job):
    if job.client:
        embank.torch.revert(job.model)
    with torch.no_grad():
        job.model.kept_weights[0].mul_(0.9)
    job.start()


def _penalty(parameters):
    return 0.01 * sum(it.square().sum() for it in parameters)


@may_raise
def penalise_all_parameters(job):
    job.train(_penalty(job.model.parameters()))


@may_raise
def penalise_the_tables_by_their_names(job):
    job.train(_penalty(it for name, it in job.model.named_parameters() if name.endswith("weight")))


@may_raise
def penalise_the_tables_by_their_class(job):
    modules = (it for it in job.model.modules() if isinstance(it, nn.Embedding))
    job.train(_penalty(parameter for it in modules for parameter in it.parameters()))


@may_raise
def penalise_a_weight_that_was_kept_in_a_list(job):
    job.train(_penalty(job.model.kept_weights))


@may_raise
def penalise_the_distance_from_the_first_weights(job):
    job.train(
        100
        * _penalty(now - then for now, then in zip(job.model.parameters(), job.first_weights, strict=True))
    )


@may_raise
def train_on_a_score_for_every_row(job):
    job.train((job.model.users(job.ids()) @ job.model.items.weight.T).logsumexp(-1).mean())


@may_raise
def initialise_every_matrix(job):
    initialise = job.pick(nn.init.xavier_uniform_, nn.init.zeros_, lambda it: it.data.normal_())
    for parameter in job.model.parameters():
        if parameter.dim() > 1:
            initialise(parameter)


@may_raise
def initialise_the_tables_by_their_class(job):
    job.model.apply(lambda it: isinstance(it, nn.Embedding) and nn.init.normal_(it.weight))


@may_raise
def initialise_whatever_has_a_weight(job):
    job.model.apply(lambda it: hasattr(it, "weight") and it.weight.data.uniform_())


@may_raise
def reset_a_table(job):
    job.model.items.reset_parameters()


@may_raise
def assign_a_weight(job):
    job.model.users.weight = nn.Parameter(torch.randn(ROWS, DIM))


@may_raise
def write_some_rows(job):
    weight = job.model.kept_weights[0]
    with torch.no_grad():
        job.pick(
            lambda: weight[3].zero_(),
            lambda: weight.data.__setitem__(slice(2, 5), 1.0),
            lambda: weight.T[:, 3].copy_(torch.ones(DIM)),
            lambda: torch.mul(weight, 0.5, out=weight.data),
            lambda: setattr(weight, "data", torch.ones(ROWS, DIM)),
        )()


@may_raise
def decay_by_hand_before_the_step(job):
    job.backward()
    for parameter in job.model.parameters():
        parameter.data.mul_(0.999)
    job.step()


@may_raise
def copy_the_first_weights_back(job):
    for parameter, first in zip(job.model.parameters(), job.first_weights, strict=True):
        parameter.data.copy_(first)


@may_raise
def call_the_model_with_other_parameters(job):
    halves = {name: it / 2 for name, it in job.model.named_parameters()}
    return torch.func.functional_call(job.model, halves, job.ids())


@may_raise
def change_the_padding(job):
    job.model.items.padding_idx = 3
    try:
        return job.model.items(torch.arange(5))
    finally:
        job.model.items.padding_idx = None


@may_raise
def step_by_hand(job):
    job.backward()
    for parameter in job.model.parameters():
        parameter.data.add_(parameter.grad, alpha=-LR)


@may_raise
def add_noise_to_the_gradients(job):
    job.backward()
    for gradient in job.gradients():
        gradient.add_(0.01)
    job.step()


@may_raise
def mask_the_gradient_of_some_rows(job):
    job.backward()
    job.model.kept_weights[0].grad[:15] = 0
    job.step()


@may_raise
def hook_every_parameter(job):
    hooks = [
        it.register_hook(lambda gradient: gradient.clamp(-0.002, 0.002)) for it in job.model.parameters()
    ]
    try:
        job.train()
    finally:
        for hook in hooks:
            hook.remove()


@may_raise
def assign_gradients_from_autograd_grad(job):
    if job.pick(False, True):
        job.backward()
    parameters = list(job.model.parameters())
    for parameter, gradient in zip(parameters, torch.autograd.grad(job.loss(), parameters), strict=True):
        parameter.grad = gradient
    job.step()


@works
def run_out_of_memory_between_two_backward_passes(job):
    def run_out(_gradient):
        raise MemoryError

    job.backward()
    early = torch.ones(1, requires_grad=True).clone()
    early.register_hook(run_out)
    with suppress(MemoryError):
        (job.loss() * early * 0).sum().backward()  # It adds only zeros, wherever it fails.
    if job.pick(False, True):
        job.model.zero_grad(set_to_none=job.pick(False, True))
    job.loss().backward()
    job.step()


@works
def use_the_model_in_another_thread_during_a_backward_pass(job):
    work = job.pick(job.loss, lambda: job.loss().backward())
    late = torch.ones(1, requires_grad=True).clone()
    with ThreadPoolExecutor(1) as other:
        late.register_hook(lambda gradient: (other.submit(work).result(), gradient)[1])
        job.dense.zero_grad()
        (job.loss() * late).sum().backward()
    job.step()


@works
def accumulate_in_several_threads(job):
    job.dense.zero_grad()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(Tensor.backward, [job.loss() / 8 for _ in range(8)]))
    job.step()


@works
def freeze_a_table_between_forward_and_backward(job):
    job.dense.zero_grad()
    loss = job.loss()
    job.model.users.requires_grad_(False)
    loss.backward()
    job.step()
    job.model.users.requires_grad_(True)


@works
def name_the_weights_that_a_backward_pass_is_for(job):
    job.dense.zero_grad()
    weights = [job.model.users.weight, job.model.top.weight]
    job.pick(Tensor.backward, torch.autograd.backward)(job.loss(), inputs=weights)
    job.step()


@works
def recompute_the_same_ids_in_and_out_of_training_mode(job):
    ids, scale, kept = job.ids(), torch.ones(1, requires_grad=True), []
    for is_training in True, True, False, False:
        job.model.train(is_training)
        output = checkpoint(lambda scale: job.model(ids) * scale, scale, use_reentrant=True)
        kept.append(job.model(ids) if is_training else output)  # As a list of losses keeps their graphs.
        job.train(output.square().mean())
    job.model.train()


@may_raise
def constrain_every_parameter(job):
    for parameter in job.model.parameters():
        job.pick(
            lambda it: it.clamp_(min=0),
            lambda it: it.masked_fill_(it.abs() < 0.3, 0),
            lambda it: it.abs_(),
            lambda it: it.mul_(4).round_().div_(4),
        )(parameter.data)


@may_raise
def penalise_negative_parameters(job):
    """At a ReLU's kink, a weight that rounding has left at -1e-11 in place of 0 would take a whole step."""
    job.train(0.01 * sum(torch.nn.functional.softplus(-it, beta=10).sum() for it in job.model.parameters()))


@may_raise
def penalise_the_gradients_norm(job):
    gradients = torch.autograd.grad(job.loss(), list(job.model.parameters()), create_graph=True)
    job.train(sum(it.square().sum() for it in gradients))


@may_raise
def step_by_hand_with_autograd_grad(job):
    parameters = list(job.model.parameters())
    for parameter, gradient in zip(parameters, torch.autograd.grad(job.loss(), parameters), strict=True):
        parameter.data.sub_(LR * gradient)


@may_raise
def hook_every_parameter_after_the_lookup(job):
    def clamp(parameter):
        parameter.grad.clamp_(-0.002, 0.002)

    job.dense.zero_grad()
    loss, after_accumulation = job.loss(), job.pick(False, True)
    with ExitStack() as hooks:
        for it in job.model.parameters():
            hooks.enter_context(
                it.register_post_accumulate_grad_hook(clamp)
                if after_accumulation
                else it.register_hook(lambda gradient: gradient.clamp(-0.002, 0.002))
            )
        loss.backward()
    job.step()


@may_raise
def decay_the_last_parameter_group(job):
    """Under embank that is a table's own."""
    group = job.optimizers[-1].param_groups[-1]
    with mock.patch.dict(group, weight_decay=0.1):
        job.train()
