"""The checker. It knows the promises and the optimizers' documented rules, and nothing of embank's code."""

import copy
import zlib
from collections import Counter, defaultdict

import numpy as np

AGE = np.uint64(2**36)
EXPECTED = {"Unavailable", "HostMissing", "JobEnded", "Full", "UpdatesLost"}


def ids_of(rows):
    return rows.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)


def batch(plan, rank, step, name, dim):
    """The rows and gradients of one trainer's step, which are skewed and have duplicates. Now and then it has none."""
    draw = np.random.default_rng([plan["seed"], rank, step, zlib.crc32(name.encode())])
    if draw.random() > 0.1:
        rows = (plan["tables"][name] * draw.random(plan["batch"]) ** plan["skew"]).astype(np.int64)
        return rows, (draw.integers(-63, 65, (len(rows), dim)) / 64).astype(np.float32)


def overwritten(plan, name, dim):
    rows = np.arange(0, min(plan["tables"][name], 300), 2)
    return rows, np.random.default_rng(plan["seed"]).normal(0, 0.1, (len(rows), dim)).astype(np.float32)


def rate(plan, step, optimizer):
    return optimizer.lr * [1, 0.5, 2, 0.25][step // 3 % 4] if plan["changing"] else None


def take_step(optimizer, lr, w, state, rows, g):
    kind = type(optimizer).__name__
    g = g + optimizer.weight_decay * w[rows]
    if kind == "Sgd":
        w[rows] -= lr * g
    elif kind == "Adam":
        (b1, b2), m, v, steps = optimizer.betas, state["exp_avg"], state["exp_avg_sq"], state["step"]
        steps[rows] += 1
        m[rows], v[rows], t = (
            b1 * m[rows] + (1 - b1) * g,
            b2 * v[rows] + (1 - b2) * g * g,
            steps[rows].reshape(-1, 1),
        )
        w[rows] -= lr * np.sqrt(1 - b2**t) / (1 - b1**t) * m[rows] / (np.sqrt(v[rows]) + optimizer.eps)
    else:
        state["sum"][rows] += g * g if kind == "Adagrad" else (g * g).mean(1)
        w[rows] -= lr * g / (np.sqrt(state["sum"][rows]).reshape(len(rows), -1) + optimizer.eps)


class Checker:
    def __init__(self, mutate=False):
        self.broken, self.checked, self.mutants, self.log = defaultdict(list), Counter(), Counter(), []
        self.mutate, self.model, self.first, self.saved = mutate, {}, {}, {}

    def breaches(self):
        return len(self.log)

    def expect(self, promises, holds, what):
        """`holds` is a truth, or an array of them with a line for each row."""
        self.checked.update(promises.split())
        if not np.all(holds):
            if np.ndim(holds):
                rows = np.flatnonzero(~np.reshape(holds, (len(holds), -1)).all(1))
                what = f"{what}: {len(rows)} of {len(holds)} rows, such as {rows[:5].tolist()}"
            self.broken[promises].append(what)
            self.log.append(f"{promises}: {what}")

    def take(self, kind, event):
        for name, spoil in MUTATIONS.get(kind, {}).items() if self.mutate else ():
            if (
                self.mutants[f"{kind}: {name}", True] < 2
                and spoil(spoilt := copy.deepcopy(event), self) is not False
            ):
                other = copy.copy(self)
                other.broken, other.checked, other.log, other.model, other.saved = (
                    defaultdict(list),
                    Counter(),
                    [],
                    dict(self.model),
                    dict(self.saved),
                )
                getattr(other, kind)(**spoilt)
                self.mutants[f"{kind}: {name}", bool(other.log)] += 1
        getattr(self, kind)(**event)

    def errors(self, errors):
        for it in errors:
            is_due = it["error"] in EXPECTED and it["reason"] in (None, "Full", "Unavailable", "JobEnded")
            self.expect("ER1 G6a G8d", is_due, f"{it['error']}: {it['message']} {it.get('trace', '')[-900:]}")

    # Exact lanes. The model of a table is the latest dump that was found right.

    def same(self, promises, what, got, want, whole=True):
        self.expect(promises, got["values"] == want["values"], f"{what}: values")
        self.expect(promises, got["versions"] % AGE == want["versions"] % AGE, f"{what}: steps")
        for key in want["state"]:
            self.expect(promises, got["state"][key] == want["state"][key], f"{what}: {key}")
        self.sound(what, got)
        if whole:
            self.expect(
                promises, got["stats"] == want["stats"], f"{what}: {got['stats']} is not {want['stats']}"
            )

    def sound(self, what, got):
        self.expect("MO1", got["agrees"], f"{what}: read and read_rows differ")
        self.expect(
            "A7 EX7",
            got["stats"].rows == np.count_nonzero(got["versions"] % AGE),
            f"{what}: {got['stats'].rows} rows are counted",
        )

    def without(self, name, dump, rows):
        dump, first = copy.deepcopy(dump), self.first[name]
        dump["values"][rows], dump["versions"][rows] = first["values"][rows], 0
        for key, state in dump["state"].items():
            state[rows] = first["state"][key][rows]
        return dump

    def moved_on(self, name, got, follows):
        old = self.model[name]
        self.expect("B5 G7a", got["versions"] >= old["versions"], f"{name}: versions fell")
        if not np.array_equal(got["values"], old["values"]):
            self.expect("GE5", got["moment"] != old["moment"], f"{name}: other rows at the same moment")
            self.expect(
                "GE6",
                follows is None or got["moment"].follows(old["moment"]) == follows,
                f"{name}: follows is not {follows}",
            )
        self.model[name] = got

    def created(self, settings, dumps):
        self.settings, self.first, self.model, self.saved = settings, dumps, dict(dumps), {}

    def again(self, is_twin, dumps):
        for name, got in dumps.items():
            self.same(
                "G10c TI1 NA3 E1 E4 RE1 J3" if is_twin else "B1 G1a D1 U1 U2 R1",
                f"{name} later",
                got,
                self.model[name],
            )
            if not is_twin:
                self.expect(
                    "GE5",
                    got["moment"] == self.model[name]["moment"],
                    f"{name}: another moment with no write",
                )

    def train(self, plan, results, dumps):
        for rank, (real, calm) in enumerate(zip(*results) if len(results) > 1 else ()):
            for name in dumps:
                agree = [a[name][0] == b[name][0] for a, b in zip(real["looks"], calm["looks"]) if name in a]
                self.expect(
                    "G10c TI1 J2 J6",
                    np.array(agree, bool),
                    f"{plan['name']}: rank {rank}'s lookups of {name} differ from the twin's (rows are steps)",
                )
        for name, got in dumps.items():
            its, old, what = self.settings[name], self.model[name], f"{plan['name']}: {name}"
            optimizer, is_solo = its["optimizer"], not plan["places"] or plan["places"][0]["hosts"] == 1
            counts_steps = (is_solo or its["staleness"].slack == 0) and its["retention"].min_count == 1
            is_exact = counts_steps and plan["wire"] in ("f32", None) and type(optimizer).__name__ != "Ftrl"
            w, state = (
                old["values"].astype(float),
                {key: it.astype(float) for key, it in old["state"].items()},
            )
            steps, updates, peak = np.zeros(len(w), np.uint64), 0, np.abs(w).max(1) + 0.1
            promise = "G10a G15 G3 G7c" if is_solo else "G10b G15 G3 T2"
            promise += " NA1 NA2" * (its["storage"] == "int16") + " P7" * bool(
                getattr(optimizer, "weight_decay", 0)
            )
            interlude = (
                plan["drains"][0] < plan["steps"]
                and name == next(iter(plan["tables"]))
                and plan["interlude"]
                or None
            )
            promise += {
                "overwrite": " A6",
                "delete": " E3",
                "reset_state": " GE7",
                "regroup": " HO3",
                None: "",
            }[interlude]
            room = lambda rows: (3e-4 + (its["storage"] == "int16") * (steps[rows] + 1) * peak[rows] / 8000)[
                :, None
            ]
            for step in range(plan["steps"]):
                parts = {
                    rank: it
                    for rank in range(len(results[0]))
                    if (it := batch(plan, rank, step, name, its["dim"]))
                }
                for rank, (rows, _) in parts.items():
                    updates += len(np.unique(rows))
                    if is_exact:
                        served = results[0][rank]["looks"][step][name][1]
                        self.expect(
                            promise,
                            abs(served - w[rows[:16]]) <= room(rows[:16]),
                            f"{what}: rank {rank}'s lookup in step {step}",
                        )
                if parts:
                    rows, where = np.unique(
                        np.concatenate([it[0] for it in parts.values()]), return_inverse=True
                    )
                    steps[rows] += 1
                    if is_exact:
                        np.add.at(
                            g := np.zeros((len(rows), its["dim"]), np.float32),
                            where,
                            np.concatenate([it[1] for it in parts.values()]),
                        )
                        take_step(optimizer, rate(plan, step, optimizer) or optimizer.lr, w, state, rows, g)
                        peak[rows] = np.maximum(peak[rows], abs(w[rows]).max(1))
                if interlude and step in plan["drains"]:
                    rows, values = overwritten(plan, name, its["dim"])
                    if interlude == "overwrite":
                        w[rows], steps[rows], updates, peak[rows] = (
                            values,
                            steps[rows] + 1,
                            updates + len(rows),
                            peak[rows] + 0.5,
                        )
                    elif interlude == "delete":
                        old, w[rows], steps[rows] = (
                            self.without(name, old, rows),
                            self.first[name]["values"][rows],
                            0,
                        )
                    for key in state if interlude in ("delete", "reset_state") else ():
                        renewed = rows if interlude == "delete" else slice(None)
                        state[key][renewed] = self.first[name]["state"][key][renewed]
            self.sound(what, got)
            taken = got["stats"].updates - old["stats"].updates
            self.expect("B1 G2a G2b O6", taken == updates, f"{what}: {taken} updates counted of {updates}")
            self.expect(
                "U1", (got["values"] == old["values"]).all(1) | (steps > 0), f"{what}: untrained rows changed"
            )
            if counts_steps:
                self.expect(
                    "B1 G2a A5", got["versions"] % AGE == old["versions"] % AGE + steps, f"{what}: steps"
                )
            if is_exact:
                self.expect(
                    promise,
                    abs(got["values"] - w) <= room(slice(None)),
                    f"{what}: values are off by {abs(got['values'] - w).max():.2g}",
                )
                self.state_is(promise, what, got, state)
            self.moved_on(name, got, None if interlude else True)

    def state_is(self, promise, what, got, state):
        for key, want in state.items():
            is_close = np.isclose(got["state"][key], want, rtol=2e-3, atol=1e-4)
            self.expect("MO1:step" if key == "step" else promise, is_close, f"{what}: {key}")

    def alone(self, calls, dumps):
        """One client's calls of all kinds, in their order, on tables that began as `self.first`."""
        plain = lambda dump: dict(
            w=dump["values"].astype(float),
            steps=np.zeros(len(dump["values"]), np.int64),
            counts=np.zeros(len(dump["values"])),
            **{k: v.astype(float) for k, v in dump["state"].items()},
        )
        first = {name: plain(dump) for name, dump in self.first.items()}
        tables, saved, seen = copy.deepcopy(first), {}, defaultdict(lambda: np.zeros(1 << 20, np.uint64))
        for number, it in enumerate(
            [
                *calls,
                *(dict(kind="read", name=name, rows=slice(None), **dump) for name, dump in dumps.items()),
            ]
        ):
            kind, name, rows = it["kind"], it.get("name"), it.get("rows")
            table, what = tables.get(name), f"call {number}, a {kind} of {name}"
            state = {key: table[key] for key in self.first[name]["state"]} if name else None
            has_regrouped = kind == "regroup" or number > 0 and has_regrouped
            if kind in ("lookup", "read"):
                promise = "G10a G7c G15 A6 E3 GE7 GE8 GE10 J1 J4 E1 EX5" + " A2 B1" * (kind == "read")
                promise = "G10a:term" if has_regrouped else promise
                room = (
                    3e-4
                    + (self.settings[name]["storage"] == "int16")
                    * (table["steps"][rows] + 1)
                    * (abs(table["w"][rows]).max(1) + 1)
                    / 8000
                )
                self.expect(
                    promise,
                    abs(it["values"] - table["w"][rows]) <= room[:, None],
                    f"{what}: values are off by {abs(it['values'] - table['w'][rows]).max():.2g}",
                )
                lag = table["steps"][rows] - (it["versions"] % AGE).astype(
                    np.int64
                )  # A lookup counts only acknowledged steps.
                self.expect(promise, lag == 0 if kind == "read" else lag >= 0, f"{what}: steps")
                self.expect(
                    "G7b",
                    it["versions"] >= seen[name, kind][: len(table["w"])][rows],
                    f"{what}: versions fell",
                )
                seen[name, kind][: len(table["w"])][rows] = it["versions"]
                if "state" in it:
                    self.state_is(promise, what, it, state)
                if self.log and self.log[-1].count(what):
                    return
            elif kind == "update":
                rows, where, counts = np.unique(rows, return_inverse=True, return_counts=True)
                np.add.at(g := np.zeros((len(rows), table["w"].shape[1])), where, it["gradients"])
                table["counts"][rows] += counts * (it["min_count"] > 1)
                admitted = (
                    (table["steps"][rows] > 0)
                    | (table["counts"][rows] >= it["min_count"])
                    | (it["min_count"] == 1)
                )
                if admitted.any():
                    take_step(it["optimizer"], it["lr"], table["w"], state, rows[admitted], g[admitted])
                table["steps"][rows[admitted]] += 1
            elif kind == "overwrite":
                table["w"][rows] = it["values"]
                table["steps"][rows] += 1
            elif kind in ("delete", "reset_state"):
                for key in table if kind == "delete" else state:
                    table[key][rows] = first[name][key][rows]
            elif kind == "checkpoint":
                saved[it["id"]] = copy.deepcopy(tables)
            elif kind == "restore":
                tables[name] = copy.deepcopy(saved[it["id"]][name])
                seen.pop((name, "read"), None), seen.pop((name, "lookup"), None)

    def overwrite(self, name, rows, values, dumps):
        want, got = copy.deepcopy(self.model[name]), dumps[name]
        if self.settings[name]["storage"] == "int16":
            self.expect(
                "NA1",
                abs(got["values"][rows] - values) <= abs(values).max(1, keepdims=True) / 16000,
                f"{name}: rounding",
            )
            values = got["values"][rows]
        want["values"][rows] = values
        want["versions"][rows] += 1
        self.same("A6", f"{name} overwritten", got, want, whole=False)
        self.moved_on(name, got, False)

    def delete(self, name, rows, values, dumps):
        self.same(
            "E3",
            f"{name} after a deletion",
            dumps[name],
            self.without(name, self.model[name], rows),
            whole=False,
        )
        self.moved_on(name, dumps[name], None)

    def reset(self, name, rows, values, dumps):
        self.same(
            "GE7", f"{name} reset", dumps[name], self.model[name] | {"state": self.first[name]["state"]}
        )
        self.moved_on(name, dumps[name], None)

    def checkpoint(self, id, rows, moments):
        self.saved[id] = dict(self.model)
        for name, dump in self.model.items():
            self.expect(
                "C1",
                rows.get(name) == dump["stats"].rows,
                f"checkpoint {id} has {rows.get(name)} rows of {name}",
            )

    def restore(self, id, least, dumps):
        for name, got in dumps.items():
            want = self.saved[id][name]
            want = self.without(name, want, want["versions"] % AGE < least) if least else want
            self.same(
                "RE5" if least else "B5 G8a C1 C2 C3 RE1 NA4 TI2 E4",
                f"{name} restored from {id}",
                got,
                want,
                whole=not least,
            )
            self.model[name] = got

    def rename(self, id, name, storage, dump):
        want = self.saved[id][name]
        if storage == "int16" != self.settings[name]["storage"]:
            self.expect(
                "NA1 NA4",
                abs(dump["values"] - want["values"]) <= abs(want["values"]).max(1, keepdims=True) / 16000,
                f"{name} converted",
            )
            want = want | {"values": dump["values"]}
        self.same("RE4 NA4", f"{name} restored from {id} under another name", dump, want)

    def move(self, name, dumps):
        want = self.model[name] | {"versions": dumps[name]["versions"]}
        self.same("MO1 MO6 C7", f"{name} exported and imported", dumps[name], want, whole=False)
        self.expect(
            "MO6", dumps[name]["stats"].rows == want["stats"].rows, f"{name} has other rows after an import"
        )
        self.model[name] = dumps[name]

    def served(self, promise, name, dtype, values, has, count=None):
        want, is_stored = self.model[name]["values"], self.model[name]["versions"] % AGE > 0
        room = {
            "f32": 0,
            "f16": np.maximum(abs(want) * 5e-4, 3e-8),
            "int8": abs(want).max(1, keepdims=True) * 4e-3,
        }[dtype]
        self.expect(
            promise, abs(values - want) <= room * is_stored[:, None], f"a reader's {dtype} values of {name}"
        )
        self.expect(promise, has == is_stored, f"the rows that a reader has of {name}")
        self.expect(
            promise,
            count in (None, is_stored.sum()),
            f"a reader counts {count} rows of {name}, not {is_stored.sum()}",
        )

    def ages(self, ttl, calls):
        """Each row's last update was between `early` and `late`, once the time from a checkpoint to its restore is taken out."""
        early, late, saved, gone = np.full(6000, -np.inf), np.full(6000, -np.inf), {}, np.ones(6000, bool)
        for it in calls:
            if it["kind"] == "update":
                early[it["rows"]], late[it["rows"]], gone[it["rows"]] = it["t0"], it["t1"], False
            elif it["kind"] == "restore":
                early, late, gone = (
                    saved[it["id"]][0] + it["t0"],
                    saved[it["id"]][1] + it["t1"],
                    saved[it["id"]][2].copy(),
                )
            else:
                what, ages = f"a {it['kind']} at {it['t1']:.2f} under a ttl of {ttl} s", it["t1"] - early
                self.expect(
                    "E2 E4 EX1",
                    it["has"] | (ages > ttl),
                    f"{what} lacks rows of {ages[~it['has']].min():.2f} s",
                )
                self.expect("G11", ~(it["has"] & gone), f"{what} has rows that had gone")
                self.expect(
                    "E2 E4 EX4",
                    ~it["has"] | (it["t0"] - late < 2.2 * ttl + 10),
                    f"{what} has rows of {(it['t0'] - late)[it['has']].max(initial=0):.1f} s",
                )
                gone = ~it["has"]
                if it["kind"] == "checkpoint":
                    saved[it["id"]] = early - it["t1"], late - it["t0"], gone.copy()

    # Count lanes.

    def episode(self, plan, staleness, retention, events, updates):
        (whole, kept), shape, job = (
            plan["tables"],
            (plan["rows"], plan["dim"]),
            f"{plan['name']} ({plan['mode']})",
        )
        R, S, D = staleness.read_bound, staleness.write_bound, plan["cache"].max_read_delay
        base = {it["table"]: it["values"] for it in events[:2]}
        begun, accepted, acked = np.zeros(shape), np.zeros(shape), np.zeros(shape)
        versions = {name: np.zeros(shape[0], np.int64) for name in base}
        aged, seen = copy.deepcopy(versions), defaultdict(lambda: np.zeros(shape[0], np.int64))
        at_start, harmed, closed, reported, machine_of, restored = {}, set(), set(), Counter(), {}, np.inf
        given, at_regroup, thawed, deleted = {}, {}, {}, np.zeros(shape[0], bool)
        fence = next((it for it in events if it["kind"] == "fenced"), None)
        moments = [(it["t1"], 1, i) for i, it in enumerate(events)] + [
            (it["t0"], 0, i) for i, it in enumerate(events) if "values" in it or it["kind"] == "regroup"
        ]
        moments += [(it["t1"] + D, 2, i) for i, it in enumerate(events) if it["kind"] == "read"]
        for _, phase, i in sorted(moments):
            it = events[i]
            kind, name, column, rows = (
                it["kind"],
                it.get("table"),
                it.get("column"),
                it.get("rows", slice(None)),
            )
            what = f"{job}: {kind} of {name} by {column} at {it['t1']:.3f}"
            if column is not None:
                machine_of[column] = it["machine"]
            if phase == 2:
                aged[name] = np.maximum(aged[name], it["versions"].astype(np.int64))
            elif phase == 0:
                at_start[i] = (
                    aged[name][rows]
                    if "lookup" in kind
                    else versions[whole]
                    if kind == "regroup"
                    else (np.maximum(acked, accepted - S * 1.0), versions[name])
                )
                if kind not in ("lookup", "side lookup", "regroup"):
                    for c in (c for c, machine in machine_of.items() if machine in harmed):
                        at_start[i][0][:, c] = acked[:, c]
            elif kind.startswith("kill"):
                if not it["cache_lives"]:
                    reported[it["machine"]] += np.inf
            elif kind == "thawed":
                thawed[it["machine"]] = it["t1"]
            elif kind == "fenced":
                pass
            elif kind == "restored":
                restored = it["t1"]
            elif kind == "begin step":
                begun[rows, column] += 1
            elif it.get("error"):
                allowed = (
                    EXPECTED
                    | {"AgentLost", fence and "Conflict"}
                    | ({"TableDropped"} if updates is None else set())
                )
                is_race = it["error"] == "ValueError" and kind in (
                    "job",
                    "regroup",
                )  # A host's trainers heard of different terms.
                self.expect(
                    "ER1 G6a", it["error"] in allowed or is_race, f"{what}: {it['error']}: {it['message']}"
                )
                was_paused = it["t0"] < thawed.get(it["machine"], 0)
                self.expect(
                    "J6 G6a",
                    was_paused or it["t1"] - it["t0"] < (2 + (kind == "close")) * plan["timeout"] + 9,
                    f"{what} took {it['t1'] - it['t0']:.1f} s",
                )
                if it["error"] == "UpdatesLost":
                    harmed.add(it["machine"])
                    reported[it["machine"]] += it["refused"] + it["unknown"]
                if kind in ("step", "update") and it["reason"] != "AgentLost":
                    begun[rows, column] -= 1
            elif kind == "step":
                accepted[rows, column] += 1
            elif kind == "update":
                given[column] = rows
            elif kind == "end of step":
                accepted[given.pop(column), column] += 1
            elif kind == "delete":
                deleted[rows] = True
            elif kind == "side lookup":
                self.expect("A1 B2", it["versions"].astype(np.int64) >= at_start[i] - R, f"{what}: too stale")
                self.expect(
                    "A1 G2a",
                    it["values"] - base[name][rows] <= begun[rows],
                    f"{what}: more updates than were made",
                )
            elif kind == "side read":
                values = it["values"] - base[name][rows]
                self.expect(
                    "A1 R1",
                    (at_start.pop(i)[0][rows] <= values) & (values <= begun[rows]),
                    f"{what}: other updates than were made",
                )
            elif kind in ("flush", "regroup", "close", "drain"):
                if kind == "regroup":
                    at_regroup[column] = at_start[i]
                    accepted[given.pop(column, []), column] += 1
                if it["machine"] not in harmed:
                    acked[:, column] = np.maximum(acked[:, column], accepted[:, column])
            elif kind == "lookup":
                values, served = it["values"] - base[name][rows], it["versions"].astype(np.int64)
                self.expect("G8c C5 RE4", it["t0"] < restored + D, f"{what}: served after a restore")
                self.expect("G7b", served >= seen[column, name][rows], f"{what}: versions fell")
                seen[column, name][rows] = served
                self.expect("G2a G2b J1", values <= begun[rows], f"{what}: more updates than were made")
                self.expect(
                    "B2 B4 G4b G4c" + " G11" * (name == kept), served >= at_start[i] - R, f"{what}: too stale"
                )
                may_be_refused = it["machine"] in harmed or fence and it["t1"] > fence["t0"]
                if name == whole and not may_be_refused:
                    self.expect(
                        "G7c",
                        values[:, column] >= accepted[rows, column] - S * (plan["mode"] != "plain"),
                        f"{what}: own updates",
                    )
                    if column in at_regroup:
                        self.expect(
                            "HO3",
                            served >= at_regroup[column][rows],
                            f"{what}: a copy from before the regroup",
                        )
            elif "values" in it:
                values, (least, lowest) = it["values"] - base[name], at_start.pop(i)
                promise = {
                    "read": "B1 B3 G1a G5a G7d R1 A2 J2 HO1 HO2 HO6",
                    "checkpoint": "B5 G8a C1",
                    "delta": "V1 V2",
                    "version": "SE3",
                }[kind]
                self.expect(
                    "G2a G2b HO4 GE11 " + promise, values <= begun, f"{what}: more updates than were made"
                )
                self.expect("G3", values == values.round(), f"{what}: part of an update")
                if name == whole:
                    self.expect(
                        promise,
                        values >= least,
                        f"{what}: updates are missing in columns {np.flatnonzero((values < least).any(0))}",
                    )
                    acked = np.maximum(acked, values)
                if kind == "read":
                    self.expect(
                        "B5 G7a G11", it["versions"].astype(np.int64) >= lowest, f"{what}: versions fell"
                    )
                    ages, sums = it["versions"] % AGE, it["values"].sum(1)
                    self.expect(
                        "EX7 G3",
                        (ages <= sums) & ((ages > 0) == (sums > 0)),
                        f"{what}: steps unlike the values",
                    )
                    versions[name] = np.maximum(versions[name], it["versions"].astype(np.int64))
                else:
                    self.expect(promise, it["has"] == it["values"].any(1), f"{what}: contains")
        if updates is not None:
            last = [it for it in events if "values" in it and "column" not in it][-8:]
            final = last[-2]["values"] - base[whole]
            for machine in set(machine_of.values()):
                columns = [c for c, its in machine_of.items() if its == machine]
                missing = np.maximum(accepted - final, 0)[:, columns].sum()
                self.expect(
                    "G2c A3 J8 J9 HO1 HO15 GE8",
                    missing <= reported[machine],
                    f"{job}: host {machine} lost {missing}, reported {reported[machine]}",
                )
            steps = sorted(
                (it for it in events if it["kind"] in ("step", "update") and not it["error"]),
                key=lambda it: it["t0"],
            )
            if fence:
                early = sorted(
                    {
                        it["column"]
                        for it in steps
                        if it["t1"] < fence["t0"] and (fence["then"] - base[whole])[:, it["column"]].any()
                    }
                )
                self.expect(
                    "GE1 GE2 GE7",
                    (last[-2]["values"] == fence["then"])[:, early],
                    f"{job}: old updates landed after a reset",
                )
            if (
                retention.ttl
                and retention.ttl > 5
                and retention.min_count == 1
                and not retention.max_rows
                and not fence
            ):
                sound = [
                    c for c, machine in machine_of.items() if not reported[machine] and machine not in thawed
                ]
                used, is_busy = np.full(shape[0], np.inf), ~deleted
                for it in (it for it in steps if it["column"] in sound):
                    is_busy[it["rows"]] &= it["t1"] - used[it["rows"]] < retention.ttl - 1
                    used[it["rows"]] = it["t0"]
                is_busy &= last[-1]["t1"] - used < retention.ttl - 1
                is_whole = (last[-1]["values"] >= final)[:, sound].all(1) | plan["in_two_calls"]
                self.expect("EX1 E2", is_whole | ~is_busy, f"{job}: rows in use have expired")
            if not any(reported.values()):
                self.expect(
                    "G2a G11",
                    updates[0] == updates[1] == final.sum(dtype=float),
                    f"{job}: {updates} updates are counted of {final.sum()}",
                )
                self.at_rest(job, last)
                if not (retention.ttl or retention.max_rows):
                    is_due = (final.sum(1) >= retention.min_count) & ~deleted
                    self.expect("E1", last[-1]["values"].any(1) | ~is_due, f"{job}: rows were not admitted")

    def at_rest(self, what, events):
        """Between two reads rows can only be removed, and a reader must agree with one of them."""
        for it in events[2:-2]:
            first, last = (
                read["values"] for read in events[:2] + events[-2:] if read["table"] == it["table"]
            )
            agrees = (it["values"] == first).all(1) | (it["values"] == last).all(1)
            self.expect(
                "V2 SE11 G11" if it["kind"] == "delta" else "SE1 SE8 G11",
                agrees,
                f"{what}: the {it['kind']} of {it['table']} is unlike the table",
            )

    def rolled_back(self, names, retention, saved, events):
        for it in events:
            may_go = it["table"] == names[1] and bool(retention.ttl or retention.max_rows)
            agrees = (it["values"] == saved[it["table"]]["values"]).all(1) | may_go & ~it["values"].any(1)
            self.expect(
                "RE1 G8c GE1 SE9 SE11",
                agrees,
                f"the {it['kind']} of {it['table']} is unlike the checkpoint that was restored",
            )
        self.at_rest("after a restore", events)


def _spoil(key, by):
    def spoil(event, checker):
        dump = next(iter(event["dumps"].values()))
        arrays = list(dump["state"].values()) if key == "state" else [dump[key]]
        if not arrays:
            return False
        arrays[0][0] += by

    return spoil


def _spoil_lookup(event, checker):
    if len(event["results"]) < 2 or not (looks := event["results"][0][0]["looks"][0]):
        return False
    looks.update({name: (crc + 1, rows) for name, (crc, rows) in looks.items()})


def _spoil_rate(event, checker):
    plan, its = event["plan"], [checker.settings[name] for name in event["dumps"]]
    is_exact = any(
        it["staleness"].slack == 0
        and it["retention"].min_count == 1
        and hasattr(it["optimizer"], "weight_decay")
        for it in its
    )
    if not is_exact or plan["wire"] not in ("f32", None) or plan["steps"] < 30:
        return False
    plan["changing"] = not plan["changing"]


def _spoil_last(kind, key, change):
    def spoil(event, checker):
        name = event["plan"]["tables"][0] if "plan" in event else event["names"][0]
        found = [it for it in event["events"] if it["kind"] == kind and it.get("table") == name and key in it]
        hot = [
            it
            for it in found
            if it.get("rows", [0])[0] == 0
            and it["values"][0].any()
            and it.get("column") == found[-1].get("column")
        ]
        if (
            len(hot) < 2
            or np.array_equal(hot[-2]["values"][0], event["events"][0]["values"][0])
            and "plan" in event
        ):
            return False
        hot[-1][key][0] = change(hot[-1][key][0])

    return spoil


MUTATIONS = {
    "again": {
        "a value": _spoil("values", 1e-4),
        "a version": _spoil("versions", 1),
        "the state": _spoil("state", 1),
    },
    "train": {"a lookup's bits": _spoil_lookup, "other rates": _spoil_rate},
    **{
        kind: {"a value": _spoil("values", 0.01), "the state": _spoil("state", 1)}
        for kind in ("restore", "delete", "reset", "overwrite", "move")
    },
    "served": {
        "a value": lambda event, _: event["values"].__setitem__(0, 99),
        "a row": lambda event, _: event["has"].__setitem__(0, not event["has"][0]),
    },
    "episode": {
        "a loss": _spoil_last("read", "values", lambda it: it * 0),
        "a double": _spoil_last("read", "values", lambda it: it + 1),
        "a stale lookup": _spoil_last("lookup", "versions", lambda it: 0),
        "an old delta": _spoil_last("delta", "values", lambda it: it * 0),
        "an old version": _spoil_last("version", "values", lambda it: it * 0),
    },
    "ages": {
        "an early expiry": lambda event, _: (
            event.update(ttl=event["ttl"] * 2) if len(event["calls"]) > 150 else False
        )
    },
    "alone": {"a value": _spoil("values", 0.5), "a version": _spoil("versions", 1)},
    "rolled_back": {"a late update": _spoil_last("read", "values", lambda it: it + 1)},
}
