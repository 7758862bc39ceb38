# E21: many canaries break the cap on the slowest channel (open in part)

**Seen.** While [E16](E16-a-model-stalls-on-idle-air.md) was traced. Four hops of 16 boats are on a channel of 100 kbps, with 20% loss and a cap of 0.2. Of those, 61 are canaries, and three search for a model.
A radio was 32 to 36% busy, on six seeds of six.

**Cause.** Talk waited for the whole of a schedule's election, rests and all. There that takes half a minute. Every report that came due meanwhile was booked for the same slot, and some 40 full frames went within 0.2 s.

**Fix.** Only the steps of an election are reserved, and any rest that one runs into. The rests between them are open. With no cap nothing changes. Those six seeds now reach 19 to 24%.

**Test.** `under_a_cap_talk_does_not_wait_for_a_whole_election`.

**Cost.** None was measured. No format changed.

**Still open.** Of 30 seeds, 18 are over the cap, at up to 23.6%, in the first ten minutes. In the three that were traced, five to seven boats sent symbols at once, as in a pull, and took 11 to 17% of the air.
Reports took 4 to 6%, and route adverts 2 to 3%. Each keeps to its own share, but a radio hears three hops.
`even_as_sixty_canaries_report_beside_a_pull_on_the_slowest_channel` is expected to fail.

**Tried.** Reports of 800 bytes at most for as long as a schedule runs. The worst seeds did not change, so it was not kept. A smaller share for pulls was not tried.

**On a faster channel,** the swarm's story 96200249 is over too: 139 boats at 1 Mbps under 0.5, with a sense of 2. It reached 50.7% before these fixes, and 53.9% after. On twelve other seeds, five were over before, at up to 55.8%, and three are now, at up to 53.3%. There a schedule's spells had flooded reports,
beacons and route adverts beside them.

**An independent check** played a transfer, 29 canaries and a rollback among 32 boats, on four capped channels of 250 kbps to 2 Mbps and eight seeds each. No cap was broken. Delivery was within 4% of what it had been, and the rollback took 0.4 s at most.
