# A power cut could take the folder of a finished save

## How it showed

With a `tables_url`, `save` returned, the power went, and `resume` found no save.

## The cause

`save` made its folder and that folder's parents, but synced only the folder itself.

## The fix

It syncs every folder above it. The note of a roll-back, `restored.json`, is now written and synced like `dense.pt`.

## What it cost

A few more syncs in each save.

## The test

In `tests/pytorch/test_save.py`, `test_a_save_syncs_every_folder_that_leads_to_it`.
