# V50: under a cap, made-up names delay a recall by minutes

**Open.** An independent check found it while attacking [E17](E17-a-sick-crowd-breaks-the-cap.md)'s fix, which is not its cause. No fix has been tried.

**Seen.** Four hops of four boats try a sick release on five canaries. One captured boat, two hops out, makes up five names a second and draws in no report.
These are the seconds from the first canary's switch to the recall. It always came.

| Radio | Seeds | Median | Worst | Before E17's fix |
|---|---|---|---|---|
| Links or a channel, 2 Mbps, no cap | 12 each | 41 | 43 | |
| Links, 2 Mbps, cap 0.2, the liar's noise alone | 32 | 41 | 42 | 40 and 42 |
| A channel, 2 Mbps, cap 0.2 | 12 | 134 | 203 | |
| Links, 2 Mbps, cap 0.5 | 12 | 165 | 197 | |
| Links, 2 Mbps, cap 0.2 | 32 | 306 | 414 | 313 and 403 |
| Links, 250 kbps, cap 0.2 | 32 | 509 | 1,296 | 654 and 1,336 |

**Likely cause.** One run at 2 Mbps on links was followed in shore's audit log. Three alarms came within 45 s. Shore then waited its whole four minutes for the other boats to answer its poll.
By reading, the question and the answers wait for an equal part of their shares, which the names stretch, and nothing hurries them as [D7](D7-an-alarm-held-back.md)'s fix does an alarm.

**Meanwhile,** `rollback` by hand, and revoke the boat.

**Test.** `nor_do_the_names_that_it_makes_up` is expected to fail.
