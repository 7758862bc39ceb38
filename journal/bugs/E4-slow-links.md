# E4: on links with a round trip over a second, nothing was delivered

**Seen.** One boat beside shore, 550 ms each way: not one symbol in an hour.

**Cause.** An offer lapsed after a second, and the round trip was learnt only from answers that came in time. The timeouts of downloads and uploads
were as fixed, and would have stopped it at about 750 ms.

**Fix.** Both ends time late answers too (`unicast/round_trip.rs`). Every timeout grows by what the round trip is over half a second, up to a round trip of ten seconds.
The round trip is the least of 32, so a neighbour that answers late on purpose gains nothing beside an honest one.

**Test.** `on_links_with_a_round_trip_of_seconds`. 1 MB takes 40 s at 550 ms each way, 90 s at 1.5 s, and 240 s at 4 s.

**Cost.** None with a round trip under half a second: `kestrel-links` takes 337 s. A boat whose only provider is slow on purpose waits longer before it gives a chunk up.

**An independent check** found that 1 MB arrives, in 123 to 355 s, with 2 s of jitter, over three hops or to 20 boats at 1.5 s, with half of the frames lost at 2 s, and beside a liar.
A lone provider that is late on purpose was not tried.

## Beyond ten seconds

**Seen.** At 5.5 s each way nothing was delivered.

**Cause.** An answer that took over ten seconds was not believed at all, so every offer had lapsed when its answer came.

**Fix.** Such an answer counts as one of ten seconds, so a liar holds a place no longer than before. And the provider serves it, though its offer has lapsed, if it has room.
The receiver keeps whatever comes, even of a download that it has given up. So no round trip is too long.

**Tests.** `on_links_with_a_round_trip_of_over_ten_seconds` and `on_links_with_a_round_trip_of_minutes`. 1 MB takes 540 s at 5.5 s each way, 630 s at 15 s and 850 s at 90 s.

**Cost.** Past about 20 s the receiver asks again for what is still on its way: the link carries 2.1 copies at 15 s each way, and 6 at 90 s.

**A second independent check** played 12 boats at 8 s each way with 6 s of jitter under a cap of 0.3, and 30 at 6 s beside a greedy boat. It held: 1 MB took 1,725 s within the cap, and 2 MB took 740 s.
