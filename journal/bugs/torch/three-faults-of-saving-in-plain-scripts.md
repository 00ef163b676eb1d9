# Three faults of `save` and `publish` in plain scripts

| How it showed | The fix | The test |
|---|---|---|
| With a NumPy number in `state`, such as an AUC, every `save(wait=False)` failed, and only the log said so | Values of unusual types are tried before the call returns. Serialising everything there would lengthen the stall | `test_a_value_that_could_not_be_resumed_is_named` |
| `publish` raised `AttributeError` if TorchRec kept any table on its ranks | It gathers those as `save` does, and they are served with the dense weights | `check_a_version_with_tables_on_both_sides` |
| `if rank == 0: save(...)` waited in silence, and ended in a bare timeout of the process group | The first meeting of each such call warns after a minute, and its error names the call and the rule | `tests/pytorch/test_one_rank_alone.py` |

A rank that is alone still waits until the group's timeout. Raising sooner would break scripts in which rank 0 evaluates for minutes while the others wait in `save`,
and the waiting rank cannot tell the two apart.
