# A test of held room imported before its server had seen the disk free

**Who found it.** A run of CI, in `test_and_though_another_tables_new_rows_in_the_log_outgrow_the_reserve`.

**How it showed.** In its second turn, the test waited in vain for the server to hold room for its new rows. So did 3 of 190 more runs.

**The cause.** In two that were examined, the rows had been saved to extents, and needed no room. The test frees the disk and imports at once, but a server
looks at its disk only every 50 ms, and gives up its log for a load while it seems short.

**The fix.** The test waits until the status shows the free disk. Its checks are unchanged.
