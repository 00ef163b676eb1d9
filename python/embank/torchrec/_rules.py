"""Translates what TorchRec would tell FBGEMM about a table's training. The defaults are FBGEMM's."""

from __future__ import annotations

import inspect
import warnings
from collections.abc import Mapping
from typing import Any

from fbgemm_gpu.split_table_batched_embeddings_ops_training import SplitTableBatchedEmbeddingBagsCodegen
from torch import Tensor
from torchrec.distributed.utils import optimizer_type_to_emb_opt_type

import embank
from embank._config import Optimizer

_OF_FBGEMM = {
    name: it.default
    for name, it in inspect.signature(SplitTableBatchedEmbeddingBagsCodegen.__init__).parameters.items()
}
_FOLLOWED = {
    *("optimizer", "learning_rate", "eps", "beta1", "beta2", "weight_decay", "weight_decay_mode"),
    *("gradient_clipping", "max_gradient", "output_dtype", "bounds_check_mode"),
}
# They say where and how finely FBGEMM keeps a table, or belong to rules that are refused anyway.
_IRRELEVANT = (
    *("cache_", "uvm_", "gather_uvm_", "enforce_hbm", "prefetch_", "multipass_", "stochastic_rounding"),
    *("record_cache_", "stats_", "use_experimental_", "embedding_table_", "optimizer_state_dtypes"),
    *("momentum", "eta"),
)


def settings_of(weight: Tensor, of_sharder: Mapping[str, Any] | None) -> dict[str, Any]:
    """Those of ``apply_optimizer_in_backward`` win over the sharder's."""
    given = dict(getattr(weight, "_optimizer_kwargs", [{}])[0])
    if "lr" in given:
        given["learning_rate"] = given.pop("lr")
    if (kinds := getattr(weight, "_optimizer_classes", [])) and "optimizer" not in given:
        given["optimizer"] = optimizer_type_to_emb_opt_type(kinds[0])
    return {**_OF_FBGEMM, **(of_sharder or {}), **given}


def fused_settings(name: str, weight: Tensor, of_sharder: Mapping[str, Any] | None) -> dict[str, Any]:
    """Those of a table that is to move. Raises for any that would be lost."""
    if len(kinds := getattr(weight, "_optimizer_classes", [])) > 1:
        raise ValueError(f"the table {name!r} has {len(kinds)} optimizers in backward, but can have only one")
    for key, value in (settings := settings_of(weight, of_sharder)).items():
        is_default = key in _OF_FBGEMM and value == _OF_FBGEMM[key]
        if not (is_default or key in _FOLLOWED or key.startswith(_IRRELEVANT)):
            raise refusal(name, f"{key}={value!r}", "Remove that setting")
    return settings


def check_constraints(name: str, weight: Tensor, of_sharder: Mapping[str, Any] | None, wanted: Any) -> None:
    """Refuses the ``ParameterConstraints`` that decide what a table computes, and not only where."""
    is_dense = wanted.compute_kernels == ["dense"] or wanted.sharding_types == ["data_parallel"]
    if is_dense and not hasattr(weight, "_optimizer_classes"):
        advice = "Give it an optimizer with apply_optimizer_in_backward"
        raise refusal(name, "constraints that leave it to the dense optimizer", advice)
    for key in "bounds_check_mode", "output_dtype":
        value, ours = getattr(wanted, key), settings_of(weight, of_sharder)[key]
        if value is not None and value.name != ours.name:
            raise refusal(name, f"its own {key} in constraints", "Put that in the sharder's fused_params")


def rule_of(name: str, settings: Mapping[str, Any]) -> Optimizer:
    kind, rate, eps = settings["optimizer"].name, float(settings["learning_rate"]), settings["eps"]
    decay, mode = (
        settings["weight_decay"],
        type(_OF_FBGEMM["weight_decay_mode"])(settings["weight_decay_mode"]),
    )
    match kind, mode.name:
        case "EXACT_ROWWISE_ADAGRAD", "L2":
            return embank.RowwiseAdagrad(rate, eps, weight_decay=decay)
        case "EXACT_ROWWISE_ADAGRAD", other if other != "NONE" and (decay or other != "DECOUPLE"):
            raise refusal(name, f"weight_decay_mode={other}", "Use WeightDecayMode.L2")
        case "ADAM", _ if decay:
            raise refusal(name, "Adam's decoupled weight_decay", "Set it to 0")
        case "ADAM", _:  # FBGEMM corrects the bias by the number of all steps, which `Rates` does too.
            return embank.Adam(rate, (settings["beta1"], settings["beta2"]), eps, 0.0, corrects_bias=False)
    without_decay: dict[str, Optimizer] = {
        "EXACT_SGD": embank.Sgd(rate, weight_decay=0.0),
        "EXACT_ADAGRAD": embank.Adagrad(rate, eps, weight_decay=0.0),
        "EXACT_ROWWISE_ADAGRAD": embank.RowwiseAdagrad(rate, eps, weight_decay=0.0),
    }
    if kind not in without_decay:
        raise refusal(name, f"the optimizer {kind}", "Use SGD, Adagrad, RowWiseAdagrad or Adam")
    if decay:
        warnings.warn(
            f"TorchRec ignores weight_decay under {kind} with weight_decay_mode={mode.name}, and so do the "
            "tables on the cluster. For a decay, use RowWiseAdagrad with WeightDecayMode.L2.",
            RuntimeWarning,
            stacklevel=2,
        )
    return without_decay[kind]


def refusal(name: str, what: str, advice: str) -> ValueError:
    return ValueError(
        f"on the cluster, the table {name!r} cannot have {what}. {advice}, or leave the table to TorchRec "
        "with `include`."
    )
