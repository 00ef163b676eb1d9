import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest


@pytest.fixture
def tmp_path(tmp_path: Path) -> Iterator[Path]:
    """pytest would keep the folder of every test that fails, as these are meant to."""
    yield tmp_path
    shutil.rmtree(tmp_path, ignore_errors=True)
