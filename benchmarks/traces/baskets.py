"""`baskets`: a generated trace that was written once the limit on the echo was fixed, to try it on new data.

A sample is a product that is shown to a shopper, and about one in ten is bought. A trip to the shop stays
on one worker, and has no row of its own. Its samples name the shopper's 24 usual products, a few of which
change in every trip. Each trip has an urge to buy, and each aisle is sometimes on offer for all shoppers.
"""

import numpy as np

from .sessions import popular

STEPS, STEP_SAMPLES, HELDOUT = 2500, 512, 300_000
SHOPPERS, PRODUCTS, AISLES, USUAL = 30_000, 40_000, 400, 24
TRIPS_AT_ONCE, TRIP_STEPS, OFFER_STEPS = 800, 25, 150


def write(folder, workers, seed):
    random = np.random.default_rng(seed)
    aisle = popular(random, AISLES, 0.8, PRODUCTS)
    appeal = random.normal(0, 0.6, PRODUCTS) + random.normal(0, 0.4, AISLES)[aisle]
    offers = random.random((STEPS // OFFER_STEPS + 2, AISLES)) < 0.15
    offset = random.random(AISLES)
    trips = (STEPS // TRIP_STEPS + 2) * TRIPS_AT_ONCE
    shopper, urge = popular(random, SHOPPERS, 0.5, trips), random.normal(0, 1.2, trips)
    usual = popular(random, PRODUCTS, 0.9, (SHOPPERS, USUAL))[shopper]
    usual = np.where(random.random(usual.shape) < 0.15, popular(random, PRODUCTS, 0.9, usual.shape), usual)
    habit = random.normal(0, 0.5, PRODUCTS)[usual].sum(1) / USUAL**0.5

    def save(name, time, worker):
        trip = ((time / TRIP_STEPS + random.random(len(time))) * TRIPS_AT_ONCE).astype(int)
        if worker is not None:
            trip = trip // workers * workers + worker
        product = popular(random, PRODUCTS, 1, len(time))
        is_offered = offers[(time / OFFER_STEPS + offset[aisle[product]]).astype(int), aisle[product]]
        logit = -3 + appeal[product] + 0.8 * is_offered + habit[trip] + urge[trip]
        fields = [product, aisle[product], shopper[trip]]
        ids = np.stack([it + (field << 40) for field, it in enumerate(fields, 1)], axis=1)
        np.save(folder / f"{name}.ids.npy", np.hstack([ids, usual[trip]]).astype(np.uint64))
        np.save(folder / f"{name}.labels.npy", (random.logistic(size=len(time)) < logit).astype(np.float32))

    for worker in range(workers):
        save(f"worker-{worker:05}", np.linspace(0, STEPS, STEPS * STEP_SAMPLES // workers), worker)
    save("heldout", np.full(HELDOUT, float(STEPS)), None)
