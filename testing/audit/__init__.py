"""Holds embank to its promises from outside, through the public client and command line alone.

`workers` make calls and `record` them while `faults` strike a `cluster` of private `hosts`.
`history` lays the records side by side, and `safety` and `liveness` try to refute each promise from them.
"""
