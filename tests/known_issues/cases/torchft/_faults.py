import sys

sys.dont_write_bytecode = True
from _rig import *

ranks = int(sys.argv[1])
n = int(sys.argv[2])
opts = json.loads(os.environ.get("OPTS", "{}"))


def check(s):
    live = list(range(n))
    for h in live:
        s.start(h, ranks, **opts)

    def together(t, sec):
        return happens(
            lambda: (
                all(len(s.commits(h, t, len(live))) > 15 for h in live)
                or any(h in live for h, _ in s.errors())
            ),
            sec,
        )

    together(0, 90)
    t0 = time.time()
    for f in sys.argv[3:]:
        k, d = f.split(":")
        d = float(d)
        v = s.hosts[live[-1]][0]
        peers = [s.hosts[h][0] for h in live[:-1]]
        t = time.time()
        cuts = dict(
            servers=s.nodes,
            one=s.servers[:1],
            all=s.nodes + peers + [s.lighthouse],
            peers=peers,
            light=[s.lighthouse],
            coord=[s.coordinator],
        )
        if k in cuts:
            with s.cut(v, cuts[k]):
                time.sleep(d)
        elif k == "lh":
            s.lighthouse.stop()
            time.sleep(d)
            s.lighthouse.start()
            await_ready([s.lighthouse])
        elif k == "pause":
            s.signal(live[-1], 19)
            time.sleep(d)
            s.signal(live[-1], 18)
        elif k == "srv":
            s.servers[0].stop()
            time.sleep(d)
            s.servers[0].start()
        elif k == "srvcut":
            with s.cut(s.servers[1], [s.coordinator, s.servers[0], s.servers[2], v, *peers]):
                time.sleep(d)
        elif k == "power":
            for x in s.nodes:
                x.stop()
            time.sleep(d)
            for x in s.nodes:
                x.start()
        e = time.time()
        during = [len(s.commits(h, t + 1)) for h in live]
        ok = together(e, 45)
        print(
            f"{t - t0:.0f} {f}: during {during} back {ok} in {time.time() - e:.0f}s terms {[s.last(h, 'term') for h in live]} errors {[x for x in s.errors().items() if x[0][0] in live]}",
            flush=True,
        )
        if dead := {h for h, _ in s.errors() if h in live}:
            for h in dead:
                s.signal(h, 9)
                live.remove(h)
                live.append(len(s.hosts))
                s.start(live[-1], ranks, **opts)
            print(" replaced", together(time.time(), 60), flush=True)
    s.set("stop")
    happens(lambda: all(s.last(h, "ended") for h in live), 30)
    return True, (
        s.audit(),
        s.errors(),
        "bias off",
        sum(x["bias"] != x["step"] for h in s.hosts for x in s.commits(h)),
    )


judge(check, shards=int(os.environ.get("SHARDS", 6)))
