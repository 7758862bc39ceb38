# 810. A postscript beside the checkpoint

## The problem

A [checkpoint](400-the-fleet-is-shores-witness.md) shows that shore has lost some order, but not which. A restore answered with two
cautions, a pause and suspended tokens, and each later feature was left out: a gate, the rule of two people, an order about the air.
Independent checks lost each of those on real daemons, with no word from shore.

## The options

These were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| More fields in the checkpoint | A boat on 0.4.0 could not read it, and so could not answer the roll call. |
| Require two people after every restore | A fleet that never had the rule would be unable to release, in the middle of a recovery. |
| Sign the whole plan into each stage | A stage's bytes cannot change either, and a plan can change with no new stage. |
| Give the boats a copy of shore's state | A plan can take 256 kB. And a thief of the rollout key could then give shore any order that outlasts the rotation. |
| **A small statement beside the checkpoint, which can only make shore more cautious** | |

## The design

A postscript has the rule, a hash of four bytes for each plan under way, and the last twelve revocations. It rides in the frames of
its checkpoint, so it needs no timers of its own, and it comes with the first answer to the roll call. It takes about 90 bytes, and
about 470 with both lists full and a warrant.

- A relay on 0.4.0 drops it, so a postscript may be older than the checkpoint. An old one may still switch the rule on, but only that
  of the newest checkpoint can show that the rule was off.
- The rule has three values. A shore that cannot know says so, or its own next postscript would settle the doubt for the next restore.
- Shore signs no new checkpoint until it has entered all that the boats' postscript tells, since the new one replaces the evidence.
- What shore enters from the boats' word brings no checkpoint. Two copies of shore would otherwise restore each other for ever.

## Wrong guesses

- Dropping the comparison of terms seemed enough for a rehearsed spare. But a spare that was never vouched for is still catching up,
  and excused every checkpoint for that reason.
- Beginning again after every order that preceded the boats' word would punish a script that confirms the tokens a second after
  the start. So the orders of this run stand until the first answer, unless shore has been out of range.
- We meant to enter every order about the air that shore hears. That would have had shore sign a thief's pause again.

## The swarm

The seeds from 650,000,000 give orders of every kind, and then put back a backup, an image or a rehearsed spare, with a rotation
before, meanwhile or afterwards. `checker/orders.rs` has the table of what must hold.

With the fixes switched off, these of the first 60 seeds failed. Each count includes two that failed with all of them on, and showed that a waiver which shore
had signed again never left its entry.

| Switched off | Seeds that failed | What was lost |
|---|--:|---|
| The paused and gated rollout | 18 | Gates and pauses |
| The rule of two people | 13 | The rule |
| Excusing only a checkpoint that was heard | 6 | Pauses and revocations |
| The restore after a rotation at sea | 5 | Gates, pauses, revocations and an order about the air |
| Learning the order about the air | 5 | That order |
| All of them | 32 | |
