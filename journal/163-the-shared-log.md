# 163. The shared log

## The problem

Shore's state was already a function of an ordered log, behind a trait with `append` and `watch`. The plan was to write a second implementation of that trait on etcd. But a shore that is
cut off must still recall, alert and show its status, after a restart too. With the log only in etcd it would need a durable outbox, a cache of the state, and a way to lay one over the other.
Backups, volumes and the audit files would each need a second version.

## The design

Each shore keeps its local log, which is a set of notes that merges by union and already copes with late entries. etcd holds a list of batches, appended by compare-and-swap on a hash of the whole list.

- **Orders** go to etcd first, and take effect when they come back. They were therefore decided with every earlier order known.
- **Facts**, such as a rollback, a verdict or an alert, go to the local log first.
- Each side is given whatever it lacks of the other.

The last rule enters a cut-off shore's rollback later. It also grows one shore to three, fills a new or restored shore, and refills an etcd that was lost, with no code for any of those.
The one addition is that a new shore may not declare an empty log complete.

Batches carry the signed records with their entries. That makes the ledger as current as the log, which is what keeps a version number from being used twice and makes stages nest.

## Choices

| Question | Chosen | Against |
|---|---|---|
| Who signs an operator's `stage` | The shore that is given it. The compare-and-swap makes that safe, and it works before a dead leader's lease has run out. The leader signs a rollout's own stages. | Forwarding it to the leader adds a hop in which the outcome can become unknown. |
| Watch or poll | One transaction appends, reads and names the leader. A shore sends it every second, and at once when a peer's hello tells of a longer log. | A watch needs resuming and compaction, and its silence does not prove that there is a majority. |
| Refusal or exit 7 | An order waits for a read that began after it came. A cut-off shore then never sends it, and can refuse it truthfully. | Writing at once saves a round trip, but every order at a cut-off shore would end unknown. |
| Trimming etcd | None. A new shore gets the whole audit log. | A start reads the whole log, so a very old fleet will need this. |
| The client | Three calls of etcd's JSON API, through the HTTP client that webhooks use. | The crate `etcd-client` worked, and is in 7e18842e. It needs `protoc`, which only `.cargo/config.toml` could point it to, and `cargo install --git` does not read that file. |

## What went wrong

- Three shores that were given the same `stage` in the same second drafted identical bytes, and each took the one committed batch for its own. The lab reported lost orders. A batch now names its writer.
- A record arrives by the backhaul sooner than by etcd. The first design entered it as coming from elsewhere if no entry matched within five seconds. In the rig, a shore that was cut off in that moment
  wrote that an unknown station had signed the operator's stage. Reading the code showed that a new shore would do the same for every archived release. Such a record is now entered by
  compare-and-swap, and only if the shared log lacks the record itself. That removed the matching of entries.
- A shore that lost its peers in the middle of copying a release confirmed it with one copy, as if the others were down. It now does so only if it still reaches a majority, and otherwise exits with 8.
- Two of the rig's tests failed on a machine with ten times more work than cores. In one, etcd had not begun to serve 30 s after its start. In the other, an order just after a cut ended as unknown.
  The members' logs were gone, so the cause is not proven. The rig put etcd's calls through one at a time, and now does that side by side and starts etcd before the scenario.
  A shore now waits 30 s for an order that it has sent, and gives each member 7 s once all have missed 3 s.
- Three of the first tests were wrong. Two ended before any verdict could come. One allowed a rollout six minutes and exactly three stages, but one shore took 200 to 388 s on six seeds, and the verdict may ask for an extra draw.
  Three shores took 191 to 277 s on those seeds.

## Evidence

The simulator's tests strike a shore at seven moments of three kinds of order, with five faults. The rig's do so at four moments on real etcd.

A throwaway generator made 450 random stories with three or five shores, up to twelve overlapping faults, and latencies of 1 to 200 ms. Each ended by destroying a shore and rolling out a release.
Three stories lost an order, and in each of them two of the three shores had lost their disks. In two of those stories no copy was left. In the third, the surviving etcd member had the order and its shore had
not yet read it, so the manual's advice to start an empty etcd threw it away. The manual, the simulator and the rig now found the new cluster on a survivor.

The swarm draws such stories from seed 2,000,000,000 on, and lets only a minority lose their disks. Its first version failed one story in ten, because it could destroy the only shore in the boats' range,
or count boats that were out of everyone's.
