# Any damaged manifest blocked the resume of a sound save

## How it showed

An older checkpoint at `tables_url` was truncated, and `resume` raised `FileDamaged` for it.

## The cause

`restore_tables` listed all checkpoints to find its own.

## The fix

It reads only the manifest that the save names.

## The test

In `tests/pytorch/test_save.py`, `test_resume_needs_only_its_own_manifest`.
