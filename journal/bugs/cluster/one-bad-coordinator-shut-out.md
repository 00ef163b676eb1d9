# One coordinator with a bad certificate shut out servers and trainers

## How it showed

A restarted server exited at once, and half of all `connect` calls raised `Denied`, though another coordinator was well.

## The cause

A failed handshake with one address was taken for the whole cluster's word.

## The fix

Servers and clients go on to the next address, and give up at once only if all have denied them. If one refuses the token and the others are
dead, they give up after 3 s. If it is the certificate, a server waits for the others, and a client raises `Denied` at its timeout.

## What it cost

A wrong token is reported 3 s later while a coordinator is dead.

## The test

`test_one_coordinator_with_a_bad_certificate_shuts_nobody_out` in `tests/cluster/test_control_calls.py`.
