# Any damaged manifest blocked the resume of a sound save

## How it showed

Checkpoint 1 at a `tables_url` was truncated. A save named checkpoint 2, which verified, yet `resume` raised `FileDamaged` for checkpoint 1.

## The cause

`restore_tables` found its checkpoint with `list_checkpoints`, which raises at the first manifest that it cannot read.

## The fix

`find_checkpoint` reads only the manifest that the save names. Damage to that one still raises.

## The test

`test_resume_needs_only_its_own_manifest` in `tests/pytorch/test_resume_after_harm.py`.
