# U3: a whole model under the least cap is late, and just over the cap (open)

**Seen.** In the swarm's story 1000238, once [its 30 minutes](F2-eased-tests.md) held under a cap too. A model of 5 MB goes to 27 boats on real air with long fades, under a cap of 0.2. They settle after 97 to 127 minutes,
and symbols flow all that time. In one run of three a radio was 20.7% busy. Of the 143 smaller capped stories among the seeds 1000000 to 1000699, no other took half of its time, or over nine tenths of its cap.

**Cause.** The lateness is not traced. At the busiest moment three senders kept the same spells, and each ran a little into the rest. A frame may be 26 ms late before anyone complains, which is most of what the spells leave of that cap.

**Test.** `verify/known-bugs/cases/swarm/U3-1000238.toml`.

**Left to try.** A larger `cap_spare_ms`. Every station must change it at once, since a boat keeps no schedule with other spells.
