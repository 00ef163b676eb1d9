# With the settings of deploy/kubernetes as they stand, the trainers can never save

## Who found it

A model that tested the deployment files.

## How it showed

`trainers.yaml` says that they start again from the last save, and gives them the workers' token. That saves only under a `--checkpoint-root`, which no manifest sets or mentions. The job trains, and dies at its first save.

## The cause

Deploy/kubernetes/kustomization.yaml has no `EMBANK_CHECKPOINT_ROOT`, and the servers get no keys for S3.

## The fix

The manifests have a root, and give servers and trainers one secret for it.

## What it cost

Nothing.

## The test

`tests/operations/test_deployment.py`.
