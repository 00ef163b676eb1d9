"""The fields of `Stats`, which are declared in Rust. `make docs` writes their stub, `_counters.pyi`."""

from dataclasses import field, make_dataclass

from embank import _native

_TYPES = {
    "u64": "int",
    "Option<f64>": "float | None",
    "f64": "float",
    "Vec<u64>": "list[int]",
    "Histogram": "Histogram",
}

FIELDS = [(name, _TYPES[rust_type], description) for name, rust_type, description in _native.counters()]

Counters = make_dataclass(
    "Counters", [(name, kind, field(repr=kind != "list[int]")) for name, kind, _ in FIELDS], frozen=True
)
