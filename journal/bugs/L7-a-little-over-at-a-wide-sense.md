# L7: a cap of 0.3 is exceeded by a little at a sense of 2

**Mended** by [a wider margin](../198-one-margin-for-every-cap.md). The rest of this page is from before that.

**Seen.** 30.5% in the first twelve minutes of 45 MB to `own/isles`, in one run of eight on that fleet and `own/sparse`. The other seven reached 28.0 to 30.0%. [69](../69-spells-and-guests.md#on-fresh-seeds) had seen 30.4%. Later, `own/sparse` was over on 7 seeds of 40, to 31.1%, and `own/isles` on none of 17. Under 0.28, twelve of those seeds, the worst among them, reached 28.3%.

**Cause.** A boat's clock follows the fastest nearby, and lags by a millisecond or two for each hop. `own/sparse` is a ring with a gap. Its two ends are 30 to 35 ms apart for many minutes, and up to 140 ms in the first rounds.
A radio at the gap senses the spells of both, and the spells leave about 30 ms of each second.

**Tried.**

- [E13's quicker leaps and pauses](E13-more-runs-over-the-cap.md). The radio cannot hear the far sender, so it asks for no pause. 2 seeds of 24 are still over, at up to 31.1%.
- `cap_spare_ms = 400`. Those two seeds then reach 27.7 and 28.6%. It is not the default, for [U3's reason](U3-a-whole-model-under-the-least-cap.md): older boats would keep no such schedule. Nor is any margin enough for every fleet, since the lag grows with the hops.

Clocks that also matched each other's rate might end it. That was not built.

**Test.** `verify/known-bugs/cases/transfer/L7-a_sense_of_two.toml`.
Its seed is one that shows it, and any change to the protocol may call for another. Seed 33 showed it last, at 30.5%, and so did seeds 2, 11 and 14 of the first 40.

An independent check of that move saw seed 22 hold, at 29.9%, and seed 32 fail. Nothing else in the case had changed.
