"""The workflows and the pinned toolchain keep up with the files that they depend on."""

import re
from pathlib import Path

import pytest
import yaml

ROOT = Path(__file__).parent.parent


@pytest.mark.parametrize("workflow", ["ci", "nightly", "release"])
def test_every_job_of_a_workflow_runs_one_target_that_exists(workflow: str) -> None:
    known = set(re.findall(r"^([a-z-]+):", (ROOT / "Makefile").read_text(), re.MULTILINE))
    for job in yaml.safe_load((ROOT / f".github/workflows/{workflow}.yml").read_text())["jobs"].values():
        [(program, target, *_)] = [step["run"].split() for step in job["steps"] if "run" in step]
        targets = job["strategy"]["matrix"]["target"] if "strategy" in job else [target]
        assert program == "make"
        assert not set(targets) - known


def test_the_image_and_the_manifest_name_the_pinned_compiler() -> None:
    [pinned] = re.findall(r'channel = "(\d+\.\d+)\.\d+"', (ROOT / "rust-toolchain.toml").read_text())
    assert f'rust-version = "{pinned}"' in (ROOT / "Cargo.toml").read_text()
    assert f"FROM rust:{pinned}-" in (ROOT / "deploy/Dockerfile").read_text()


def test_the_changelog_and_the_images_name_the_version_of_the_package() -> None:
    [version] = re.findall(r'^version = "(.*)"', (ROOT / "Cargo.toml").read_text(), re.MULTILINE)
    assert re.findall(r"^## (\S+)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)[0] == version
    assert f"newTag: {version}\n" in (ROOT / "deploy/kubernetes/kustomization.yaml").read_text()
    assert f"embank:{version} " in (ROOT / "deploy/Dockerfile").read_text()
