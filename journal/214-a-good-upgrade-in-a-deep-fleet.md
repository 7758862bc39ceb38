# A good upgrade must not fail in a deep fleet

**The problem.** At the last stage, all relays restart within seconds of each other, and each forgets its way to shore and the reports that it held. A boat on trial has 15 s to make contact and 90 s to be answered.
Deep boats could use up their three trials on a good release, and so accuse it.

## On links

The harshest fleet that we could think of is 30 real daemons in single file, at 2 Mbps and 20% loss, all staged at once. It ran on the kernel's shaping, with an earlier form of `bench/upgrade.py` that is in the history. The machine was busy throughout.

| Design | Until the last has kept it, s | Failed trials | Longest good trial, s |
|---|---|---|---|
| First design: contact means a route, and a request is repeated after 15, 30 and 60 s | 187, 264 | 2, 2 | 77, not read |
| A: a boat on trial says hello as soon as its hops change | 126, 194, 217 | 2, 0, 2 | 47, not read |
| B: holding shore's list is contact too | 225, 185, 242 | 0, 0, 0 | 82, 65, 66 |
| A and B | 257, 166, 187 | 1, 0, 0 | 62, 81, 67 |
| A, B and C: a boat on trial repeats every 15 s | 137, 264, 106 | 0, 1, 0 | 37, 77, 51 |

The failures that we read in the first two rows were for lack of contact: a route grows back by one hop for each hello, and hellos are 4 s apart. A list crosses the same hops at once, and two boats on a wrong port have none, since no restart keeps it. So B removes that cause.
The later two were for lack of an answer. In every run, every boat kept the release in the end. A's gain is within the noise of the total here, but it cut the median trial from 24 to 44 s to 18 to 28 s.

## On a channel

199 boats, 32 hops deep, on the rig: two of every three boats of `scenarios/coast-30.csv`. One run each, and no trial failed in any.

| Design | Until the last has kept it, s | Longest trial, s |
|---|--:|--:|
| A | 85 | 37 |
| B | 98 | 66 |
| A, B and C, at a load average of 400 | 91 | 50 |

## 900 boats

They were not run as real daemons. A list has room for about 180 answers, every 10 s, and each boat needs two. Shore answers boats on trial first, so the room that is left decides how many more may switch.
A test in `answers.rs` has 5,000 boats ask at once, and finds each boat on trial in the very next list. By that arithmetic, about 60 boats switch in each 10 s, and 900 take 150 s.

## The bytes

The two stripped development builds are 24 MB and 21 MB, and 16.1 MB as a first release. A delta of the x86-64 program is 6.2 MB after many changes, and 3.7 MB after one line, since every address after it moves.
`zstd -9 --long --patch-from` makes 5.2 MB and 4.2 MB. A delta that understands machine code would do much better, but 16 MB reaches 1,000 simulated boats in 317 s, which is less than the soaks. So none was written.
