"""What only a GPU can get wrong, because its copies and kernels run later than their calls.

`make test-cuda` runs these on one. On the CPU they check the same results, with nothing to race.
"""

import gc
from contextlib import nullcontext

import pytest
import torch
from twins import assert_close, plain_bag, random_ids, weight_of

from embank.torch import Embedding, EmbeddingBag, Optimizer


def keep_busy(device):
    """Makes all later work on the current stream wait for about a quarter of a second."""
    if device.type == "cuda":
        torch.cuda._sleep(500_000_000)


def on_a_side_stream(device):
    return torch.cuda.stream(torch.cuda.Stream()) if device.type == "cuda" else nullcontext()


def bytes_in_tensors(device):
    gc.collect()
    if device.type == "cuda":
        return torch.cuda.memory_allocated()
    return sum(it.nbytes for it in gc.get_objects() if type(it) is torch.Tensor and not it.is_sparse)


@pytest.mark.parametrize("refilled", ["ids", "offsets", "weights"])
def test_a_pinned_input_may_be_refilled_once_forward_returns(make_table, device, refilled):
    table = make_table()
    bag = EmbeddingBag(table, mode="sum", device=device)
    inputs = {"ids": random_ids(20), "offsets": torch.tensor([0, 3, 11]), "weights": torch.rand(20)}
    expected = plain_bag(table, mode="sum")(*inputs.values())
    if device.type == "cuda":
        inputs = {name: tensor.pin_memory() for name, tensor in inputs.items()}
    for _ in range(3):  # Loading kernels and pinning new memory would wait for the GPU.
        keep_busy(device)
        bag(*inputs.values())
    output = bag(*inputs.values())
    inputs[refilled].zero_()
    assert_close(output, expected)


def test_a_prefetch_may_be_made_on_another_stream(make_table, device):
    table = make_table()
    embedding, weight = Embedding(table, device=device), weight_of(table)
    for _ in range(5):
        ids = random_ids(1000)
        with on_a_side_stream(device):
            keep_busy(device)
            embedding.prefetch(ids)
        assert_close(embedding(ids), weight[ids])


def test_a_step_waits_for_a_backward_pass_on_another_stream(make_table, device):
    table = make_table()
    embedding, first = Embedding(table, device=device), weight_of(table)[:4]
    sparse = Optimizer(embedding, lr=1.0)
    for _ in range(3):
        with on_a_side_stream(device):
            output = embedding(torch.arange(4))
            keep_busy(device)
            loss = output.sum()
            if device.type == "cuda":
                torch.cuda.default_stream().wait_stream(torch.cuda.current_stream())
        output.register_hook(lambda _: keep_busy(device))
        loss.backward()
        sparse.step()
    assert_close(weight_of(table)[:4], first - 3)


@pytest.mark.parametrize("mode", ["sum", "max"])
@pytest.mark.parametrize("training", [True, False])
@pytest.mark.parametrize(
    ("offsets", "says"), [([0, 3], "last offset"), ([0, 3, 2, 4], "must rise"), ([1, 4], "must rise")]
)
def test_bad_offsets_are_refused_wherever_they_are(make_table, device, mode, training, offsets, says):
    bag = EmbeddingBag(make_table(), mode=mode, include_last_offset=True, device=device)
    for place in "cpu", device:
        with pytest.raises(ValueError, match=says), torch.set_grad_enabled(training):
            bag(torch.arange(4), torch.tensor(offsets, device=place))


def test_the_rows_of_finished_steps_are_not_kept(make_table, device):
    embedding = Embedding(make_table(dim=256), device=device)
    sparse, before = Optimizer(embedding), bytes_in_tensors(device)
    for _ in range(8):
        embedding(torch.arange(1024)).sum().backward()  # A mebibyte of rows.
        sparse.step()
    assert bytes_in_tensors(device) - before < 1 << 19
