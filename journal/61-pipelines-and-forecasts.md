# Pipelines and forecasts

**The problem.** Someone who tried the product as a new user could not answer three questions. *When will it be done?* The dashboard said 3
minutes with 26 s left. *Why was this recalled?* The page turned to the good version, and its only button rolled that one back. *Did my
release work?* A script had to poll `status` and parse it.

## When will it be done?

The aim: once a fifth has arrived, the forecast is right to within a fifth of the whole time. The first thing that we measured was what
shore knows by then. With 1,000 boats all staged, on a channel, it had **one** report of progress in the first 400 s, and with 100 boats
none until the end. So the old figure was nearly always the formula for 1,000 boats, whatever the fleet.

| Option | |
|---|---|
| Go by what shore has sent, or its neighbours hold | No air, but it sees nothing beyond a strait, and belongs to one transfer strategy. Not built. |
| Go by the canaries | There are none before a stage or at 100%, and they first speak at a quarter. |
| One boat in each neighbourhood reports at 5, 10, 15, 25, 50, 75 and 100% | Chosen. The boat with the lowest draw among its neighbours speaks: 13 of 100 in the bay, 3 of 9 in a line. |

**A wrong guess:** that shore could date a report by its arrival. On a busy channel it waits for a control slot at each hop, and a boat six hops
out seemed to need 840 s for a delivery of 192 s. A report now carries the boat's own time for what it holds, in about three bytes.

The rate is taken between two readings of one boat, so that a late start is not mistaken for a slow link. The end is that of the boat at the
90th percentile. **Another wrong guess:** that the median of the boats' rates would do. The first readings are one chunk apart, and noisy.
Pooling all seconds over all gains is better. The table gives the least and greatest error, as a share of the whole time, looking every 2 s
from a fifth on. Each row is one run in `sim`. The last column was worked out from the same runs' reports, so it is fitted to them.

| Fleet | Radio | Delta | Took | Median rate | Pooled rate |
|---|---|---|---|---|---|
| 1,000, islands | channel | 45 MB | 837 s | −1 to +1% | −1 to +1% |
| 1,000, open water | channel | 45 MB | 824 s | −2 to +10% | −2 to +11% |
| 1,000, islands | links | 9 MB | 87 s | −4 to **+24%** | −4 to +15% |
| 100 | channel | 9 MB | 197 s | −2 to +8% | −2 to +7% |
| 100, 3% staged | channel | 9 MB | 197 s | −1 to **+31%** | −4 to +7% |
| 100, 35% loss | channel | 9 MB | 243 s | −2 to +14% | −3 to +4% |
| 100 | channel | 45 MB | 853 s | −2 to +4% | −3 to +1% |
| 100 | channel | 2 MB | 54 s | **−31** to +6% | **−33** to −2% |
| 100 | links | 9 MB | 85 s | −2 to +10% | −3 to +6% |
| 100, 35% loss | links | 9 MB | 112 s | −7 to +1% | −7 to +2% |
| 9 in a line | channel | 45 MB | 856 s | −1 to +14% | −1 to +15% |

**It misses for a delivery of under a minute on a channel.** When a fifth has arrived, only the boats near shore have been heard, and they are
the quick ones. It was 17 s too early.
With 100 real daemons on links, the dashboard foresaw 38 s at its one look, 11 s in, and the last boat held the release after 42.5 s.

**Pooling was wrong too.** After the transfer changed, `shore_says_when_it_will_be_done` failed at −24% on a channel with 3% staged, and other seeds
were worse. Shore's neighbours gain their first quarter about twice as fast as the rest, and their reports do not wait at any hop. So they had most of the
pooled gain, and in one run they were the only boats with two readings. The rate is now a mean in which each boat counts once. A boat with one reading
counts too, with a weight of three times the share that it holds, up to one. Both columns were worked out from the same runs' reports, so the weight is fitted to them.

| Run | Seeds | Pooled rate | Mean rate |
|---|---|---|---|
| 100, channel, 3% staged | 10 | **−48** to 0% | −16 to +8% |
| 100, links, 35% loss | 9 | −10 to +9% | −10 to +17% |
| 9 in a line, channel | 9 | −7 to +10% | −7 to +13% |
| 100, channel | 1 | −18 to −1% | −7 to −1% |
| 100, links | 1 | −7 to +4% | −7 to +8% |
| 1,000, open water, links | 1 | −4 to +12% | −4 to +17% |
| 100, channel, 2 MB | 1 | **−38** to −2% | **−26** to +3% |

The price is a later forecast on links. A fixed weight for one reading failed on fresh seeds: a fifth gave +20% on lossy links, and an eighth −22% on the channel.
So does this weight. On the seed of the tests, the three runs give −9 to −1%, −10 to +5% and −6 to +6%. But of five runs on fresh seeds, the channel
gave **−25%** with seed 12, and the line **−20%** with seed 13. The other three were within −12 to +16%. [The check below](#an-independent-check) found why.

In a plain delivery the reports cost nothing that one seed can show. Without and with them, the last boat held the release after 860 and 837 s among the islands,
195 and 197 s in the bay on a channel, and 88 and 85 s on links.

**Open:** in `passing-boat-bay-links`, the outpost was served about 8 s after the ferry came, in all of nine seeds without these reports. With them it
took 16.5 and 16.8 s in two seeds of four, and the test allows 15. We blamed the reports, wrongly: they only changed the random draws.
Seed 5 showed the cause, the one slow run (17.2 s) among seeds 0 to 16, where the rest took 7.2 to 9.3 s.
A starved boat takes offers of the whole model's blocks, and drops that stream when the first chunk of the delta comes.
`unicast/downloads.rs` then ignores the stream's symbols, where it should answer that it is done. The ferry keeps such an upload for 10 s,
and two blocks exceed its `MAX_SYMBOLS`, so it offers nothing to anyone meanwhile. This is not yet fixed.

Shore writes each delivery in the audit log, as a delay and a time in proportion to the size. `publish` scales the last three and takes
their median. We have not measured that forecast's error.

## Why was this recalled?

The scores could be kept by the page, by the web thread, or in the audit log. Only the last survives the night, a restart and a backup, so a
rollback's entry carries up to 64 samples of both groups. They are medians, which hide a minority, so the share that is unhealthy is drawn too.
If shore restarts during a trial, the samples begin again there.

The red button is gone from under a recall. It returns if the version that the fleet went back to raises an alert of its own.

## A pipeline

- `--wait` polls, and asks nothing new of shore. So either can be restarted without the other. The signed rollback decides "recalled", and not the
  end of the rollout, since a version can be rolled back after its rollout was complete.
- The label and note are in the manifest. A record of their own could be corrected later, but would need its own gossip and bounds.
- The name in the audit log is the caller's word. The socket's credentials would always name the station's own user.
- A backup copies the folder while shore runs, the log of records first, and then opens the copy. An export would have been smaller, but has no keys
  and no audit log.

## A bug that this brought out

A boat that is staged within seconds of its start hurries a report, which left before its first sample. Nothing followed it until the soak was over, so
shore showed no score for five minutes. It did so in 3 of 3 tries before this work. Such a report is now followed by one with the score.

## The map

A report carries the boat's position, in seven bytes. If most stations have one, the map is drawn from them, and the rest go among their neighbours.

## An independent check

Someone who had written none of this followed the README and the tutorial on a fresh clone, and asked the three questions in Chromium, on real daemons.
Both ran as written. The quick tests took 2 min 32 s on four cores of a busy machine. The page told why each boat was stuck (a failing `check`, `activate` or
`health`, a full disk, a read-only one, five restarts) and why a version was recalled. Notifications outlasted a dead webhook and a kill. The pipeline, the three wireless
recipes, the 12 alert rules and the 12 panels' queries passed. **Grafana itself was not to be had, so its dashboard has still never been loaded.**
[bugs.md](bugs.md#from-following-the-docs) has what was wrong. Besides, the page named only three stuck boats, and notifications lacked the label.

The forecast failed. It was tried in `sim` on the bay, the line and all ten kinds of fleet with 150 boats, on both radios, mostly with 9 MB. Two rules were wrong.

**The first reading replaced all that shore knew.** On a channel, reports from far boats take 20 to 60 s, so at a fifth shore has often heard only its
neighbours. And they are quick until the release is three hops out, since nobody else needs the air. No other use of those readings helped much: we tried
a delay for each unheard hop, and weights by hops and by gain, and the best of 576 mixes missed in 13 runs of 109, as before. Now the readings take over gradually:
from the fleet's last releases until a boat holds half, or else from the airtime for the fleet's depth until a boat holds ten chunks. With 45 MB that is over by a quarter.

**The forecast was for nine boats in ten.** On links, a few boats behind a slow relay take up to 70% longer. Once the rest were done, shore said that nothing was left,
with 190 s of 509 to go. It now waits for the last boat that reports, unless that is 2.5 times later than the median. Giving each boat its own rate was no better.

| Runs in `sim` | Rules | Outside 20% | Errors |
|---|---|---|---|
| 75 on fresh seeds | old | 17 | −50 to +22% |
| The same | first mended | 5, all on links | −28 to +20% |
| A second release on 20 of those fleets | first mended | 3 | −28 to +14% |
| 61 on other fresh seeds | both mended | 7: three on a channel, four on links | **−37** to +19% |
| 45 MB on a channel, 3 fleets that had missed with 9 MB | both mended | 0 | −12 to +4% |
| 45 MB on links, 6 such fleets | first mended; both | 5; 5 | −38 to +4%; **−26** to +11% |

The price is paid on harsh air with a short first release: with wide carrier sense and 9 MB, the reports of three runs give misses of up to −32%, where one had missed, by −23%.

With real daemons and the old rules, five runs on both radios were within −15 to +19%. Later the machine was so busy that frames came up to 5 s late, and deliveries took up to
twice as long, at an uneven pace. Fourteen runs with mended rules were then off by **−39 to +81%**, and hardly any was within 20%. The old program beside them missed too (+35%),
and the old rules did no better on the reports of two of the worst.

## The slowest boat

We recorded every boat's progress beside the reports that shore had, on all ten kinds of fleet with 150 boats, and tried rules on the records. Three were wrong.

**Every boat was given the mean rate.** On links, boats behind a busy relay gain at half the rate or less until the quick boats are done, and then at nearly
the full rate. The forecast now has those two phases. On a channel a slow boat stays slow, so a third of its own gap from the mean is kept.

**A few boats beyond a crowd had no voice,** since some boat in the crowd drew lower. A boat now draws only against neighbours that are no nearer to shore.
That is 37% more reports of progress on links, and 16% on a channel. Over ten fleets with 45 MB, the last boat took 0.4% longer on each radio: from −2 to +3% on links,
and from −4 to +9% on the channel. That is one seed for each fleet, so the 9% (waterways) may or may not be chance.

**Shore said that nothing was left once nine boats in ten held the release,** because the audit log's entry ended the forecast. The mend above had missed that.

| Tried on the records | |
|---|---|
| A boat that finds itself slow speaks up | It cannot see its neighbours' progress, so whole crowds speak: up to 600 more reports. Thinned, it was no better than the new draw. |
| Each boat's own rate to the end, on links | Up to +101%. |
| The quick rate at the first decile | +28% in a crowd, where only one quick boat reported. |

The constants are fitted. The rate of catching up was first 1.25, with which the test on lossy links failed at +21%. With 1.15 it gives +19%, so its seed is among those fitted to.
The airtime now counts for 15 chunks on a channel and 60 on links. The last two columns are from a seed that nothing was fitted to.

| Radio | Delta | Old rules: outside 20% | Errors | New rules: outside 20% | Errors |
|---|---|---|---|---|---|
| channel | 45 MB | 3 of 30 | −44 to +15% | 0 of 10 | −17 to +10% |
| channel | 9 MB | 8 of 30 | −43 to +25% | 2 of 10 | **−24** to +20% |
| links | 45 MB | 9 of 30 | −39 to +19% | 2 of 10 | **−34** to +12% |
| links | 9 MB | 5 of 30 | −32 to +22% | 2 of 10 | **−38** to +20% |

Nearly the same rules, on other fresh seeds with 45 MB, missed in 1 of 30 runs on a channel (a marina, −27%), and 2 of 10 on links, both by the third fault above.
Before that fault was mended we also tried wide carrier sense, physical propagation, swell, and links with 35% loss. Convoys were within −18 to +9%, and
harbours missed on all four, by −23 to −26%. With the last rules, 4 harbour runs were repeated, and 3 missed, by up to −26%.

With 40 real daemons in convoys and an earlier fit of these rules, `status` was off by −12 to −1% on links (20 MB, 196 s), and by −13 to +2% on a channel (9 MB, 222 s).
The machine was busy, and the rig failed both runs for late frames: one in a hundred by 15 to 20 ms, where it allows 10.

**Open: the aim is not met.** On links, a slow boat has hardly shown its rate when a fifth has arrived, and behind two slow relays it does not catch up as we assume.
With 9 MB the new rules are not shown to be better than the old. Neither 1,000 boats nor a fleet's second release has been measured with them.

[70](70-the-fleet-as-a-pipe.md) replaced these rules.
