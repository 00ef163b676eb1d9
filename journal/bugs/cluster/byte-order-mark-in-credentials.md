# A byte-order mark spoilt a token or an authority

## Who found it

A model that tested stores and files as others make them.

## How it showed

The right token was wrong, and one of two authorities was dropped in silence.

## The cause

Only white space was trimmed, and PEM parsers skip a section that does not begin its line.

## The fix

Tokens and passwords lose the mark, and `read_pem` puts each section on a new line.

## What it cost

Nothing.

## The test

`tests/cluster/test_credential_files.py`.
