# What crosses a slow backhaul, and in what order

**The problem.** An independent check of the mesh put a gateway behind a 128 kbps link that fades for 12 s in each minute. It lost 7 of 12 rollbacks, threw away 99% of
what it was sent, and on a channel never finished one chunk. The backhaul had been built for 20 Mbps between shores. The simulator could not show any of this: its link
never faded, and it fixed each message's arrival when it was sent, so an urgent message never delayed a piece that was already queued.

## Records

There were two queues, and every record went in the first, in order of tag. There are three: rollbacks with the root's records and the lists that carry holds, then
everything else that is small, then pieces. A gateway is sent only what it would keep, the newest version first.

- Sorting rollbacks to the front of one queue was not enough. One that is ordered five seconds after the connection opens still waits behind the backlog: 60 s in the test, against under 5.
- The first draft cut shore's inventory to what a gateway keeps. The gateway would then have sent its old fallbacks' manifests up the link at every connection. An inventory lists everything.
- The first draft also replaced the set of what the peer knows at each comparison. That forgot the tags which the peer had and this station lacked, so a gateway with two shores would have sent each one's backlog to the other.

Both were found by reading, before any run.

## Chunks

A download belonged to a connection, and died with it or with a timeout. It belongs to the station, and lasts as long as the node wants the chunk. A peer times out only
if it sends neither a piece nor a record, and is not asked again while pieces still come, so its queue cannot grow. `WantFrom` names an offset.

A message that cancels the queue was the other way. It would have thrown away bytes that are still wanted, and 0.2.0 would not have obeyed it.

Pieces for a gateway are 4 kB, as are the TLS records that a listening shore sends. By arithmetic, 16 kB pass for silence under 16 kbps. No link that slow was tried on real daemons.

## Beside 0.2.0

New kinds of message go at the end, and 0.2.0 passes over them. A station uses `WantFrom` only with a peer that has sent `Search`, which each sends once on connecting.
An old gateway gets its rollbacks first from a new shore. A new gateway keeps late pieces from an old shore. Resuming within a chunk, and whole models, need both ends.

**What is left.** A record is not resumed, so one manifest must fit in one connection: the largest takes 16 s at 128 kbps. A restart of the daemon loses the chunks that were partly here, as on the radio.
