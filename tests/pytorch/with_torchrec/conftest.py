import pytest
import torch.distributed as dist


@pytest.fixture
def alone(tmp_path):
    """Makes this process the only rank."""
    dist.init_process_group("gloo", f"file://{tmp_path}/store", rank=0, world_size=1)
    yield
    dist.destroy_process_group()
