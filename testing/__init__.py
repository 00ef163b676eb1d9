"""What attacks embank and is not shipped with it: the audit, the simulator, planted bugs and fuzzers."""
