# An agent filled 2 GiB of memory for a call that it then refused

## How it showed

`make fuzz-agent` ran out of memory within a minute, on a trainer's request for a larger area than its shared memory had left.

## The cause

A buffer that does not fit the shared memory is taken from the heap and filled. The agent did that first, and only then saw that it was of no use to a trainer.

## The fix

For an area, the agent asks only the shared memory.

## The test

The fuzzer's input went with that request. `e2620a9d` has it, as `testing/fuzz/seeds/agent/area-beyond-the-memory`.
`a_buffer_that_must_be_mapped_is_refused_without_taking_memory_elsewhere` in `crates/cache/src/arena.rs` pins the new call,
and `crates/client/tests/agent_memory.rs` measures what the agent takes for a call beyond its memory. Both are part of `make test`.
