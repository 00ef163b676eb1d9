"""`sessions`: generated traces that were made to be hard for training in windows.

A sample is a video that is shown in a viewing session. A session lasts for tens to hundreds of steps, and a
load balancer spreads its samples over all workers. It has a taste and a mood of its own, which changes as it
goes on, and two rows that learn them. Such rows die before they mature, and have only a sample or two in a
window. The held-out samples continue the sessions that are open when training ends.
"""

from dataclasses import dataclass

import numpy as np

STEPS, HELDOUT = 3000, 400_000
VIEWERS, VIDEOS, CHANNELS, GENRES, DEVICES, PLACES = 300_000, 50_000, 2000, 24, 12, 6


@dataclass(frozen=True)
class Sessions:
    steps: float = 50  # A session's median length.
    views: float = 15  # The median of its samples.
    mood: float = 1.5  # The spread of sessions' moods, in log-odds.
    swing: float = 0.75  # The same for how far a mood moves in half of a session.
    taste: float = 0.7  # The same for a session's liking for a genre.
    step_samples: int = 2048

    def write(self, folder, workers, seed):
        random = np.random.default_rng(seed)
        count = int(STEPS * self.step_samples / self.views)
        length, views = self.steps * random.lognormal(0, 0.7, count), random.lognormal(0, 0.8, count)
        start = random.uniform(-4 * self.steps, STEPS, count)
        viewer, device = popular(random, VIEWERS, 0.6, count), popular(random, DEVICES, 1, count)
        mood, swing = random.normal(0, self.mood, count), random.normal(0, self.swing, count)
        wish, taste = random.integers(GENRES, size=count), random.normal(0, self.taste, (count, 3))
        channel, style = popular(random, CHANNELS, 0.8, VIDEOS), random.normal(0, 0.6, (GENRES, 3))
        genre = random.integers(GENRES, size=CHANNELS)[channel]
        appeal = random.normal(0, 0.5, VIDEOS) + random.normal(0, 0.3, CHANNELS)[channel]
        habit, fit = random.normal(0, 0.3, VIEWERS), random.normal(0, 0.25, (DEVICES, GENRES))

        def save(name, session, time):
            video, place = popular(random, VIDEOS, 1, len(time)), random.integers(PLACES, size=len(time))
            progress = (time - start[session]) / length[session]
            logit = -1.2 + mood[session] + swing[session] * (2 * progress - 1) + habit[viewer[session]]
            logit += appeal[video] + fit[device[session], genre[video]] - 0.1 * place
            logit += 0.6 * (genre[video] == wish[session]) + (taste[session] * style[genre[video]]).sum(1)
            # The second row is the session crossed with the half of the screen.
            fields = [session, 2 * session + place // 3, viewer[session], device[session]]
            fields += [video, channel[video], genre[video], place]
            ids = np.stack([it + (field << 40) for field, it in enumerate(fields, 1)], axis=1)
            is_watched = random.logistic(size=len(time)) < logit
            np.save(folder / f"{name}.ids.npy", ids.astype(np.uint64))
            np.save(folder / f"{name}.labels.npy", is_watched.astype(np.float32))

        session = np.repeat(np.arange(count), random.poisson(self.views * views))
        time = start[session] + length[session] * random.random(len(session))
        during = np.flatnonzero((time >= 0) & (time < STEPS))
        chosen = random.choice(during, STEPS * self.step_samples // workers * workers, replace=False)
        chosen = chosen[np.argsort(time[chosen])]
        for worker in range(workers):
            save(f"worker-{worker:05}", session[chosen[worker::workers]], time[chosen[worker::workers]])
        pace = views / length * (start + length > STEPS)
        save("heldout", random.choice(count, HELDOUT, p=pace / pace.sum()), np.full(HELDOUT, float(STEPS)))


def popular(random, values, exponent, count):
    weights = np.arange(1, values + 1) ** -float(exponent)
    return random.choice(values, count, p=weights / weights.sum())


KINDS = {
    "sessions": Sessions(),
    # This one had no part in choosing a constant.
    "long-sessions": Sessions(steps=200, views=50, mood=1.2, swing=1, taste=0.4),
    # The worst of 24 random settings: a mood may well turn into its opposite within 20 steps.
    "fickle-sessions": Sessions(steps=20, swing=1.5, taste=0),
    # So many are open at once that their rows cannot all be hot.
    "crowded-sessions": Sessions(step_samples=16_384),
}
