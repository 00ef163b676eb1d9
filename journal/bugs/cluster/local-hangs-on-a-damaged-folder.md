# `embank.local(path)` hung on a damaged folder

## How it showed

With one bit flipped in a log, or the `identity` file lost, the call never returned and said nothing.

## The cause

It waited for `embank up` to find every shard healthy, which then takes a person, who had no address to act on.

## The fix

For `local`, `up` also stops waiting once its servers have reported and all shards that do not serve have for 2 s needed a person: they are lost, lack a second server, or the map is in trouble.
`local` then warns, and returns a client whose address is good for `accept-loss`. A large folder still gets all the time that it needs, and the command's own "ready" still means that every shard serves.

## The test

`tests/client/test_local_folders.py`.
