# A padded model could not start without etcd

## Who found it

A model that tested the fixes of serving and imports.

## How it showed

`Optimizer` raised `Unavailable`.

## The cause

It waited to store the padding in the map.

## The fix

After 3 s that goes on in the background.

## What it cost

An export that begins within seconds of etcd's return may lack the padding, until its next delta.

## The test

`tests/pytorch/test_publish.py`, `test_a_padded_model_starts_while_no_coordinator_answers`.
