"""The same training under Ray Train. It takes the arguments of train.py, after the workers' number.

    pip install 'ray[train]'
    python examples/ray_train.py 4 HOST:PORT --checkpoints /shared/runs/clicks

Ray starts the ranks and their process group, and starts them again after a failure; the loop then
resumes from --checkpoints. embank needs no plugin, since a worker only needs the address.
"""

import sys
from pathlib import Path
from typing import Any

import ray
import ray.train
import ray.train.torch
import train


def worker(config: dict[str, Any]) -> None:
    report = train.train(train.parse(config["arguments"]), ray.train.torch.get_device())
    if report and "auc" in report:
        print(f"held-out AUC {report['auc']:.4f}, log loss {report['log_loss']:.5f}")


def main() -> None:
    workers, arguments = int(sys.argv[1]), sys.argv[2:]
    options = train.parse(arguments)
    ray.init(runtime_env={"working_dir": str(Path(__file__).parent)})
    ray.train.torch.TorchTrainer(
        worker,
        train_loop_config={"arguments": arguments},
        scaling_config=ray.train.ScalingConfig(num_workers=workers, use_gpu=options.device == "cuda"),
        run_config=ray.train.RunConfig(
            failure_config=ray.train.FailureConfig(max_failures=3 if options.checkpoints else 0)
        ),
    ).fit()


if __name__ == "__main__":
    main()
