# E18: a boat that returned to a crowd on links broke the cap

**Seen.** In the swarm's story 95001112: 326 boats in one crowd, on links of 2 Mbps under a cap of 0.2. One radio reached 23.1%. All that it takes is a boat that has missed three rollbacks, and starts.

**Cause,** found by listing the frames. It was not the crowd's answers, as we had guessed. The boat itself pushed the rollbacks that it had just learnt to all 325 neighbours, eleven times in three seconds.
It had counted 7 to 70 of them by then, and so took each broadcast for cheap.

**Fix.** For 3 s after a boat's count of neighbours has grown, a broadcast that goes at once is reckoned to take 2 s at least (`link/paced.rs`). So the repeats go to one neighbour at a time.
The first frame of each rollback still goes to all at once.

**Test.** `found/95001112` is the story cut down. It reached 25.6%, and now 12.8%. Three other seeds reach 11 to 15%. At 1 Mbps it is 19.1%, for 46.3%.

**Cost.** Under a cap on links, a boat that has just met a neighbour sends most of a rollback's repeats only to those that it knows. A liar that keeps making up names can keep it so, and then has one urgent broadcast in 8 s go at once, beside those first frames.

**What is left** is [E8's](E8-the-cap-is-broken.md): the first frames alone can be too much. After eight missed rollbacks that radio reaches 25.7%, for 37.4%.

**An independent check** kept the count growing beside a line of five boats under a cap of 0.2. With a new name every few seconds, 3 rollbacks of 300 took over 10 s, for 9 before. With five a second at 250 kbps, 78 of 200 did, for 84,
and the worst took 244 s, for 254 ([D2](D2-a-rollback-put-off.md)). The story breaks the cap with the fix taken out.
