# The cap is still in many places

**The aim** was that the cap on airtime should hold at 1 Mbps and up, and be kept in one place. **Neither is reached.** `is_capped` is still asked in over twenty files.

**Why one place is hard.** The cap bounds how busy a *listener's* radio is, and that radio senses senders whose frames it cannot decode. No station can measure that from a socket. So a meter in the egress would keep each station to its part, and would not keep the cap.
Most of the branches are about keeping stations in the same rests: schedules that meet, probes, pulls and clocks that leap.

| Option | |
|---|---|
| Gather the branches in one module | Not done. It moves code, and removes no rule |
| Use the capped behaviour everywhere | Not built. A slow start for every turn and a wait after every restart would slow the main job |
| Rests in the link layer, on a clock that the whole fleet keeps at all times | Not built, but it is the design that would work. The transfer would run on a clock that stands still in the rests, and know nothing of the cap. Hellos would have to keep that clock to a few milliseconds |

**One cause was removed.** The kept story 27021900 reached 51.0% under a cap of 0.5, once other changes had given it new dice. Two neighbours both had a turn while every link lost 85% of its frames.
Listeners complain only of a run that they hear steadily, so none did, and the two pushed each other into the rests for seconds. A sender that hears another's symbol deep in a rest now pauses, within the ration that pauses already had.

The story now reaches 46.0%. On 120 other seeds one is still over, at 51.0%. Before any of these changes two were, at up to 57.2%. We did not trace that one.
