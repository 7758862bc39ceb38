# Changing keys and boats at sea

**The problem.** Records merge in any order because each stands on its own signature. Rotation breaks that: whether a
signature counts now depends on another record, and no clock can say which came first.

## What a retired key may still do

| Option | What goes wrong |
|---|---|
| Refuse all that it ever signed; sign everything again | Rollbacks that only an island knows are undone. |
| Refuse it from the moment that a boat hears of the rotation | Two boats that heard in different orders disagree for good. |
| Let it sign for releases of its own epoch, and no later | The plan at first. But a manifest names its own epoch, so a retired release key signs new "old" releases, and a retired rollout key stages them. A thief with both has lost nothing. |
| **The rotation lists the epoch's manifests and stages** (chosen) | It needs a fresh export. With a stale one it withdraws a good release, so `import` stops and says so. |

An unlisted record is dropped whether it came before the rotation or after, so the state is still a function of the set. A
property test checks that, with thieves who keep every retired key. A dropped manifest counts as rolled back, which gave
recovery from a forged release, and from one numbered 4 billion, for nothing.

Rollbacks cannot be listed, since a crew may have signed one that the root never saw. So a retired rollout key can still roll
back the releases of its time: the price of never undoing a rollback. It gets one record for each, so it cannot fill a disk.

Two holes turned up on the way. Shore took the newest version from *any* record, so a stolen rollout key could have blocked
all publishing with one rollback of version 4,294,967,295. And a rollback forbids a number as well as a hash, so a thief could
have forbidden future numbers in advance; those now lapse with the epoch.

**Not closed.** A root key can sign two successors. Any rule that picks by content lets a retired root win by grinding, and
committing to the next key in advance only moves the problem on by one key. So the first to arrive stays, as in TUF. (The key in force at a branch's end can [order it left](434-crossing-between-branches.md).) Also, a
rollback that names one of two releases with the same number stops forbidding the other if the rotation's export held neither
it nor the one that it names. And a boat that is killed between saving a rotation and reverting leaves the withdrawn
version's folder on disk, though it never runs it.

## The frame key

A boat that slept does not have the new key, and must be sent it in frames that it can open.

| Option | What goes wrong |
|---|---|
| Keep every old key, and answer a stale boat under its own | A boat must notice frames that it cannot open, which outsiders can provoke. A rollback waits for a handshake. |
| Send amendments in the clear | Anyone can make boats assemble records and check signatures. |
| **Gossip of records stays under the founding key** (chosen) | A revoked boat goes on reading records and can disturb their gossip. It gets no model. |

The frame's first byte already named its format, and now names the key, so a frame is no longer and takes one check. A wiped
boat, a boat enrolled later and an island all catch up in the same way. With no amendment, nothing more is sent than before.

A revocation for 1,000 boats is 34.1 kB. HPKE would make it 82 kB by its sizes, and a record's 300 kB would then hold
3,600 boats instead of 8,800. A key tree would be smaller still, but needs state that a wiped boat has lost.

## Catching up

Measured in `sim` on the 1,000-boat archipelago at 20% loss, seed 1. An island of 57 boats is cut off while revocations and
rotations alternate. The time is from healing until its last boat has them all.

| | `links` | `channel` |
|---|---|---|
| 2 + 2 amendments, listed in inventories like any record | 6 s | 8 s |
| 10 + 10, the same | 29 s | **none of the 57 in 300 s** |
| 10 + 10, fetched in order | 24 s | 176 s (seed 2: 135 s) |
| 10 + 10, and random gaps between a long record's pieces | not affected | 77 s (seed 2: 72 s) |

We had guessed that fetching an amendment too early, refusing it and fetching it again would waste only a little. On a channel
it jammed the island for as long as we watched, and the tests with a dozen boats could not show it, since their revocations
fit in one frame. The gaps have a price: one revocation crosses the connected fleet in 17 to 18 s instead of 11 s
(`links`: 16 s). A rollback that is signed under new keys waits for the chain, so after a long absence it is late by that much.

Records of an epoch that a boat has not reached are still fetched, refused and fetched again. On a fleet of 240, before the gaps,
ten releases among the amendments took an island's catching up from 17 s to 76 s on `channel`, and from 11 s to 13 s on `links`.
