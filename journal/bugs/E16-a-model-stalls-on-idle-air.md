# E16: a whole model stalls under a cap, on idle air

**Open.** The stall is traced. Its cause is not proved, and no fix has been tried.

**Seen.** In the swarm's story 95001113: 14 boats on a channel of 1 Mbps, with 40% loss and a cap of 0.4. No boat lies. It settled after 3,179 s of the 1,800 allowed.
It was late on seven of eight other seeds, on `fa4ac07` and on `175651d` alike. On one seed of each it had not settled when the run ended, after 79 minutes. No wrong model ran.

**Traced,** on seed 4. Most of the story is [E7](E7-late-fleets.md): the air is in use until 1,650 s. From then on only boat7 lacks what it is to run. That is the model of version 5, five blocks, and shore is three hops away.

- No chunk moves for 252 s, and later for 414, 288, 277 and 318 s. In the longest of those, no station sends a symbol for over 200 s. That is not E7, in which chunks move all the time.
- A block takes 40 to 90 s a hop, when it is sent.
- Nine other boats fetch some of the model, one after another. One route needs two.
- After 3,000 s, boat7 has one block of the five.

The story's own seed has one such pause, of 397 s. Two of the other seeds have pauses of over 200 s.

**Likely cause.** A block needs longer to come three hops than a boat waits for its next hop. So honest next hops break their promise, and are avoided for 15 minutes.
The routes then wander or go in a circle, and each new proxy begins again at the first block. That would be E7's routes in a circle, beyond what their fix allows for. The trace has no route adverts, so this is inferred from who fetched what.

It needs more than this fleet and radio. A plain story, in which one boat is staged for a whole model, settled in time on twelve seeds of twelve.

**A fix might be** to excuse a next hop for as long as the count of blocks that it holds grows, and to keep to a proxy that has begun. Both are a liar's word too, so they need a bound. First add routes and broken promises to the trace.

**Meanwhile,** `import` the release aboard.

**Test.** `E16-95001113` in `verify/known-bugs` is the story on seed 4.
