# D2: a liar, or a stream of records, kept a rollback from a boat

**How it showed.** On links, feigned agreement under made-up names held a rollback back for 213 and 260 s in 2 runs of 100. With a thief who also signed a manifest every 5 s, a boat beside shore had
not heard it after ten minutes.

**Cause.** With Trickle silenced, only reminders carry a rollback that is no longer news. Made-up names stretched the wait for one to three minutes, or much longer under a cap, and each new record began it afresh.

**Fix.** `sync/short_reminders.rs` is a floor that no share and no message holds back: one small frame every 24 s, while a neighbour may lack a rollback. New records put off a full reminder only once a minute.
Some hellos carry the newest rollback, since a thief with a signing key can make two digests alike, and then no difference is ever heard. A reminder's parts share a frame where they fit, which pays for most of this.

**Tests.** In `a_liar_keeps_no_record_from_a_boat`: `feigned_agreement_keeps_no_rollback_…`, `nor_does_a_thief_…` and `a_boat_that_hears_of_no_difference_…`. Under a cap of 0.2, with every lie at once, 41 runs of 60 took over
the nine minutes. Now the worst of 60 takes 256 s.

**Cost.** No format changed. A difference that lasts takes 8.6% of the air of a crowd of 900, where it took 7.9%. In a fleet that has a rollback, every third hello is 81 bytes longer.
A liar that names many rolled-back versions makes short reminders longer, up to a full frame.

**Not chosen.** Holding a reminder back on overhearing one: a liar that the boat cannot hear would send it. A floor under the full reminder: 900 boats would fill the air with it.

**An independent check** gave both boats 40 or 1,000 rollbacks, and had a liar name them without end beside its other lies, so that the one that mattered had to wait its turn. It held: in 24 runs the worst took 60 s,
or 101 s under a cap of 0.2. The longer reminders are [a bug of their own](S1-full-short-reminders.md).
