import os

import pytest
import torch.distributed as dist


@pytest.fixture
def alone(tmp_path):
    """Makes this process the only rank."""
    backend = "nccl" if os.environ.get("TEST_DEVICE") == "cuda" else "gloo"
    dist.init_process_group(backend, f"file://{tmp_path}/store", rank=0, world_size=1)
    yield
    dist.destroy_process_group()
