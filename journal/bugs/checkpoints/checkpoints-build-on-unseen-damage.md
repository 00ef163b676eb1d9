# Checkpoints went on building on a damaged file that all of them shared

## How it showed

One bit of a shard's first file was flipped after the last prune had read it. Every later checkpoint and prune succeeded, and none could be restored.

## The cause

Inherited files were checked only for their length. A prune read only those files that an older checkpoint did without.

## The fix

Before it cuts any shard, a checkpoint reads all that it would inherit: on the servers if they write the files, and otherwise in the caller. A shard
with a file that is damaged or cannot be read starts afresh, with a warning. The tables' settings are read afterwards, since this can take minutes. The notes `NAME.damaged` are no longer needed, and are gone.

That check at first went through the code of a restore, and so kept every removed id in a server's memory, outside its budget. It now keeps one block.

Reading a share of the files each time would be cheaper, but would still confirm some checkpoints that cannot be restored.

## What it cost

Every checkpoint but a full one reads one to two times the tables' size, where it read nothing. So a small one takes about as long as a `verify`, and no longer
follows the rows that changed. `embank.torch.save` holds its ranks for that time. A server whose shard is being trained reads for a twelfth of the time. There is a new call, `Verify`.

## The test

`test_no_checkpoint_builds_on_damage_that_nobody_has_found` in `tests/checkpoints/test_nothing_sound_is_lost.py`, and
`test_a_checkpoint_has_the_settings_that_were_changed_while_it_read_its_base` in `tests/checkpoints/test_beside_others.py`.
The memory is measured in `crates/checkpoint/tests/memory.rs`.
