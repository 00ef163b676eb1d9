"""How the ranks of a job act together, under DDP, FSDP2, Join and torchft."""
