# One passing S3 error ended a save

## Who found it

A model that tested stores and files as others make them.

## How it showed

A single 400 `RequestTimeout`, or an `InternalError` inside a removal's 200, raised `FileError`. Only a mock showed it.

## The cause

The library repeats requests by their status alone.

## The fix

`location/s3_answers.rs` reads the error's code, and turns the passing ones into a 503.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_untrusted_stores.py`, `test_a_passing_error_is_ridden_out_whatever_its_status`.
