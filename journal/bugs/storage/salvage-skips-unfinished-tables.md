# `salvage` passed over a closed table

## Who found it

A model that reproduced the known issues.

## How it showed

After a killed restore it neither wrote nor named that table.

## The cause

It left out all tables that were being loaded.

## The fix

Each is written to `NAME@unfinished-ID`, and named among the doubts.

## What it cost

Room for those rows in the output.

## The test

`tests/cluster/test_salvage_of_logs.py`, its last test.
