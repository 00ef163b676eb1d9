# Another program's key with `//` failed every listing

## Who found it

A model that tested stores and files as others make them.

## How it showed

No save or resume worked under that prefix.

## The cause

The library refuses a whole listing for one name that it cannot represent.

## The fix

`location/s3_answers.rs` takes subfolders and such keys out of each page.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_untrusted_stores.py`, `test_odd_keys_of_other_programs_are_passed_over`.
