"""The wheel installs into a clean environment with no Rust, trains there, and runs the documents' code.

`make test-wheel` names the manylinux wheel in TEST_WHEEL. That wheel takes a whole build of its own, so
`make test` instead packs what `make setup` has already compiled.
"""

import os
import re
import subprocess
import sys
import tempfile
import zipfile
from importlib.util import find_spec
from pathlib import Path

ROOT = Path(__file__).parent.parent

TRAIN = """
import numpy as np
import embank

ids = np.arange(1000, dtype=np.uint64)
targets = np.random.default_rng(0).normal(size=(1000, 8)).astype(np.float32)
with embank.local() as client:
    table = client.table("fitted", dim=8, optimizer=embank.Sgd(lr=0.5), init=embank.Zeros())
    for _ in range(20):
        table.update(ids, table.lookup(ids) - targets)
    table.flush()
    np.testing.assert_allclose(table.read(ids)[0], targets, atol=1e-4)
"""


def run(*command: object, cwd: Path, env: dict[str, str] | None = None) -> str:
    done = subprocess.run(list(map(str, command)), cwd=cwd, env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def python_blocks(document: str | Path) -> list[str]:
    blocks = re.findall(r"^```python\n(.*?)^```", (ROOT / document).read_text(), re.DOTALL | re.MULTILINE)
    assert blocks
    return blocks


def wheel_to_test(folder: Path) -> Path:
    if "TEST_WHEEL" in os.environ:
        return Path(os.environ["TEST_WHEEL"])
    build = ["build", "--release", "--compatibility", "linux", "--out", folder]
    run(sys.executable, "-m", "maturin", *build, cwd=ROOT)
    [wheel] = folder.glob("*.whl")
    return wheel


def assert_holds_no_benchmark(wheel: Path) -> None:
    # A flag of the benchmark, and a class that the PyTorch RPC peer uses.
    marks = [b"kill-workers", b"TensorPipeRpcBackendOptions"]
    with zipfile.ZipFile(wheel) as archive:
        found = [(name, mark) for name in archive.namelist() for mark in marks if mark in archive.read(name)]
    assert not found


def test_nothing_that_is_shipped_depends_on_the_benchmark_or_the_simulator() -> None:
    shipped = ["--package", "embank-cli", "--package", "embank-python"]
    crates = run("cargo", "tree", *shipped, "--edges", "normal,build", "--prefix", "none", cwd=ROOT).split()
    assert "embank-node" in crates
    assert not {"embank-bench", "embank-sim"} & set(crates)


def test_the_wheel_installs_and_the_documents_run(tmp_path: Path) -> None:
    wheel = wheel_to_test(tmp_path)
    assert_holds_no_benchmark(wheel)
    run(sys.executable, "-m", "venv", "clean", cwd=tmp_path)
    python = tmp_path / "clean/bin/python"
    no_rust = os.environ | {"PATH": str(python.parent)}
    run(python, "-I", "-m", "pip", "install", "--only-binary", ":all:", wheel, cwd=tmp_path, env=no_rust)

    def run_code(*blocks: str) -> str:
        folder = Path(tempfile.mkdtemp(dir=tmp_path))
        (folder / "script.py").write_text("\n".join(blocks))
        return run(python, "-I", "script.py", cwd=folder, env=no_rust)

    assert "coordinator" in run(python.with_name("embank"), "--help", cwd=tmp_path, env=no_rust)
    run_code("import importlib.util", "assert importlib.util.find_spec('torch') is None")
    run_code(TRAIN)
    run_code(*python_blocks("docs/guide/concepts.md"))
    run_code(*python_blocks("docs/guide/serving.md"))
    for command in [python.with_name("embank"), "bench"], [python, "-I", "-c", "import embank.workloads"]:
        absent = subprocess.run(command, env={"PATH": str(python.parent)}, capture_output=True, text=True)
        assert absent.returncode == 1 and "make setup" in absent.stderr

    # PyTorch is gigabytes, so the clean environment borrows ours, behind its own packages.
    torch = find_spec("torch")
    assert torch and torch.origin
    [packages] = tmp_path.glob("clean/lib/python*/site-packages")
    (packages / "borrowed.pth").write_text(str(Path(torch.origin).parent.parent))
    for page in (
        ROOT / "README.md",
        *ROOT.glob("docs/guide/*.md"),
        ROOT / "docs/reference/pytorch-compatibility.md",
    ):
        if "```python" in page.read_text():
            assert str(packages) in run_code(*python_blocks(page), "print(embank.__file__)")
