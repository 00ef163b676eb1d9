import sys, os, mmap, time, ctypes
from dataclasses import replace
from concurrent.futures import ThreadPoolExecutor
import numpy as np
import pytorch as P
def warm():
    t = time.time()
    with ThreadPoolExecutor(32) as p: kept = list(p.map(lambda _: np.ones(1 << 30, np.uint8), range(int(os.environ.get("GB", 1)))))
    print("warm", round(time.time() - t, 1))
def measure_line(testbed, job, line, rivals):
    for v in os.environ["V"].split():
        if "w" in v: warm()
        ctypes.CDLL(None).prctl(41, int("s" in v), 0, 0, 0)
        r = testbed.run.__wrapped__(job, replace(line.ours, hops=int(v[0])), line.host_mbit, line.server_mbit); d = r.details
        print("@", v, r.ms, "busy", r.busy_cores, "cpu", d["agent_cpu_ms"], d["server_cpu_ms"], d["server_kernel_cpu_ms"], *(f"{d[p + '_ms']:.0f}/{d[p + '_cpu_ms']:.0f}" for p in P.PHASES), flush=True)
    return {"synchronous": r, "embank": r}
P.measure_line = measure_line
if __name__ == "__main__": sys.exit(P.scoreboard())
