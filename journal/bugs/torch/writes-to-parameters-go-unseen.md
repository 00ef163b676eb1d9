# Some writes to `parameters()` missed the rows in silence

## How it showed

The dense weights changed and the rows did not, with no error, after a copy or an average of another converted model's `parameters()`,
after a backup of them was put back following a load, and when earlier ones were put back just before `save`. In `bfloat16` a copy from 128 steps ago passed too.
Found by an independent tester of the clients.

## The cause

An anchor's value said only how many steps its module had taken. And neither `save` nor a large table's `state_dict()` looked at it.

## The fix

Three more columns of the anchor spell a tag of 21 bits. It starts from the table's name, and outside a process group from its cluster too.
It moves on with a load, a resume, and whenever the count of steps wraps. `save_tables` and `state_dict()` check the anchor.

Ranks may rightly have different tags: one alone may load, or each may have tables of its own. So a rank takes the tag that DDP broadcasts, or one that is a few loads ahead of its own.
In an anchor that FSDP has gathered any tag passes, and each rank checks its own part before a step.

## What it cost

Anchors are no longer all alike, so putting them back takes a small copy to the GPU. A save has one more meeting of the ranks.
A broadcast by hand between ranks with different tables now raises. Two tables have the same tag once in two million.

## The test

`test_another_models_parameters_cannot_be_copied_or_averaged_in` and those after it in `tests/pytorch/test_anchor.py`, and `save_earlier_parameters_under_fsdp` in `test_under_ddp.py`.
