# An earlier development build refused the map after a power cut

**How it showed.** An independent tester restarted a whole cluster in the middle of a rolling upgrade from an earlier build with protocol 5. The old servers refused the map, and so did the old coordinator on the way back. Both said to upgrade, and no row was wrong.

**The cause.** The map notes every start of a shard from its disks, so that old disks can be noticed late. Nobody asks for that, which the [rule for upgrades](../../../docs/internals/formats.md) forbids between releases. The changelog tied the field to a noticed loss.

**The fix.** No release has protocol 5 without the field, so the code is as it was, and there is no test. The changelog says when the field is written, and to stop all nodes for that upgrade.
