# Alerts, and lies about reports

An independent check on real daemons found that shore kept quiet about things that the operator must know, and that one neighbour could
hold up reports for half an hour. Both came from believing what was never signed: a name, a symbol, a version's number.

## A second shore

Each shore outbid the other's musters, reports went to the nearer one, and neither counted a report that named the other's boot.

| To detect it | Why not, or why |
|---|---|
| A frame under shore's name | Any captured boat can send one. |
| A muster of another boot | Every restart hears one, and a recorded series can be fed to a restarted shore for as long as it lasts. |
| **A muster that names this boot as heard** (chosen) | The boot is drawn at the start, so the signer ran at the same time. It costs 10 bytes or so in each muster. |

| To go on | Why not, or why |
|---|---|
| Only alert | The recall is late, in the hour when nobody is awake. |
| Each counts reports that name either boot | Each still hears only its side, and the musters disagree on who should shout. |
| The newer shore yields | Needs clocks, and two that start together each think that they are older. |
| **The one that was told to stage the newer version leads; then the higher boot** (chosen) | Both work out the same answer from signed words, and the operator's rollout goes on where it was begun. |

The one that stands by must not fall silent, or the leader's alert would end. Musters under its own boot would make every boat report
twice, so it repeats the leader's.

Twelve real boats in four columns, a shore at each end, 20% loss, a sick release to half of them. From `rollout` to the rollback, one run each:

| | Before | After |
|---|---|---|
| `links` | 162 s, no alert | 23 s |
| `channel` | 180 s, no alert | 23 s |

Both shores alerted within 5 s of starting.

## A clone

Two boots taking turns in a boat's reports is no proof: a relay can hold back the reports from before a restart, and hand them in one by one. But
a report names a muster, which dates it. Two boots ran at once if each has written a report under a muster that was signed after shore
first heard the other. That needs a second report from each. We first left that to routine reports, and on real daemons there was no alert after 200 s.
So shore polls a boat that shows a new boot, eight boats at a time and for a minute at most. A restart now costs a report and two musters more.

On `links`, the twin starved because a name's address never moved while it was heard from, a rule against replays. Sending each frame to both
addresses would double the air without the pacing knowing, and the twin that has finished would cancel the other's uploads. So two *listed*
neighbours with one name get turns of 20 s. The price is that a replayer who can use the address of an absent, listed neighbour gets half of one link's time.
With a 30 kB delta, the twin had nothing after 240 s before, and ran the version after 16 s.

## A twin version

A rollout names a version by its number, and so do reports. `stage` refused twins, but `rollout` had its own, shorter list of checks, and then took
the other release's stage for its own. Now both use one check, and a rollout ends if a twin turns up later. Naming the release by its hash in the
rollout would not have been enough, since reports could still not tell the two apart.

## The audit log and the recall's alert

Entries were written where shore signed, so anything signed by a command, or elsewhere, had none. Now they are also written where a record enters the
ledger. A record that is handed in is confirmed after its entry. A power cut between the two leaves a command unconfirmed, and a rollback's entry is then
written at the next start; that of another kind of record is not.

The verdict "sick" lasted for less than a second, since a version that is rolled back is no longer on trial. So an alert is now a state, worked out
from the ledger and the audit log, and outlasts a restart. Our first rule ended it when a newer version was *published*, and so would have missed the
recall of version 2 with version 3 waiting. It ends when one is staged.

## A neighbour that cannot save chunks

It asks for ever, so symbols were always in the air, and routine reports waited for the release to pass: 30 minutes, and for ever if the symbols paused
now and then for a moment too short to send in. Four real boats on `channel`, one with a read-only disk: after 270 s shore had heard from none.

A limit from the delta's size would still be 30 minutes for 45 MB. A limit from the start of the symbols can be renewed by a pause. So routine reports wait
only within 60 s of this boat's own last gain, a manifest or a verified chunk. Frames stay small and rationed while symbols are heard.
In the same run, shore now had every boat's state, that of the one with the bad disk included. The main job in `sim`, one seed: the last
boat had the delta after 844 s before and 821 s after, and the median after 787 s and 789 s.

## Each unsigned field

The figures are from `lies_about_reports_are_bounded.rs`, in which a lie lasts 300 s.

| Field | What a liar could do | Bound |
|---|---|---|
| A frame's name | Under a cap, 1,000 names set a rest between musters and shouts that outlasted the names | Each rest is cut short as the crowd shrinks |
| A symbol | Hold routine reports, and keep false neighbours from being forgotten | Only during the boat's own download |
| The beat's next pause | Put off a batch, a receipt or a shout | 30 s |
| Bearing: hops | Draw reports in; make a boat forget shore | Forgotten after 90 s. Shore's name with other hops than 0 is ignored |
| Bearing: muster | Keep a muster owed, which always went before shouts | They take turns |
| Batch: to, hops | Have letters taken that are not for this boat | They count against the air like any others |
| Batch: number | Use up a boat's next 64 numbers, so that its batches were dropped as repeats long after | Remembered for 60 s |
| Batch: how many letters, and batches in a frame | Make a boat at 100 kbps queue 544 s of receipts | Receipts get 10% of the air. Batches of impossible letters get none |
| Letter: report | Make it queue 695 s of junk | Each haste gets 10% of the air; 2,048 are kept |
| Letter: haste | Fill the bag with alarms that go before true ones for many minutes | Haste lasts 60 s at a hop |
| Taken: count | Have a batch sent again at once, for ever: 615 s | 0 is no receipt, and the shares hold |
| Taken: from, number | Swallow a batch | The muster shows it |
| Muster, shout | Nothing: every byte is signed | |

**What failed.** Giving stale letters last place was not enough, twice. A batch that found no room on the air held the one place in flight, with urgent
letters behind it. And a letter that was put back in the bag became young again, so junk never went stale. Now such a batch gives way, and letters keep their age.

**Not bounded here.** False names also stretch the period of hellos, and so how soon a boat's count of its neighbours is put right.

## After an independent check

`pause` at the shore that stood by succeeded, and its status said "paused" while the other shore signed 100%. Both were copies of one disk, so both had the rollout.

| Option | Why not, or why |
|---|---|
| Send orders between shores | A second protocol, for a state that the operator is told to end at once |
| A paused shore outranks the other | `resume` and a new plan would each need a rank too |
| Refuse the order | Needed. But if the leader is paused and then stopped, the other takes over with its own copy, and goes on |
| **Refuse the order, and end the rollout at the shore that stands by** (chosen) | After it takes over it judges and recalls, but signs no stage until `rollout` is given again |
