# An import refused a whole folder of parts named by UUIDs

## Who found it

A model that tested the fixes of imports.

## How it showed

It reported missing parts. The check of gaps had brought this in.

## The cause

Digits in hexadecimal names were taken for counts.

## The fix

A hexadecimal word of eight or more characters is text.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_import_of_named_parts.py`.
