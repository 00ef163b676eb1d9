"""The wheel installs into a clean environment, where the documents' code runs as written."""

import re
import subprocess
import sys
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


def test_the_wheel_installs_and_the_documents_run(tmp_path: Path) -> None:
    build = ["build", "--release", "--compatibility", "linux", "--out", tmp_path]
    run(sys.executable, "-m", "maturin", *build, cwd=ROOT)
    run(sys.executable, "-m", "venv", "clean", cwd=tmp_path)
    python = tmp_path / "clean/bin/python"
    run(python, "-I", "-m", "pip", "install", *tmp_path.glob("*.whl"), cwd=tmp_path)

    def run_code(*blocks: str) -> str:
        (tmp_path / "script.py").write_text("\n".join(blocks))
        return run(python, "-I", "script.py", cwd=tmp_path)

    assert "coordinator" in run(python.with_name("embank"), "--help", cwd=tmp_path)
    run_code("import importlib.util", "assert importlib.util.find_spec('torch') is None")
    run_code(python_blocks("README.md")[-1])

    # PyTorch is gigabytes, so the clean environment borrows ours, behind its own packages.
    torch = find_spec("torch")
    assert torch and torch.origin
    [packages] = tmp_path.glob("clean/lib/python*/site-packages")
    (packages / "borrowed.pth").write_text(str(Path(torch.origin).parent.parent))
    for document in "README.md", "docs/pytorch.md", "docs/checkpoints.md", "docs/tuning.md":
        assert str(packages) in run_code(*python_blocks(document), "print(embank.__file__)")
