# Health checks without a token filled a reader's memory

## Who found it

A model that tested serving.

## How it showed

64 open checks of 4 MB grew a reader by 253 MB.

## The cause

They were read like lookups, and a connection could have 1,024.

## The fix

`grpc/health.rs` reads at most 512 bytes of each. Without a token a connection has eight at a time, each until its answer has been sent.

## What it cost

A ninth check gets `RESOURCE_EXHAUSTED`. Connections without a token are still limited only by their ten seconds and the total of 16,384.

## The test

`tests/serving/test_strangers.py`.
