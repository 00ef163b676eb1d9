"""Another program's export of a TorchRec table gives an untrained row for an id that trains as row 0."""

import sys
import tempfile
import traceback
import warnings

import torch
import torch.distributed as dist
import torchrec
from torchrec.distributed import DistributedModelParallel

import embank
import embank.torchrec
from embank.serving import Reader


def is_right(folder):
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    with embank.local() as client:
        rows, configs = embank.torchrec.Rows(client), [torchrec.EmbeddingBagConfig(50, 4, "ads")]
        bags = torchrec.EmbeddingBagCollection(configs, device=torch.device("meta"))
        model = DistributedModelParallel(bags, sharders=rows.sharders())
        features = torchrec.KeyedJaggedTensor(["ads"], torch.tensor([150]), lengths=torch.tensor([1]))
        with torch.no_grad(), warnings.catch_warnings():
            warnings.simplefilter("ignore")
            expected = model(features).values().numpy()
        with embank.connect(client.address) as operator:
            operator.export(rows.tables[0].name, f"{folder}/export", dtype="f32")
    return (Reader(f"{folder}/export").lookup([150]) == expected).all()


try:
    with tempfile.TemporaryDirectory() as folder:
        sys.exit(0 if is_right(folder) else 1)
except Exception:
    traceback.print_exc()
    sys.exit(2)
