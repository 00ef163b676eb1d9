"""The reference: the model and the four optimizers in plain PyTorch. Nothing here calls into embank."""

import torch
from torch import Tensor, nn
from torch.nn import functional

import embank
from twin.plan import Batch, FeaturePlan, TablePlan


class Head(nn.Module):
    """The dense part, which both twins have. It multiplies features, so a wrong row spoils others' gradients.

    It is smooth, because a kink such as ReLU's would turn a rounding error into a different gradient.
    """

    WIDTH = 4

    def __init__(self, features: list[FeaturePlan]) -> None:
        super().__init__()
        self.layers = nn.ModuleDict({it.name: nn.Linear(it.table.dim, self.WIDTH) for it in features})

    def forward(self, pooled: dict[str, Tensor]) -> Tensor:
        hidden = torch.stack([self.layers[name](pooled[name]).tanh() for name in sorted(pooled)])
        return hidden.sum(0).mean(1) + (hidden[0] * hidden[-1]).mean(1)


class PlainTable:
    """A table's weights, its optimizer, and how many updates each row has had."""

    def __init__(self, plan: TablePlan, weights: Tensor, lr: float) -> None:
        self.weight = nn.Parameter(functional.pad(weights, (0, 0, 0, 1)))  # The last row is the padding's.
        self.optimizer = plain_optimizer(self.weight, plan.optimizer)
        self.optimizer.param_groups[0]["lr"] = lr
        self.updates = torch.zeros(plan.rows + 1, dtype=torch.int64)

    @property
    def lr(self) -> float:
        return self.optimizer.param_groups[0]["lr"]

    def step(self) -> None:
        if self.weight.grad is not None:
            self.weight.grad = self.weight.grad.coalesce()
            self.updates[self.weight.grad.indices()[0]] += 1
            self.optimizer.step()
            self.weight.grad = None


class PlainTrainer:
    """The twin of `remote.RemoteTrainer`. A deep copy is its checkpoint."""

    def __init__(self, features: list[FeaturePlan], weights: dict[TablePlan, Tensor]) -> None:
        self.features = features
        self.tables = {plan: PlainTable(plan, it, plan.optimizer.lr) for plan, it in weights.items()}
        self.head = Head(features)
        self.dense = dense_optimizer(self.head)

    def predict(self, batch: Batch) -> Tensor:
        present = [it for it in self.features if it.name in batch.features]
        return self.head({it.name: self._pool(it, batch) for it in present})

    def set_lr(self, table: TablePlan, lr: float) -> None:
        self.tables[table].optimizer.param_groups[0]["lr"] = lr

    def freeze(self, table: TablePlan, is_frozen: bool) -> None:
        self.tables[table].weight.requires_grad_(not is_frozen)

    def clip(self, max_norm: float) -> Tensor:
        parameters = [*self.head.parameters(), *(table.weight for table in self.tables.values())]
        gradients = [it.grad for it in parameters if it.grad is not None]
        norm = nn.utils.get_total_norm([it.coalesce().values() if it.is_sparse else it for it in gradients])
        for gradient in gradients:
            gradient.mul_(min(1.0, max_norm / (norm.item() + 1e-6)))
        return norm

    def step(self) -> None:
        self.dense.step()
        for table in self.tables.values():
            table.step()
        self.zero_grad()

    def zero_grad(self) -> None:
        self.dense.zero_grad()
        for table in self.tables.values():
            table.weight.grad = None

    def _pool(self, feature: FeaturePlan, batch: Batch) -> Tensor:
        numbers, offsets, weights = batch.features[feature.name]
        weight = self.tables[feature.table].weight
        options = {"sparse": True, "padding_idx": feature.table.rows if feature.is_padded else None}
        if feature.module == "embedding":
            return functional.embedding(numbers, weight, **options)
        return functional.embedding_bag(
            numbers, weight, offsets, mode=feature.mode, per_sample_weights=weights, **options
        )


def dense_optimizer(model: nn.Module) -> torch.optim.Optimizer:
    """It has momentum, so that a resume has dense state to bring back."""
    return torch.optim.SGD(model.parameters(), lr=0.02, momentum=0.5)


def plain_optimizer(weight: nn.Parameter, rule) -> torch.optim.Optimizer:
    match rule:
        case embank.Sgd(lr):
            return torch.optim.SGD([weight], lr)
        case embank.Adagrad(lr, eps, first):
            return torch.optim.Adagrad([weight], lr, eps=eps, initial_accumulator_value=first)
        case embank.RowwiseAdagrad(lr, eps, first):
            return _RowwiseAdagrad([weight], {"lr": lr, "eps": eps, "first": first})
        case embank.Adam(lr, betas, eps):
            return _AdamByRow([weight], {"lr": lr, "betas": betas, "eps": eps})
    raise TypeError(rule)


class _RowwiseAdagrad(torch.optim.Optimizer):
    """Adagrad with one accumulator for each row, which grows by the mean of the gradient's squares."""

    @torch.no_grad()
    def step(self) -> None:
        [group] = self.param_groups
        [weight] = group["params"]
        rows, gradient = weight.grad.indices()[0], weight.grad.values()
        squares = self.state[weight].setdefault("squares", torch.full((len(weight), 1), group["first"]))
        squares[rows] += gradient.square().mean(1, keepdim=True)
        weight[rows] -= group["lr"] * gradient / (squares[rows].sqrt() + group["eps"])


class _AdamByRow(torch.optim.Optimizer):
    """`torch.optim.SparseAdam`, except that each row corrects its bias by its own number of steps."""

    @torch.no_grad()
    def step(self) -> None:
        [group] = self.param_groups
        [weight], (beta1, beta2) = group["params"], group["betas"]
        rows, gradient = weight.grad.indices()[0], weight.grad.values()
        if not (state := self.state[weight]):
            state.update(mean=torch.zeros_like(weight), squares=torch.zeros_like(weight))
            state.update(steps=torch.zeros(len(weight), 1, dtype=torch.float64))
        state["steps"][rows] += 1
        state["mean"][rows] = mean = state["mean"][rows].lerp(gradient, 1 - beta1)
        state["squares"][rows] = squares = state["squares"][rows].lerp(gradient.square(), 1 - beta2)
        steps = state["steps"][rows]
        size = group["lr"] * (1 - beta2**steps).sqrt() / (1 - beta1**steps)
        weight[rows] -= size.float() * mean / (squares.sqrt() + group["eps"])
