# 400. The fleet is shore's witness

## The problem

With a disk image put back and boats in range, shore took a revoked admin token, sent a paused version to every boat, and used
a version number twice. It raised no alert. [Places](341-where-shores-disks-are.md) and [a bookmark](371-a-bookmark-outside-both-places.md)
could not help, because an image puts those back too. A station cannot learn from its own disk that the disk is old.

## The design

Shore signs a checkpoint of its log, the boats keep the newest in both places, and shore enters a restore when it hears one that
its log lacks. `recovery/checkpoints.rs` and `recovery/witnesses.rs` in `shore` have the rules, and `checkpoints` in `node`
the gossip. The first plan was changed in these ways. The reasons come from argument, and the first plan was not built.

| The plan | What was built | Why |
|---|---|---|
| Order checkpoints by the log's term and serial. | They have a number of their own, and name the last entry by its hash. | An image writes other entries under the same serials, and its alerts alone would soon outgrow the boats' checkpoint. |
| Sign after each entry. | Sign after each order, once it is synced. | A lost verdict or alert is drawn again. A checkpoint of an unsynced entry would turn a power cut into a restore. |
| Count rollbacks and revocations. | Name the last revocation. | A name needs no counter that must outlast snapshots. Nothing needed the count of rollbacks. |
| Every shore waits for three boats. | Only a lone shore does. | One of several may have no boat in range, and has etcd. |
| Each stage needs an echo. | It waits eight seconds for one. The operator's does not wait if no boat is in range. | Boats on 0.3.0 cannot answer, and one upgraded canary would otherwise stop the rollout of the program itself. After a start, their reports count likewise. |

A shore signs nothing until boats have answered, so an old copy cannot overwrite the evidence against it. A restore is no order
and brings no checkpoint. That alone did not keep two copies from restoring each other for ever:
[entry 510](510-are-the-changed-tests-as-strict.md#what-the-new-tests-found) tells of the hold that each gave again.

Three answers must come back even where shore hears one boat. Sending them as reports was rejected, because a relay on 0.3.0
refuses a batch with an envelope that it does not know. So the call carries the echoes gathered so far, and stops spreading
once it has enough. A tag in every hello was rejected too, since a crowd's hellos share a fixed part of the air.

The guess in `status/news.rs`, that old rollbacks come within two minutes of a restore, is gone. The order of the log decides.

## What it gains and costs

Of the swarm's first 60 stories with an image, 40 fail with checkpoints and roll calls switched off. With them, the first 400 pass.

The main job was simulated on a channel with 1,000 boats, on one build with and without them. The last boat held the
release after 819.7 s against 812.4 s with seed 1, and after 815.4 s against 832.3 s with seed 2. Control took 1.2% of the
air in all four runs. So any cost is smaller than the spread between seeds.

In availability, a lone shore that starts with too few boats in range needs `vouch` before it takes a release, a stage or a
token's order. A rollback by the API then waits for one boat.

## Wrong guesses

- `rollout pause` first waited for Trickle to bring a boat's word, which took six seconds with no boat in range. Tests that
  pause hundreds of times showed it. Shore now calls the roll, and the command does not wait if there is no neighbour.
- A restored shore waited for the three answers too, and so gave the wrong reason. Its own proof is the stronger.
- A boat kept its echo through a rotation, after which no station would take it.

## What is left

- A copy that stale boats have answered, and that then takes as many orders as it lost, outranks the boats that are away.
- Several shores that are put back with etcd, and an image with memory, take an old token until they hear a boat.
- A roll call is not signed. A captured boat can crowd it out, and reports then count after eight seconds.
- The birth times and inodes stay for one more release, for fleets whose boats keep no checkpoints yet.
