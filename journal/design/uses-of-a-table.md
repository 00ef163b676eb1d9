# One description of a table's use

`resume`, `warm_start` and `load_version` each had their own idea of a model, and passed whatever they did not compare. A review found ten ways to get other scores in silence.

Now `modules/_uses.py` describes each module or feature that reads a table, saves and versions store that, and one function compares two descriptions.
A loader applies a difference or raises. `resized` lets a deliberate one through.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Where a version keeps it | The `__metadata__` of its dense safetensors | As a tensor it would show among the dense weights, and the scorers of 0.5 would refuse the version. Manifests are read far more often |
| Compare by table, or by module | By module and feature, and among the table's other uses if that one has gone | Two bags of one table may swap their modes. A module may also be renamed, or be inside an object that shows no paths |
| A module that is new | Only the table's own numbers count | A new feature may share an old table |
| `num_embeddings` on one side only | Passes, unless the model gives row 0 beyond it | embank's own modules name no number, and may be scored by PyTorch's. TorchRec's `unbounded=True` says what it means |
| Another order of columns | A scorer applies it, and the trainers' loaders refuse | The scorer is not at fault: TorchRec's plan chose the order. Raising only at `values()` would have left such a model with no scorer |
| An old file | What it lacks is unknown, and passes | The catalog knows only the latest trainer |

## Limits

No description covers a model's own `forward`. Embeddings that stay dense are PyTorch's business, but for their columns.
A state dict has no description, so `load_state_dict` compares only `num_embeddings`, as PyTorch does.
