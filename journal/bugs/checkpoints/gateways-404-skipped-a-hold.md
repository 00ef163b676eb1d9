# A gateway's 404 let a dropped table's checkpoint be pruned

**Found by** a model that tested the fixes of prunes.

**How it showed.** After one HTML 404 for a manifest, `--keep 2` removed the only checkpoint of a dropped table.

**Cause.** Any 404 meant a missing file, and a checkpoint passed over a manifest that it had just listed. Likewise any 200 with an ETag meant a file's text, or a finished write.

**Fix.** A 404 counts only with S3's own error, a write only with an empty answer, and a read only if it is no page. Others are repeated. A listed manifest that stays missing fails the checkpoint. An answer to HEAD has no body, so only its headers can give a gateway away.

**Cost.** An endpoint that is no S3 server fails only after the retries.

**Test.** `tests/checkpoints/test_untrusted_stores.py`: `test_a_gateways_page_says_nothing_of_a_file`.
