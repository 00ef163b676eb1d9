# `forward` failed on some arguments that are not ids

## How it showed

A converted model of several tables raised if it was given a sparse integer tensor, a dataclass with an unset field, or a container
that held itself, even if it never used that argument.

## The cause

The search of a batch for its ids let its errors out, and followed cycles.

## The fix

The search is only a guess, so it skips whatever it cannot read. It enters each container once, and 32 deep at most.

## The test

`test_forward_takes_any_argument_beside_its_ids` in `tests/pytorch/test_convert.py`.
