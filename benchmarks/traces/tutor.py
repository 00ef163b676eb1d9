"""`tutor`: a generated trace that has had no part in choosing any rule or constant.

A sample is a pupil's answer to an exercise, and most answers are right. Unlike the other data, samples come
in blocks: in a lesson a whole class works through one sheet, so a few dozen rows fill one worker's batch and
then rest. Classes go through the same syllabus at their own speeds. Pupils learn, so the same ids get other
labels as the year goes on. An exercise has a bag of skills, and each pupil has a row for each subject.
"""

import numpy as np

SAMPLES, HELDOUT = 4_000_000, 400_000
CLASSES, PUPILS, SHEET = 1024, 25, 10  # A class has so many pupils, and a sheet so many exercises.
UNITS, EXERCISES_A_UNIT, SUBJECTS, SKILLS, BAG = 120, 80, 6, 300, 4


def write(folder, workers, seed):
    random = np.random.default_rng(seed)
    speed, teaching = random.uniform(0.5, 1, CLASSES), random.normal(0, 0.4, CLASSES)
    talent = random.normal(0, 0.7, (CLASSES * PUPILS, 1)) + random.normal(
        0, 0.4, (CLASSES * PUPILS, SUBJECTS)
    )
    progress = random.gamma(2, 0.4, CLASSES * PUPILS)
    exercises = UNITS * EXERCISES_A_UNIT
    newest_skill = np.arange(exercises)[:, None] * SKILLS // exercises
    skills = np.maximum(newest_skill + 1 - random.geometric(0.05, (exercises, BAG)), 0)
    difficulty = random.normal(0, 0.8, exercises) + random.normal(0, 0.3, SKILLS)[skills].sum(1)
    sharpness = random.lognormal(0, 0.3, exercises)

    def save(name, classes, times):
        """Each of the `classes` has a lesson, at a time of the year from 0 to 1."""
        classes, times = classes[:, None, None], times[:, None, None]
        unit = (times * speed[classes] * (UNITS - 1)).astype(int)
        exercise = unit * EXERCISES_A_UNIT + random.integers(EXERCISES_A_UNIT, size=(len(unit), SHEET, 1))
        pupil, place, subject = (
            classes * PUPILS + np.arange(PUPILS),
            np.arange(SHEET)[:, None],
            unit % SUBJECTS,
        )
        ability = talent[pupil, subject] + teaching[classes] + progress[pupil] * times
        logit = sharpness[exercise] * (ability - difficulty[exercise]) + 0.6 - 0.04 * place
        fields = [pupil, classes, pupil * SUBJECTS + subject, exercise, unit, place]
        fields = [it + (field << 40) for field, it in enumerate(fields, 1)]
        ids = np.stack(np.broadcast_arrays(*fields, *np.moveaxis(skills[exercise], -1, 0)), axis=-1)
        is_right = random.logistic(size=logit.shape) < logit
        np.save(folder / f"{name}.ids.npy", ids.reshape(is_right.size, -1).astype(np.uint64))
        np.save(folder / f"{name}.labels.npy", is_right.ravel().astype(np.float32))

    lessons = SAMPLES // workers // (PUPILS * SHEET)
    for worker in range(workers):
        classes = random.integers(CLASSES // workers, size=lessons) * workers + worker
        save(f"worker-{worker:05}", classes, np.linspace(0, 1, lessons))
    lessons = HELDOUT // (PUPILS * SHEET)
    save("heldout", random.integers(CLASSES, size=lessons), random.uniform(0.95, 1, lessons))
