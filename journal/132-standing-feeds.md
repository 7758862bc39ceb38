# Standing feeds on links

**The problem.** 45 MB to 1,000 boats on links took 343 s, against a floor of 239. An earlier study put 47 s of that down to idle receivers, and blamed the offer that each chunk needed.
On fast radios that offer was the whole limit: one link carried 45 MB in 73 s at 20 Mbps, and in 59 s at 100.

Figures marked † come from [a harness](132-harness.rs) that runs the crate `transfer` on a copy of the lab's model of links, with counts in place of bytes and a fixed delay for the manifest. Each is one seed,
used for tuning. Seeds differ by 2%, and by 10% on the *neck*, a fleet of 27 in which a crowd feeds another through one lone link. Unless a size is given, they are for 20 MB at 2 Mbps, whose floor is 106 s.
For the old protocol the harness gave 339 s on the bay with 45 MB, where `sim` gave 345. The commit "Try standing feeds on links" has every option below as a setting.

## The design

A feed is a standing flow from one provider to one receiver. Every receipt carries the feed's whole state: the chunks on order, what each lacks, and the last symbol seen. The provider offers more while
the orders still cover a round trip, so the link never waits. Two other designs were thought through, and not built:

- *The provider picks chunks unasked.* That needs no offers, but two providers then pick the same chunk whenever a chunk takes less than a round trip, as it does above 20 Mbps.
- *Trees, one for each stripe of the chunks.* A fleet's uploads only just equal its downloads, so the trees would need a perfect matching, and one overloaded relay would slow its whole subtree.

## The wrong guess

We expected standing feeds to close most of the gap at 2 Mbps. **By themselves they gained nothing there.**

| 45 MB, with chunks of 46 symbols† | One link | Nine hops | Bay | Outposts, 200 | Anchorage, 200 | One link, 20 Mbps | 100 Mbps |
|---|--:|--:|--:|--:|--:|--:|--:|
| An offer for each chunk | 250 | 366 | 339 | 444 | 446 | 73 | 59 |
| Standing feeds, first form | 247 | 359 | 352 | 429 | 507 | 31 | 18 |

Two experiments showed where the time goes. With control frames carried for free, 30 boats in one harbour took 122 s† for 131, and nine hops 134 for 170: [receipts starve](135-a-common-rest.md) on busy radios.
But even with free control frames, a latency of 1 ms and chunks of 12 symbols, the bay took 135 s†, or 1.27 floors. Every boat must send as much as it receives, on average, and boats at the fleet's edge
seldom hold anything that a neighbour lacks. They sent for 75 to 88 s where 106 were due, and the boats near shore made that up.

What standing feeds do allow is smaller chunks, since a chunk no longer costs a round trip.

A random search over 29 settings at once, stopped after 240 trials, moved little but the chunk's size, which it drove down to 10 symbols.

| Option† | Seconds | Kept |
|---|---|---|
| Symbols in a chunk, on the archipelago with 45 MB | 46: 323; 16: 310 | 26, because the manifest grows, and with 46 it already takes 14 s to reach every boat in `sim` |
| The same, on the bay | 46: 172; 26: 161 | |
| Feeds each way, on the bay | one 243; two 177; three 157; four 154 | |
| The same, on the archipelago with 45 MB, with two smaller changes | four 310; five 307 | five |
| More feeds in than out, on the bay | three and six 168; three and three 155 | equal |
| Sending ahead for expected losses | no gain, and 1% more air | no |
| A receipt for every 8 symbols, on the cove | 152, for 145 with a quarter of the window | every 5 |
