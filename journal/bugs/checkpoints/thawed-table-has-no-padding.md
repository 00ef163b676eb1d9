# A table that was frozen at first never told its padding

## Who found it

A model that tested the fixes of serving and imports.

## How it showed

An operator's export gave initial values for it.

## The cause

Only a new optimizer declared paddings.

## The fix

It does so again at a frozen table's first gradient.

## What it cost

Nothing.

## The test

`tests/pytorch/test_publish.py`, `test_an_export_by_another_program_pads_as_the_trainers_do`.
