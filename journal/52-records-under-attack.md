# Records under attack

An independent check made a boat run versions 2, 1, 2, kept a revocation from the fleet for 12 minutes with two empty pieces, and left `rotate`,
`rollback`, `export` and `import` failing for good after a theft of the rollout key. All of it was shown on real daemons or in `sim`.

## A rollback that lapsed

A record with bytes after its fields was obeyed, so that formats could grow. But a rotation upheld only the one spelling, so that a retired key could not fill
disks. Now every signed statement must come out the same when it is read and written again. The price is that a signed format grows only by new kinds.

That was half of it. A rollback named a manifest *and* a number, forbade either, and outlived a rotation only if the rotation listed that very pair. So a
rollback of a twin that the root had never seen, or one with a made-up manifest, lapsed too, and needed no odd byte.

| Option | Why not |
|---|---|
| Uphold any old rollback whose number is listed | A retired key could sign one for every made-up manifest, without end |
| List rollbacks in the rotation | The root has not seen an island's, nor one signed after the export |
| **Name only the number and the epoch** | Chosen. There is one rollback for each, and it stands exactly as long as it forbids something that stands |

## Pieces

Pieces could be checked only once all were there, and one false piece cost them all.

| Option | Why not |
|---|---|
| Keep pieces apart by sender | A liar uses any name |
| Have each sender sign its pieces | Two more checks and about 170 bytes a piece, and pieces from two honest senders could not be joined |
| A hash chain through the pieces | They could be checked only in order, on a radio that loses one in five |
| **A proof in BLAKE3's own tree, and the record's signature, in each piece** | Chosen. Names do not change. A piece carries 1,024 bytes and not 1,400, so a long record takes 37% more frames |

In `sim`, one run each, the main job took 339 s on links where it took 336 s, and 825 s on a channel where it took 844 s. With the lab's new `spoil` tactic in the
harbour of 1,000 boats, no boat had heard of the revocation when the old code's run ended, or got the release after it. Now the last boat heard in 22 s.

## Every other field

True pieces were not enough. We set a liar beside two boats, with 13 kinds of lie in 156 cases. On the old code the record had not crossed after 300 s in 39
of them: the liar feigned agreement, repeated wants so that the boat never made its own, filled its places with made-up tags, or made up a crowd. In six more
it made a boat spend half the air on replies. [wire.md](../docs/internals/wire.md#what-a-lie-in-gossip-can-do) has the bound for each field. Now the median is 2 s and
the worst 124 s, replies take a quarter of the air, and two minutes after the last lie a record crosses within 4 s. Under a cap of 0.2 the worst is 545 s.

The slowest cases are feigned agreement under made-up names, where only reminders get through. What we got wrong on the way:

- The ration for replies let one frame in two go free, and gave a liar a third of the air.
- Under a cap, made-up names stretched hellos to five minutes, and a difference was taken to have passed after 90 s. No reminder ever went.
- We then held hellos to 30 s at the slowest. The worst case under a cap fell to 147 s, but an honest crowd of 225 on slow links no longer finished its release
  in 20 minutes. So the limit is three minutes, and reminders wait for that.
- Our first two tests of `spoil`, in crowds of 60 and 300, passed on the old code. It takes a long record and few neighbours.

One kept scenario, `delta-as-large-as-its-model`, now gives 1.811 copies on its busiest link with its own seed, over its limit of 1.8. Over 300 seeds the old code is over that limit
56 times and the new code 57, with means of 1.751 and 1.745. So the dice have moved and the transfer has not; the limit is left as it was.

## Recovery

A rotation listed every stage, and the control socket refused a reply over 64 MB. Now a rotation keeps a bounded number of the widest stages, releases can be
withdrawn by range or for never having been staged, and replies have no such limit. `rollback` and `import` do not fetch stages at all, and a station drops from its log
what a rotation did not keep.

**Not done:** a bound on what a station keeps *before* the rotation. To agree, stations would have to drop records by a fixed order, and a thief could use that order to push
out a rollback that a boat has seen. A thief who goes unnoticed can still fill memory and disks at the radio's speed. Tags are also only 64 bits, and a rollback's can be
worked out in advance: a thief of the rollout key with about 2^64 hashes could take its place with a stage, until the key is rotated.

## The local user

1,100 idle connections used up the daemon's descriptors. Refusing connections beyond a limit would have let the same user shut the operator out of the dashboard, so a new one
closes the oldest. The lock moved from the data folder, which the detector must be able to open, to a file that it cannot. Nothing stops another user from taking the radio's port
while the daemon is down, short of a port below 1024.
