"""`shows`: generated traces that were written once the limit on a job's lag was fixed, to try it on new data.

A sample is a show that is offered to a listener. Shows' appeal drifts all the time. On top of that, each
kind of trace has one thing that might harm a job in windows while the counts of its rows look harmless.
"""

from dataclasses import dataclass

import numpy as np

from .sessions import popular

STEPS, HELDOUT = 2500, 300_000
SHOWS, MAKERS, SLOTS, TAGS = 30_000, 1500, 8, 50_000
VISIT_STEPS, PREMIERE_STEPS = 40, 25


@dataclass(frozen=True)
class Shows:
    step_samples: int = 2048
    listeners: int = 200_000
    premieres: float = 0  # The share of samples that go to a new show, which is forgotten within 100 steps.
    visits: int = 0  # So many listeners come at a time, each in a mood of the moment, and on all workers.
    has_visit_rows: bool = False  # Otherwise only the listener's own, older row can learn that mood.
    bag: int = 0  # A listener has so many tags.

    def write(self, folder, workers, seed):
        random = np.random.default_rng(seed)
        shows = SHOWS + STEPS // 2 + 1
        maker = popular(random, MAKERS, 0.7, shows)
        appeal = random.normal(0, 0.6, shows) + random.normal(0, 0.3, MAKERS)[maker]
        appeal[SHOWS:] *= 2
        phase, period = random.uniform(0, 2 * np.pi, shows), random.uniform(300, 3000, shows)
        tags = popular(random, TAGS, 1, (self.listeners, self.bag))
        habit = random.normal(0, 0.5, self.listeners)
        habit += random.normal(0, 0.6, TAGS)[tags].sum(1) / max(self.bag, 1) ** 0.5
        taste, style = random.normal(0, 0.5, (self.listeners, 2)), random.normal(0, 0.5, (MAKERS, 2))
        count = (STEPS // VISIT_STEPS + 2) * self.visits
        visitor, mood = random.integers(self.listeners, size=count), random.normal(0, 1.2, count)

        def save(name, time):
            size = len(time)
            premiere = SHOWS + np.maximum(time - random.exponential(PREMIERE_STEPS, size), 0).astype(int) // 2
            show = np.where(random.random(size) < self.premieres, premiere, popular(random, SHOWS, 1, size))
            listener, slot = popular(random, self.listeners, 0.6, size), random.integers(SLOTS, size=size)
            logit, fields = -1 - 0.1 * slot, [show, maker[show], slot]
            if self.visits:
                visit = ((time / VISIT_STEPS + random.random(size)) * self.visits).astype(int)
                listener, logit = visitor[visit], logit + mood[visit]
                fields += [visit] * self.has_visit_rows
            logit += appeal[show] + 0.4 * np.sin(phase[show] + 2 * np.pi * time / period[show])
            logit += habit[listener] + (taste[listener] * style[maker[show]]).sum(1)
            ids = np.stack([it + (field << 40) for field, it in enumerate([*fields, listener], 1)], axis=1)
            np.save(folder / f"{name}.ids.npy", np.hstack([ids, tags[listener]]).astype(np.uint64))
            np.save(folder / f"{name}.labels.npy", (random.logistic(size=size) < logit).astype(np.float32))

        for worker in range(workers):
            save(f"worker-{worker:05}", np.linspace(0, STEPS, STEPS * self.step_samples // workers))
        save("heldout", np.full(HELDOUT, float(STEPS)))


KINDS = {
    "premieres": Shows(premieres=0.4),
    # A listener comes back about 15 times, so most visits are on rows that are no longer young.
    "regulars": Shows(listeners=20_000, visits=5000),
    # The visits' rows are only one id in 65.
    "tagged-visits": Shows(step_samples=256, listeners=20_000, visits=600, has_visit_rows=True, bag=60),
}
