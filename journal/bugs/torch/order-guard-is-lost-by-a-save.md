# A restart forgot that an import had changed the outputs' order

## Who found it

A model that tested the fixes of TorchRec.

## How it showed

A run imported and saved before its first step. Its restart fed the dense layers permuted columns.

## The cause

Only the importing process knew of the other order.

## The fix

embank's saves keep that knowledge beside the rows.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_matching_rows.py`.
