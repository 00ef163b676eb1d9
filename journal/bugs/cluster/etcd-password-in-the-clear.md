# etcd's password crossed the network in the clear

## How it showed

`--etcd HOST:PORT --etcd-user NAME` logged in over plain HTTP, with no refusal and no warning.

## The cause

The rule for listening beyond loopback had no counterpart for etcd.

## The fix

A coordinator refuses to start if it would send a password without TLS to any member but one on loopback, unless it has `--insecure`. With no password it warns.

## What it cost

Such a deployment needs `--etcd-ca` or `--insecure` before it upgrades.

## The test

`test_a_coordinator_sends_etcds_password_to_no_other_machine_without_tls` in `tests/cluster/test_security.py`, and the one in `crates/node/src/coordinator/etcd.rs`.
