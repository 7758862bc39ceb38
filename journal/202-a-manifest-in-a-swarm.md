# A manifest spreads in a swarm on links

**The problem.** No chunk can move before its manifest, which for 45 MB on links is 38 pieces. In `sim` it took 14 s to reach the last boat of the archipelago, and over 21 s on the isles, which are 240 boats and 12 hops.
One copy takes 0.3 s of air. There were two causes. A boat passed nothing on until it had every piece. And a provider shared its queue among all who asked, so dozens of boats each had a part, and none could help.

**The design.** A slice of a record already proves itself, so a boat may pass it on at once. A boat that gains the first slice of a track's newest manifest joins a *swarm*. It sends that slice to five neighbours,
and then asks a random neighbour for a handful every 15 ms. The answers go round the pieces in turn. Nobody keeps any state about a neighbour, and a lost frame is repaired by the next want. No message is new.

| Seconds from shore having the manifest until the last boat has it, one seed each | Line of 9 | Cove, 30 | Isles | Isles at 100 Mbps |
|---|--:|--:|--:|--:|
| Before | 10.2 | 9.5 | over 21 | 6.7 |
| A swarm that boats join on hearing a neighbour's want | 3.8 | 4.9 | over 5.1 | 4.6 |
| And three unasked copies of the first slice | 1.5 | 1.5 | 3.0 | 1.8 |
| Six copies | 1.6 | 1.6 | 2.5 | 1.5 |
| Three copies, and handfuls of two pieces instead of three | 1.6 | 1.6 | 2.4 | 1.8 |
| Three copies, without asking again whoever last gave a piece | 1.7 | 1.7 | 2.5 | 1.3 |
| Five copies and handfuls of two, but wants invite nobody | 1.6 | | 4.8 | 1.9 |

We kept five copies, handfuls of two and both ways of joining, and dropped the memory of who last gave a piece. Of what is left, one second passes before shore has got every piece out once.

**Why only the newest manifest.** The first sketch let any proven piece start a swarm. A record that is signed but no longer wanted would then spread, be refused, be forgotten and spread again, so one liar could have kept the
whole fleet busy. The first slice names the track and the version, and must bear the present release key's signature. Wants and answers still come out of their usual shares of the air.

**Not built.** A manifest that holds only the root of a hash tree would be one frame. But each chunk would then carry 350 bytes of proof, which is 1% of the job, or as much as the swarm takes. It would also be a new signed kind.
