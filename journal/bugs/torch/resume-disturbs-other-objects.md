# `resume` changed what other objects in `state` do

**How it showed.** Found by an independent tester of the PyTorch layer. All but the fifth came with [the search for models inside objects](resume-beside-other-rows.md).

1. A `resume` that found no save called each `state_dict()`. PyTorch's `get_state_dict` takes an optimizer step there, which changed the first run.
2. A state dict that an object took in its `load_state_dict` had no rows, and was refused later.
3. An object with no `load_state_dict` had its rows rolled back, but not its dense weights.
4. An object with a model of another cluster makes `save` raise `ValueError`.
5. An optimizer's state that an object loads after `resume(tables="keep going")` makes `step()` raise, if the rows were ever loaded.

**The causes.** The search ran first, and over all objects. One flag said both that rows are saved apart and that they are loaded apart.
A save covers one cluster. And it names an optimizer's tables as the earlier build did, so the fifth is checked as that build's state.

**The fix.** `resume` searches once it has a save, and only what it can load. Loading has a flag of its own.
The cost: a `state` with no table is refused by the first `save`, and no longer by a `resume` that finds none.

**Still open.** The second under `"roll back"`: the rows are restored after the objects are loaded, so the state dict would hold the wrong ones. An error is better than that.
Under `"keep going"` it was fixed, and the fix [was undone](filtered-load-kept-going-on-other-rows.md).
Two more ways were weighed and not built. A dict with both the rows and the fingerprint breaks an object that looks each of its keys up in the save. Rows that are filled in after `resume`
would be paired, with no error, with dense weights that were copied before their own load or that have trained on.
[The fourth](save-refuses-a-teacher.md) and [the fifth](optimizer-loaded-after-resume-is-refused.md) were fixed later.

**The tests.** `test_a_resume_that_finds_no_save_asks_no_object_for_its_state` and those after it in `tests/pytorch/test_resuming.py`. Those of what is open are expected to fail.
