# A server refused writes for lack of memory, and neither the status nor the alert said so

## How it showed

Pushes of 6 MB filled two servers to 294 of their 300 MiB. Trainers got `UpdatesLost`, but `embank status` gave no advice and `embank_full` stayed 0.

## The cause

A push that could pass the budget is refused before it does. A server called itself full only once the budget was spent, which large pushes never bring about.

## The fix

A server also counts as full for 30 s after it has refused a write for lack of its own memory. Nothing but the status and the metric goes by that.
A server that leads no shard refuses nothing itself, so short of its budget only the trainers' error names it.

## What it cost

The advice and the alert outlast the remedy by up to 30 s.

## The test

`test_a_server_that_refuses_a_large_push_short_of_its_budget_is_shown_as_full` in `tests/cluster/test_full.py`.
