"""The wheel installs into a clean environment, where the documents' code runs as written."""

import re
import subprocess
import sys
import zipfile
from importlib.util import find_spec
from pathlib import Path

ROOT = Path(__file__).parent.parent


def run(*command: object, cwd: Path) -> str:
    done = subprocess.run(list(map(str, command)), cwd=cwd, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def python_blocks(document: str) -> list[str]:
    blocks = re.findall(r"^```python\n(.*?)^```", (ROOT / document).read_text(), re.DOTALL | re.MULTILINE)
    assert blocks
    return blocks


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
    build = ["build", "--release", "--compatibility", "linux", "--out", tmp_path]
    run(sys.executable, "-m", "maturin", *build, cwd=ROOT)
    [wheel] = tmp_path.glob("*.whl")
    assert_holds_no_benchmark(wheel)
    run(sys.executable, "-m", "venv", "clean", cwd=tmp_path)
    python = tmp_path / "clean/bin/python"
    run(python, "-I", "-m", "pip", "install", wheel, cwd=tmp_path)

    def run_code(*blocks: str) -> str:
        (tmp_path / "script.py").write_text("\n".join(blocks))
        return run(python, "-I", "script.py", cwd=tmp_path)

    assert "coordinator" in run(python.with_name("embank"), "--help", cwd=tmp_path)
    run_code("import importlib.util", "assert importlib.util.find_spec('torch') is None")
    run_code(python_blocks("README.md")[-1])
    for command in [python.with_name("embank"), "bench"], [python, "-I", "-c", "import embank.workloads"]:
        absent = subprocess.run(command, env={"PATH": str(python.parent)}, capture_output=True, text=True)
        assert absent.returncode == 1 and "make setup" in absent.stderr

    # PyTorch is gigabytes, so the clean environment borrows ours, behind its own packages.
    torch = find_spec("torch")
    assert torch and torch.origin
    [packages] = tmp_path.glob("clean/lib/python*/site-packages")
    (packages / "borrowed.pth").write_text(str(Path(torch.origin).parent.parent))
    for document in (
        "README.md",
        "docs/pytorch.md",
        "docs/checkpoints.md",
        "docs/tuning.md",
        "docs/converting.md",
    ):
        assert str(packages) in run_code(*python_blocks(document), "print(embank.__file__)")
