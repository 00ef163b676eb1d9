# An announcement that failed in the background changed the bits

**Found by** a review of 0.5.

**How it showed.** A paused agent made an announcement of `embank.torch.prefetch` time out. The job left windows and ended with other bits, and nothing counted that.

**Cause.** The thread that announces dropped every error but a loss, and panics too.

**Fix.** One that times out stays first in line. The next call that waits has it tried again, and raises if that fails, so a repeated step goes on where it was. A panic is reported. A close gives the announcement up.

**Test.** The tests in `crates/client/src/errands.rs`.
