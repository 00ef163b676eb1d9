"""Power cuts and operators' mishaps, under users who each keep books of what they were promised.

`mishaps.py` has what goes wrong, `users.py` who meets it, and `test_drills.py` how a seed is played.
The audit in `testing/audit` judges caches and jobs in depth, but its disks keep what was never synced.
"""
