"""The twin test: `embank.torch` and plain PyTorch go through one random sequence, and must agree to rounding.

`plan` draws a model and its data from a seed, `plain` and `remote` build that model twice, and `session`
holds the things that can happen to both. `test_hosts` trains the same models on many hosts.
`journal/design/twin-test.md` says why it exists and what it has caught.
"""
