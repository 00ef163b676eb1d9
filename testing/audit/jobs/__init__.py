"""The audit of declared jobs, which train beside the workers that declare nothing.

`kinds` lists the jobs, `trainers` record their calls, and a `crew` starts them and starts them anew after
`episodes` have broken them. `counting`, `exactness` and `waiting` hold the rules.
"""
