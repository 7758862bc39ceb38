# 38.10: senders that defer to each other fill the rests (fixed, but for spells of one symbol)

**Found by** an independent study of deliveries beside vessel control, in the simulator.

**Seen.** On physical air, where radios sense further than they decode, the worst of 1,000 boats lost 27 points more of its control messages, for a limit of 10.

**Cause.** Two such senders took turns, so their spells ran on through the rests. Listeners complained only of a backlog of 100 ms, and the sender put that down to another
sender only if it had grown as fast as on a silent channel.

**Fix.** Listeners time each symbol against its place in the spells, and tell the sender. It stops or halves its spells, and later elections keep the two apart. The worst boat
now loses 7.6 points. [Entry 910](../910-listeners-find-senders-in-the-rests.md) has the options, and what is left.

**Tests.** `messages_wait_little_where_radios_sense_further_than_they_hear`, whose fleets waited 145 and 387 ms before, and the unit tests of `tdma/spill.rs`.

**Cost.** A delivery on physical air takes 5 to 8% longer. There is one new message, `Spill`, which older boats ignore.
