# `make fuzz-row_file` stopped at its first input

## How it showed

It panicked at once: "it has format 2, and this release reads 3". The fuzzer of manifests started from the same seed, and so was refused at the format too.

## The cause

The seed was written by hand for an earlier format, and `make test` only compiles the fuzzers.

## The fix

The seed is now a real manifest with its checksums set to 0, and the row file of that checkpoint is a seed too.

## The test

`make fuzz-row_file`, which checks the seed before each input. `make test` checks it in `the_fuzzers_seed_is_sound_but_for_its_checksum`, in `crates/checkpoint/src/manifest.rs`.
