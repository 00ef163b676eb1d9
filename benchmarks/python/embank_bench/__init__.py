"""The program behind `embank bench`, its generated workloads, and the PyTorch RPC peer."""
