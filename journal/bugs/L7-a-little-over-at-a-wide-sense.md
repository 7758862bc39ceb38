# L7: a cap of 0.3 is exceeded by a little at a sense of 2 (open)

**Seen.** 30.5% in the first twelve minutes of 45 MB to `own/isles`, in one run of eight on that fleet and `own/sparse`. The other seven reached 28.0 to 30.0%. [69](../69-spells-and-guests.md#on-fresh-seeds) had seen 30.4%. Later, `own/sparse` was over on 7 seeds of 40, to 31.1%, and `own/isles` on none of 17. Under 0.28, twelve of those seeds, the worst among them, reached 28.3%.

**Cause.** Not traced again. There, two senders began each spell 35 ms apart, which is more than the spells leave of the cap. See [U3](U3-a-whole-model-under-the-least-cap.md).

**Test.** `verify/known-bugs/cases/transfer/L7-a_sense_of_two.toml`.
Its seed is one that shows it, and any change to the protocol may call for another. One of 16 does now, at 30.1%.
