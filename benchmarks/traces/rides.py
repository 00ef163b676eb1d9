"""`rides`: a generated trace that broke the first rule for leases, and so helped to shape the present one.

A sample is an offer of a ride to a driver, who may accept it. Unlike the other data, it is periodic: the busy
part of town circles once a day, so rows fall quiet and come back hot, and drivers work in shifts. The hour
and the weather are each one row that is in every sample for a while and then in none. Places are rows at
three levels of a map, which move together. Each worker serves the drivers of its own depots.
"""

import numpy as np

SAMPLES, HELDOUT = 4_000_000, 400_000
DAYS, SIDE, DRIVERS, WEATHERS, SPELLS, FARES = 6, 256, 48_000, 8, 40, 12
LEVELS = 1, 4, 16  # The sides of a map's cells.


def write(folder, workers, seed):
    random = np.random.default_rng(seed)
    appeal = sum(np.kron(random.normal(0, 0.4, (SIDE // it,) * 2), np.ones((it, it))) for it in LEVELS)
    keenness, home = random.normal(0, 0.7, DRIVERS), random.integers(SIDE, size=(DRIVERS, 2))
    spells, gloom = random.integers(WEATHERS, size=SPELLS), random.normal(0, 0.4, WEATHERS)

    def save(name, depots, times):
        count, clock = len(times), times * DAYS % 1
        hour, weather = (clock * 24).astype(int), spells[(times * SPELLS).astype(int)]
        on_shift = (clock + random.random(count) / 3) % 1
        driver = (on_shift * (DRIVERS // workers)).astype(int) * workers + depots
        centre = SIDE / 2 + SIDE / 4 * np.stack([np.cos(2 * np.pi * clock), np.sin(2 * np.pi * clock)], 1)
        start = random.laplace(centre, SIDE / 24).astype(int) % SIDE
        end = (start + random.normal(0, SIDE / 8, (count, 2))).astype(int) % SIDE
        fare = random.binomial(FARES - 1, 0.4, count)

        towards_home = np.hypot(*(start - home[driver]).T) - np.hypot(*(end - home[driver]).T)
        logit = keenness[driver] + appeal[tuple(start.T)] + 0.5 * appeal[tuple(end.T)] + towards_home / 60
        logit += gloom[weather] * (1 + (hour > 18)) + 0.25 * fare - 2.2
        cells = [place[:, 0] // it * SIDE + place[:, 1] // it for place in (start, end) for it in LEVELS]
        fields = [driver, *cells, hour, weather, fare]
        ids = np.stack(fields, axis=1) + (np.arange(len(fields)) << 40)
        np.save(folder / f"{name}.ids.npy", ids.astype(np.uint64))
        np.save(folder / f"{name}.labels.npy", (random.logistic(size=count) < logit).astype(np.float32))

    each = SAMPLES // workers
    for worker in range(workers):
        save(f"worker-{worker:05}", np.full(each, worker), np.linspace(0, 1, each, endpoint=False))
    save("heldout", random.integers(workers, size=HELDOUT), 1 - random.uniform(1e-9, 1 / DAYS, HELDOUT))
