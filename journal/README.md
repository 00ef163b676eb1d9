# The journal

Why things are as they are. Figures and commands are of the commits that they name; today's are in
[performance](../docs/reference/performance.md) and [tuning](../docs/guide/tuning.md). Read
[the architecture](../docs/internals/architecture.md) first.

- [Design decisions](design/README.md), each with the options that were tried.
- [Bugs](bugs/README.md), by area and cause.
- [Status](status.md): the latest figure for each mark.
