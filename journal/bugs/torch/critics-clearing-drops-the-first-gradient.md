# A critic's `zero_grad` cost the rows their first gradient

## Who found it

A model that tested the fixes of the optimizer.

## How it showed

In a loop that clears the model only after each step, the first step left the rows as they were.

## The cause

The critic's clearing was taken for a skipped batch, since the loop had not yet cleared the rows itself.

## The fix

A step raises if a gradient was dropped so, and only the other weights have a new one.

## What it cost

A loop that skips a batch through the dense optimizer alone raises if its next batch leaves a table out.

## The test

`tests/pytorch/test_clearing_by_a_critic.py`.
