# A damaged file kept a reader from starting

## Who found it

A model that tested serving.

## How it showed

It exited at every start, though a sound version was at the URL.

## The cause

It tried only the latest, and its peers dropped old versions when it fell silent.

## The fix

A reader with no version takes the newest sound one. Its peers keep that, or go back to it. See [the design](../../design/readers-that-stay-up.md).

## What it cost

A silent peer's versions stay for a minute. It still exits if no kept version is sound.

## The test

`tests/serving/test_staying_up.py`, `test_a_set_settles_on_the_last_sound_version_until_a_full_one_comes`.
