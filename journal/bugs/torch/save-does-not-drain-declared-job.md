# `save` did not drain a declared job

## How it showed

Two hosts that had declared their job themselves both called `embank.torch.save`. The checkpoint lacked gradients that they still held.

## The cause

`save` drained only the job that the optimizer had declared, and otherwise flushed its own host.

## The fix

It drains a synchronous job of several hosts, unless that has not stepped since its last drain. So one trainer may still save alone, once all have drained.

## The test

In `tests/pytorch/test_save.py`, `test_a_save_drains_a_declared_job`.
