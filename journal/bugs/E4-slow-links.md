# E4: on links with a round trip over a second, nothing was delivered

**Seen.** One boat beside shore, 550 ms each way: not one symbol in an hour.

**Cause.** An offer lapsed after a second, and the round trip was learnt only from answers that came in time. The timeouts of downloads and uploads
were as fixed, and would have stopped it at about 750 ms.

**Fix.** Both ends time late answers too (`unicast/round_trip.rs`). Every timeout grows by what the round trip is over half a second, up to a round trip of ten seconds.
The round trip is the least of 32, so a neighbour that answers late on purpose gains nothing beside an honest one.

**Test.** `on_links_with_a_round_trip_of_seconds`. 1 MB takes 40 s at 550 ms each way, 90 s at 1.5 s, and 240 s at 4 s.

**Cost.** None with a round trip under half a second: `kestrel-links` takes 337 s. A boat whose only provider is slow on purpose waits longer before it gives a chunk up.

**An independent check** found that 1 MB arrives, in 123 to 355 s, with 2 s of jitter, over three hops or to 20 boats at 1.5 s, with half of the frames lost at 2 s, and beside a liar.
**Still open:** beyond the ten seconds it is as before. At 5.5 s each way nothing is delivered, though five copies are sent in half an hour. `on_links_with_a_round_trip_of_over_ten_seconds` is expected to fail.
A lone provider that is late on purpose was not tried.
