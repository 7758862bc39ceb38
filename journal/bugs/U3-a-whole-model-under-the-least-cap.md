# U3: a whole model under the least cap is late, and just over the cap (open)

**Seen.** In the swarm's story 1000238, once [its 30 minutes](F2-eased-tests.md) held under a cap too. A model of 5 MB goes to 27 boats on real air with long fades, under a cap of 0.2. They settle after 97 to 127 minutes,
and symbols flow all that time. In one run of three a radio was 20.7% busy. Of the 143 smaller capped stories among the seeds 1000000 to 1000699, no other took half of its time, or over nine tenths of its cap.

**Why it is late.** There is no stall. With no cap the same story is over about 1,000 s after it begins, and the spells are 16% of the time. Under the cap the fleet also falls so far behind that its deltas are gone.

**Why it is over the cap.** Boats beside so slow a schedule starve, with no liar near, and [the floor](D5-one-liar-stops-a-release.md) feeds them. Each provider takes 3% of the air within the spells, and so pushes a sender's last frames into the rest.
At the busiest moment there were two providers and two senders. The spells leave 3.9%. Since [M2](M2-the-floor-in-a-queue.md) six runs have kept the cap, but one reached 19.9%. With [E13's pauses](E13-more-runs-over-the-cap.md) one run reached 18.8%, and settled after 98 minutes.

**Test.** `verify/known-bugs/cases/swarm/U3-1000238.toml`.

**Tried.** With `cap_spare_ms = 300` three runs reached 17.8% at most in their first 80 minutes. It is not the default, since a boat keeps no schedule with other spells. So while a capped fleet was being upgraded,
its older boats would pull beside the schedule, which is likely to break the cap by more. It also makes the spells an eighth shorter under 0.2.
