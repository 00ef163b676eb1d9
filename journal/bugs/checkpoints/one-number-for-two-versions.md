# A lost manifest gave one number to two versions

## Who found it

A model that tested serving.

## How it showed

A scorer with the dense weights of version 2 got the rows of a later step under that number.

## The cause

The next number came from the manifests alone.

## The fix

An empty file, `number-N.taken`, is written before the manifest and counts too. Row files could not serve: a second publisher would take them for a lost version, and miss the conflict.

## What it cost

One small write, one removal and a few listings a version. Numbers still begin again in a URL that is emptied or put back from a copy. A reader that refused those would stick.

## The test

`tests/serving/test_versions.py`, `test_the_number_of_a_lost_version_is_not_used_again`.
