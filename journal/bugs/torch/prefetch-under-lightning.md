# Under Lightning, `prefetch` made every rank train on all the data

## How it showed

An epoch had the ranks' number times its steps, and a `DistributedSampler` never reshuffled.

## The cause

Lightning gives a sampler only to a `DataLoader`, and `prefetch` returned another class, which passed on no attributes.

## The fix

For a `DataLoader` it returns the same loader under a subclass that looks ahead. The settings are on that class, which Lightning
makes again. Any other loader's attributes are passed on.

## The test

The first three tests of `tests/pytorch/test_prefetch.py`.

## What the fix broke at first

A `DataLoader` that is its own iterator recursed without end, and the result had lost its `loader`.
`test_a_data_loader_may_be_its_own_iterator` shows both.
