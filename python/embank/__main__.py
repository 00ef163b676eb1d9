"""The `embank` command, which lives in the native module so that one wheel holds everything."""

import signal
import sys

from embank import _native


def main() -> int:
    """Run the command line and return its exit status."""
    # Python's handler only sets a flag, which no one would read while the command runs.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    return _native.run_command(["embank", *sys.argv[1:]], sys.executable, ["-m", "embank"])


if __name__ == "__main__":
    sys.exit(main())
