# An import took parts named by hexadecimal offsets in the wrong order

## Who found it

A model that tested the fixes of serving and imports.

## How it showed

Rows without ids went under other ids, as in 0.3.

## The cause

`000a0000` was read as 0, a letter and 0.

## The fix

Hexadecimal words of one width whose letters differ in place are ordered by their value.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_import_of_named_parts.py`, `test_hexadecimal_offsets_give_the_order`.
