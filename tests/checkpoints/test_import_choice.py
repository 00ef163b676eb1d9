"""Which of a file's tensors an import takes."""

from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

import embank


def test_no_other_matrix_is_taken_for_weights_that_cannot_be_read(tmp_path: Path) -> None:
    path, other = tmp_path / "model.safetensors", {"projection": np.zeros((3, 3), np.float32)}
    with embank.local(shards=1) as client:

        def imported(**tensors: np.ndarray) -> int:
            save_file(tensors | other, path)
            return client.import_table("ads", path, optimizer=embank.Sgd(1.0), overwrite=True)

        assert imported(positions=np.ones((1, 9), np.int64)) == 3
        assert imported(weights=np.ones((5, 3), np.float32)) == 5
        for tensors in (
            {"weights": np.ones((7, 3), np.float64)},
            {"weights": np.ones(7, np.float32)},
            {"embedding": np.ones((7, 3), np.float64)},
            {"packed": np.ones((7, 3), np.int32)},
            {"packed": np.ones((3, 3), np.int32)},
            {"stacked": np.ones((2, 7, 3), np.float32)},
        ):
            with pytest.raises(ValueError, match="has no float32"):
                imported(**tensors)
        assert client.table_stats("ads")[0] == 5
