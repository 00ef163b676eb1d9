# A gateway's page was taken for an empty prefix

## Who found it

A model that tested stores and files as others make them.

## How it showed

After two pages with status 200, `resume` returned `None`, and the fresh run's first save removed the real one.

## The cause

`object_store` reads any XML without `Contents` as an empty listing. It also ends a listing that is cut short and has no token, and takes a page's length for a file's.

## The fix

`location/s3_answers.rs` sits under the library, and turns each such answer into a 503, which is repeated. A marker file that is read by name would not have covered the prefixes that exist already.

## What it cost

Each listing is parsed twice.

## The test

`tests/checkpoints/test_untrusted_stores.py`, the tests of listings and of a file's length.
