# A small live table let a restore that was too large pass the check of room

## Who found it

A model that tested the merged fixes.

## How it showed

The restore failed later with `Full`, and changed nothing.

## The cause

The discount for live rows that take less than their estimate was applied to all of the checkpoint's rows.

## The fix

It covers only as much as the live tables have.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_under_load.py`.
