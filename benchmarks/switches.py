"""Throwaway: the hosts' CPU for a sample with each switch of the lane turned off, four runs at a time."""
import json, os, random, subprocess
from concurrent.futures import ThreadPoolExecutor
BASE = "--barrier --warmup 50% --seed 12 --no-memory-check --data /dev/shm --heldout 2k --workers 16 --hosts 2 --cache-threads 3 --json"
W, TWO = "--stride 4 --no-ramp", "--servers 2 --shards 8 --threads 2"
JOBS = {
    "w480": f"{W} --workload clicks --servers 30 --shards 480 --threads 1 --steps 64 --step-ms 43",
    "wtail": f"{W} {TWO} --workload longtail --rows 4M --steps 32 --step-ms 50 --slack 0.75 --cache-bytes 8GiB",
    "standin": f"{TWO} --workload standin --steps 80 --step-ms 30",
}
os.environ["PATH"] = os.path.abspath("target/release") + ":" + os.environ["PATH"]
def run(job, place, off):
    command = f"taskset -c {8 * place}-{8 * place + 7} embank-bench {BASE} {JOBS[job]}".split()
    r = json.loads(subprocess.run(command, env=os.environ | {"OFF": str(off)}, capture_output=True).stdout)
    us = lambda s: s / r["samples"] * 1e6
    return off, f"{us(r['worker_cpu_s'] - r['model_cpu_s']):.2f}+{us(r['model_cpu_s']):.2f}/{us(r['server_cpu_s']):.1f}", r["digest"][:4]
for job in JOBS:
    arms, found = random.sample([0, 1, 2, 4, 8, 16, 19, 31], 8), []
    for wave in arms[:4], arms[4:]:
        with ThreadPoolExecutor(4) as pool:
            found += pool.map(lambda it: run(job, *it), enumerate(wave))
    print(job, *(f"{off}:{cpu}" for off, cpu, _ in sorted(found)), {it[2] for it in found}, flush=True)
