# Roll-backs of different tables failed each other

## Who found it

A model that tested restores beside other jobs.

## How it showed

Of 48 jobs that rolled back at once, many got `Conflict`.

## The cause

A change of the catalog gave up after 20 lost races, with no pause between them.

## The fix

It backs off at random, and tries until the client's timeout. It then raises `Unavailable`.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_beside_others.py`, its last test.
