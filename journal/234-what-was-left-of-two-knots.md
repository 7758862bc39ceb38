# Tidying the channel's code, and what stayed

**The problem.** An earlier study counted ten ways to send a rollback, three ways to prove a sender, 56 settings of TDMA and 21 files that knew of the cap. We read all of that code again, to see what was left, under the rule that no frame may move.

| Question | What we found | What we did |
|---|---|---|
| Old ways to send a rollback | None. There are the burst, the hellos and the ordinary exchange of records. | Nothing |
| Old ways to prove a sender | None. Talk has one proof. Vouchers and a witness's testimony sign other things: symbols, and a challenge. | Nothing |
| Settings that nothing varies | Tests vary about ten. But the reference of 0.1.0 offers every key that it had, and a fixture sets them all. | The six that came later are now constants. The rest stay, since a documented key that is read and ignored is worse than one that nobody sets. |
| Switches that are off by default | Only `signed_talk`, which [has a real trade-off](199-where-a-captured-boat-costs-time.md). | It stays. |
| The cap | Of these parts, the radio, the egress, the census and the check of a config asked whether there is one. | The census no longer asks. The target of one file is still missed, for the reasons in [entry 197](197-the-cap-as-durations.md). |

The rest of the work was for the reader. TDMA, pull, the floor, the link layer and the exchange of records each have one table of their times.
The three largest types gave up jobs that were not theirs: probing, watching for interferers, fetching, listing and doubting. This made the code a little longer, and not shorter.

To show that behaviour is unchanged, we compared histories and traces of the transfer with those of 343d066b, on 69 scenarios. They include liars, caps, both radios and 59 drawn stories, and all were identical.
