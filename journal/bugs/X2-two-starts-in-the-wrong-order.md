# X2: for some seconds, a late report still replaces a newer one

**How it shows.** Shore has just restarted, and relays deliver reports from two starts of one boat, the newer first. Shore then shows the older, as just heard.
It arose by itself in two of the recorders' runs. In one, shore said for 7 s that a boat ran version 1, which it had left a minute before.

**Cause.** It is what is left of [B7](B7-late-report.md). Two starts are put in order only by the missing-report lists that they name. If the newer names no later list,
the start that shore hears second is taken for the later. The records do not hold the lists that were named, so this is read from the source, and the test shows it.

**Still open.** The boat's next dated report puts it right, and shore polls for one. A boat that has left range stays wrong until it returns. No fix has been tried.

**Test.** `a_late_report_does_not_replace_a_newer_one_even_until_the_poll` is expected to fail.
