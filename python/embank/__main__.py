"""The `embank` command, which lives in the native module so that one wheel holds everything."""

import signal
import sys
from typing import TYPE_CHECKING

# The command starts its servers and workers by running this file as a script, which skips the package and so
# NumPy. That saves each of them 20 MB and a thread for every core, and one machine may run a thousand.
if TYPE_CHECKING or __package__:
    from embank import _native
else:
    import _native


def main() -> int:
    """Run the command line and return its exit status."""
    # Python's handler only sets a flag, which no one would read while the command runs.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    return _native.run_command(["embank", *sys.argv[1:]], sys.executable, ["-S", __file__])


if __name__ == "__main__":
    sys.exit(main())
