# TorchRec's delta tracker left the moved tables out

**Found by** a model that tested TorchRec.

**How it showed.** The tracker's deltas had no ids of the tables on the cluster, with no error, so a model that was served from them went stale.

**Cause.** It finds its tables in TorchRec's own list of each collection, which lacks the moved ones.

**Fix.** Making a tracker raises unless its `fqns_to_skip` names them.

**Cost.** A script with a tracker must add those names.

**Test.** `test_a_delta_tracker_does_not_leave_them_out_unasked`, in `tests/pytorch/with_torchrec/test_nothing_in_silence.py`.
