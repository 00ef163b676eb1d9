"""What TLS costs, where it costs most: over loopback, with the processors as the limit.

    python benchmarks/tls.py [--rounds 6]

Runs come in pairs, with and without it, and take turns at going first: the second finds its memory
warm. Figures are added to results/tls.csv, and a summary follows.
"""

import argparse
import subprocess
import tempfile

from runner import ROOT, bench, figures, load, save, spread

SHARED = "--servers 2 --workers 4 --data /dev/shm --seconds 10 --warmup 30%"
SETTINGS = {
    "standin": "--workload standin --rows 2M --fill --no-labels",
    "standin, no cache": "--workload standin --rows 2M --fill --no-labels --no-cache",
    "clicks": "--workload clicks --heldout 1k",
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=6)
    rounds = parser.parse_args().rounds
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(
            [ROOT / "deploy/make-credentials", folder, "127.0.0.1"], check=True, capture_output=True
        )
        files = {
            "token-file": "operator-token",
            "tls-ca": "ca.pem",
            "tls-cert": "node.pem",
            "tls-key": "node.key",
        }
        arms = {"plain": "", "tls": " ".join(f"--{flag} {folder}/{name}" for flag, name in files.items())}
        for turn in range(rounds):
            for setting, flags in SETTINGS.items():
                for arm, security in sorted(arms.items(), reverse=turn % 2 == 1):
                    save(
                        "tls",
                        {"setting": setting, "arm": arm, **figures(bench(f"{SHARED} {flags} {security}"))},
                    )

    for setting in SETTINGS:
        rows = [row for row in load("tls") if row["setting"] == setting]
        speeds = [[float(row["k_samples_per_s"]) for row in rows if row["arm"] == arm] for arm in arms]
        costs = [100 * (1 - tls / plain) for plain, tls in zip(*speeds, strict=True)]
        print(f"{setting}: TLS costs {spread(costs)} percent of samples/s")


if __name__ == "__main__":
    main()
