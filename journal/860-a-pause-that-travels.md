# 860: a pause that travels

**The problem.** `rollout pause` was an entry in shore's log, and no boat heard of it. At the last stage of 900 boats, over
400 could switch after the operator had been told that the rollout was paused ([bug 31.1](bugs/31.1-a-pause-stops-no-boat.md)).

## What carries it

| Option | Why not, or why |
|---|---|
| Put the staged boats on hold | A hold has an end, replaces the operator's own hold, and also stops a newer version. |
| A new task in shore's lists | A boat on 0.4.0 cannot read such a list, gets no answer from shore, and so cannot upgrade. |
| A stage with no boats and a mark | It would pass old relays and ride in exports for nothing, but it is one more disguised field, and an old shore would log it as a retry. |
| One statement that lists every pause | A restored shore that signed a new list would end the pauses that it had not heard of. |
| **One statement for each release** | Chosen. Stations keep the highest number for each, so two shores' knowledge merges. |

**Boats are named by their stages.** The first plan was a bitmap of boats. That outgrows a frame at about 11,000 boats, and
needs a special form for boats that are enrolled later. Each stage includes the earlier ones, and its time survives a
rotation. So "all but those staged by this time" says the same in five bytes.

**The number is in the log.** Deriving it when shore signs looked simpler, but then an old log and the fleet cannot tell whose
order is the later. A number that only a thief could have signed is not learnt, since the log outlasts the rotation.

**Shore learns a pause from the boats, and never a resume.** A shore that has lost orders has paused its rollouts anyway.

**A voided pause lingers for a minute.** As first designed, a planned rotation freed every staged boat for the second before shore's
new signature came, and a boat whose turn is over needs no more. A thief's pause now lasts a minute past the rotation.
([971](971-a-voided-pause-waits-for-shores-word.md) has since replaced that minute, and has a restored shore learn a resume.)

**A paused release is no target.** A hold stops every move. A pause takes one release out of the boat's targets, so the boat
still takes an older version that is staged for it. Boats on a track that began with no model count as having one, or
a track's first rollout could not be paused.

**To the verdict, a paused boat is a control.** We first showed it as waiting for a safe moment, which takes it out of the
comparison. At a stage of 100% that leaves nothing to compare with.

## What a check of the fix found

An independent check on real daemons found seven faults in the first version: [40.40](bugs/40.40-gaps-in-the-pause.md) and
[40.41](bugs/40.41-a-rotation-and-a-pause-that-shore-lacks.md). Three came from one wrong guess each, all made to save air or signatures:

- that no boat is bound for a version once a newer one is staged for all. It is, as soon as the newer one is paused or fails.
  Every pause of a live release is now told. A pause that is left behind therefore costs its share of the air until the
  release is rolled back or forgotten.
- that a receipt stays true. It now names the boat's boot and the epoch of the keys.
- that only the shore in charge need sign. That one may run 0.4.0.

## Exports

Exports were to carry the pause. They cannot: `import` on 0.4.0 verifies the whole file first, and refuses it for one entry
that it does not know. A boat's commands are as old as its package, so every island would have lost its way of hearing rollbacks
by export for as long as any pause or resume mattered. No byte of a bundle is ignored by those readers. So `export` writes a second
file, which `import` looks for. **What is left:** someone who carries only the first file carries no pause, `GET /v1/export`
has no second file, and `import --stopped` ignores it, since such a boat switches only once it has met a station.

## Speed and cost

A new pause uses the rollback's burst. 1,000 simulated boats on the archipelago's channel, two minutes into a delivery of 20 MB,
in seconds until so many had heard the order:

| Seed | Rollback: half, 90%, last | Pause: half, 90%, last |
|---|---|---|
| 11 | 0.6, 0.7, 0.7 | 0.5, 0.7, 0.7 |
| 12 | 0.3, 0.4, 1.8 | 0.2, 0.4, 0.4 |
| 13 | 1.6, 1.7, 1.8 | 1.6, 1.7, 1.7 |

So a pause costs the air what a rollback does: eight volleys on a channel, and its quiet period. While it stands, each
neighbourhood tells about 110 bytes twice in 16 s, and each boat once in five minutes. Each stopped boat sends a receipt of about
105 bytes at once, after 30 s, and then at doubling gaps up to 15 minutes. Those two figures are arithmetic. A fleet with no
pause sends nothing.

Receipts first travelled as routine news, which waits for a delivery to pass, and on real daemons none had come when `pause` answered. The
first is now urgent.
