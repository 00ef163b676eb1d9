"""The `embank-bench` command, which `embank bench` runs."""

import signal
import sys
from typing import TYPE_CHECKING

# Workers run this file as a script without `site`, so that a thousand of them start quickly on one machine.
if TYPE_CHECKING or __package__:
    from embank_bench import _native
else:
    import _native


def main() -> int:
    """Run the command line and return its exit status."""
    # Python's handler only sets a flag, which no one would read while the command runs.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    return _native.run_command(sys.argv, sys.executable, ["-S", __file__])


if __name__ == "__main__":
    sys.exit(main())
