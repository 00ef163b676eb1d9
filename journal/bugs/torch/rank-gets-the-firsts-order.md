# A rank got rank 0's order of a dictionary

**Found by** a model that tested saves.

**How it showed.** Two loaders resumed with the same order of files. An empty tensor from NumPy made `save` raise.

**Cause.** The comparison between ranks left out order, dtypes and the containers' types, and assumed a stride of 1.

**Fix.** It includes them, and sets the stride.

**Cost.** None.

**Test.** `unlike_values`, in `tests/pytorch/test_saves_of_several_ranks.py`.
