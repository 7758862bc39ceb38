# A newer download delays a recall

**Found by** an audit of the promises. The manual listed it as a limit.

**How it shows.** In `sim`, with 60 boats on a channel of 500 kbit/s, version 2 falls to 0.50 while 45 MB of version 3
are moving. These are the longest times that a boat ran sick, in seconds, from one seed each:

| Version 2 falls | No version 3 | Published | Staged to 10% | Staged to 100% |
|---|--:|--:|--:|--:|
| On its canaries | 38 | 105 | 98 | 110 |
| On every boat, in the soak | 63 | 101 | 103 | 101 |
| In its holdback | 51 | 160 | over 690 | 581 |

**Cause.** The first guess was that a newer stage makes boats or shore neglect the older release. A trace of the worst
run showed otherwise. Shore asked for the right boats from the first alarm on, and version 3 asked for none. But only
about one report in four seconds arrived beside the download. Most reports were over three minutes old, so too few of
one group were fresh together, and one held-back boat's was over 20 minutes old.

There was a second cause. A boat that the newer version had staged did not call itself unhealthy for a fall on the older
one, so its report waited for the download, and shore never began to ask.

**Fix.** A boat is unhealthy if it has fallen on any version that shore can recall. And when shore's signed list names three
boats as unhealthy and polls some, a download on a channel pauses for three seconds, as it does for a rollback. A station
saves up 20 such pauses, and earns one in five minutes.

**What failed.** These are eight runs of the last row, on four seeds, with version 3 staged to 10% and to 100%.

| Variant | Runs with no recall in 690 s | The others, in seconds |
|---|--:|--:|
| As it was | 5 | 134 to 217 |
| Each list that polls refills the reports' share of the air | 6 | 124 and 171 |
| That, and the pause | 2 | 83 to 443 |
| Only the boat's word that it is unhealthy | 3 | 105 to 647 |
| That word and the pause (kept, and then given its bound) | 0 | 106 to 157 |
| Those and the refill | 0 | 83 to 159 |

**Tests.** `nor_does_one_that_is_staged_for_every_boat`, in `sim`, fails without the fix.
`a_newer_download_holds_up_no_recall` plays the stage of 10%, and its two seeds pass without the fix too.

**Cost.** A storm, or three captured boats, can take a minute from a download, and 1% after that. This follows from the
bound, and no race was run. Boats on 0.2.0 neither pause nor tell of such a fall sooner.
