# A lease for any depth, and chunks that follow it

**The problem.** On a shared channel, 45 MB took 946 and 1,067 s over two coasts of 30 hops, and 1,258 s over one of 60. A trace showed 44 to 97 schedules where there should be one.
A schedule named the moment at which it ended, 80 s after its last renewal, and renewals took longer than that to reach the far end. The far boats left, began their own schedules, and were swallowed again every 25 s.
Chunks were also sized for nine hops, so filling a pipeline of 60 took 60 rounds of 6.4 s.

## The lease

| Option | |
|---|---|
| A longer lease for all | An earlier study gained 200 s at 60 hops with 400 s. But the lease is also how long a false schedule outlives its liar |
| The coordinator sizes it by the depth | Not built. A boat could no longer check the lease alone |
| Each boat adds a round for each of its own hops | Not built. With several shores, a boat that is one hop from shore can be thirty from the coordinator |
| **Each boat counts the lease from when the renewal reaches it** | Chosen. This is the soft state of routing protocols, and depth drops out |

`expires` now serves only to order the renewals. Boats leave at different moments, so one that has left could be brought back by one that has not, for ever. A boat therefore remembers the renewal that it has used up.

## The chunks

A fleet of H hops takes about 3n + H rounds for n chunks. Each round has a fixed cost, so the best chunk shrinks with the root of H: 761 symbols at 9 hops, 416 at 30 and 294 at 60.
`publish` takes H from the boats' reports, less the deepest 2%, so that one liar cannot set it. The simulator asks its shore in the same way. H is never taken as less than nine, since a fleet that seems shallow may only have yet to report.

The floor also took 40 s without a chunk for starvation, at any distance. That caused 950 needless pleas on the archipelago, and 18,700 at 60 hops. The first wait now grows with a boat's hops.

| Tuning fleets, one run each | Before | Lease and chunks | Schedules begun |
|---|--:|--:|--:|
| 300 boats, 30 hops | 946; 1,067 | 813; 914 | 44 and 46, then 1 |
| 480 boats, 60 hops | 1,258 | 936 | 97, then 1 |
| The archipelago | 831 | 832 | 1 |

We did not run the two changes apart. In the earlier study, at 60 hops, a longer lease alone gave 1,105 s for 1,313, and chunks of 300 symbols alone gave 989.

## On fresh seeds

Seeds 7101 to 7103 each drew their own coast. These runs are from before the retuning of the election.

| | Before | After | Target |
|---|--:|--:|--:|
| 30 hops | 852; 971; 929 | 766; 760; 769 | 880 |
| 60 hops | 1,379; 1,358; 1,342 | 977; 959; 939 | 980 |
| 9 hops | 656; 680; 663 | 656; 661; 659 | |
| The archipelago | 813; 813; 821 | 823; 825; 811 | |

The archipelago's mean rose by 4 s, which is less than one run differs from the next. The tuning fleet that took 914 s takes 800 with the retuned election.

**What is left.** A change of parameters is announced ten rounds ahead at most, so far boats hear of it late, and 544 had to realign at 60 hops. `publish --records` cannot see the depth, and assumes nine hops.
