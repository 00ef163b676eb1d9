# A cluster with the Kubernetes manifests' settings denies the readers' token that `make-credentials` has made for it

## Who found it

A model that tested the stated limits.

## How it showed

Nodes get exactly the token variables of deploy/kubernetes. A client with `reader-token` gets `Denied`, so whoever only reads must be given the workers' token, which can overwrite any table. The control adds the missing variable.

## The cause

Deploy/kubernetes/kustomization.yaml has no `EMBANK_READER_TOKEN_FILE`.

## The fix

The manifests name that token's file, and the test takes its settings from them.

## What it cost

Nothing.

## The test

`tests/operations/test_deployment.py`.
