# B7: a late report from before a restart replaced a newer one

**How it showed.** A relay held a boat's report while the boat reverted and restarted. When it arrived, shore said that the boat ran the rolled-back
version, until its next routine report. The verdict reads the same row.

**Cause.** Serials order the reports of one boot. Any report of another boot was taken for the latest.

**Fix.** Another boot's report takes the row only if it names a later missing-report list, or the same one and its boot is new to shore. The rest only feed the search for clones.
If two unknown boots are first heard in the wrong order under one list, the poll that follows every new boot puts it right with the next list.
The first form of the fix missed reports from before a restart of shore, which an independent check found (N3). Those are ordered by the lists that they name, too.

[X2](X2-two-starts-in-the-wrong-order.md) has since replaced the guess under one list with a proof.

**Test.** `a_late_report_from_before_a_restart_does_not_replace_a_newer_one`, `nor_does_it_if_shore_has_restarted_since_both_were_written`.

**Cost.** None. Not taken: always keeping the boot that was first heard last, since an old boot that shore had never heard would then hold the row for good.

**An independent check** ran one and three canaries as two boots that reported by turns, one well and one not. Shore named each clone, and recalled nothing. No further order of late reports was tried.
