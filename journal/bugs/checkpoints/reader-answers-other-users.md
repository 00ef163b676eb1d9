# A reader with no token answered every user of its machine

## Who found it

A model that fixed the same in clusters.

## How it showed

Another user's process fetched the dense weights.

## The cause

Only the cluster's handshake asked who owns the caller's socket.

## The fix

Both use `Security::admits_user`. Health checks stay open to all, as they are with a token.

## What it cost

A scorer that runs as another user needs a token, or `--insecure`.

## The test

`tests/serving/test_strangers.py`, `test_another_user_is_answered_only_if_the_reader_is_shared`.
