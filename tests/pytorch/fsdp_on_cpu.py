"""Older versions of PyTorch run FSDP only on GPUs. This adds what they lack on the CPU, and nothing else."""

import torch
import torch.distributed as dist

_all_reduce = dist.all_reduce


def allow_fsdp_on_cpu():
    if not hasattr(torch.cpu.Stream, "record_event"):
        torch.cpu.Stream.record_event = lambda _self: torch.cpu.Event()
        torch.cpu.Stream.wait_event = lambda _self, _event: None
        dist.reduce_scatter_tensor, dist.all_reduce = reduce_scatter_as_nccl, all_reduce_as_nccl


def reduce_scatter_as_nccl(output, input, op=dist.ReduceOp.SUM, group=None):
    all_reduce_as_nccl(total := input.clone(), op, group)
    output.copy_(total.chunk(dist.get_world_size(group))[dist.get_rank(group)])


def all_reduce_as_nccl(tensor, op=dist.ReduceOp.SUM, group=None, async_op=False):
    if op == dist.ReduceOp.AVG:
        tensor, op = tensor.div_(dist.get_world_size(group)), dist.ReduceOp.SUM
    elif op == dist.ReduceOp.PREMUL_SUM:
        tensor, op = tensor.mul_(op.__getstate__()[1]), dist.ReduceOp.SUM
    return _all_reduce(tensor, op, group, async_op)
