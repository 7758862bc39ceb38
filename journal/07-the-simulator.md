# The simulator: windows, and what it costs

**The problem.** The main job is about 50 million frames on `links`, and fewer frames with many listeners each on `channel`.
Every one is really sealed, opened and handled by the shipped node. It has to run faster than real time in 16 GB, and
the same seed must give the same history.

**How time moves.**

| Option | |
|---|---|
| One queue of events, one thread | The simplest. About 6 µs a frame on `links`, so five minutes a run however many cores there are. |
| Optimistic threads that roll back | Needs a copy of each node and disk to go back to. Not tried. |
| Windows as long as the radio's latency (chosen) | Nothing sent in a window can arrive in it, so boats run side by side and then the radio runs alone. No rolling back, and the thread count cannot change the result. With one thread it is the first option. |

With no latency a window is a microsecond: still right, and slow on a large fleet. The radio is about a sixth of the work
on `links` and is not overlapped with the boats, so more than ten threads buy little for 1,000 boats.

**The radio.** On `channel`, other senders only ever postpone a station's turn, so each station has one entry in the heap,
moved when it comes up rather than at every frame that it senses. Against ns-3, in kbit/s:

| Senders | 1 | 2 | 5 | 10 | 30 |
|---|---|---|---|---|---|
| ns-3 | 1,758 | 1,744 | 1,607 | 1,365 | 692 |
| ours | 1,758 | 1,741 | 1,610 | 1,366 | 679 |

**Cost.** One run each, on 32 cores shared with other heavy work (load 40 to 140), so the wall times are poor guides.
The protocol changed a little between the two `links` runs.

| | Virtual s, to the last boat | Wall s | CPU s | Peak GB |
|---|---|---|---|---|
| `kestrel-links`, first version, 20 threads | 539 | 206 | 858 | 3.5 |
| now, 10 threads | 501 | 157 | 464 | 1.9 |
| `kestrel-channel`, first version, 20 threads | 1,812 | 135 | 525 | 2.2 |
| now, 10 threads | 1,812 | 94 | 231 | 2.1 |
| 10,000 drifting boats, 300 kB, `channel`, 4 threads | 52 | 57 | 80 | 0.6 |

We expected the cipher to dominate. It is about a fifth; the profile is flat, and mostly cache misses. In the first version
another quarter or so went on putting idle threads to sleep and waking them. What helped: half the threads, and none for a
quiet window; pointing each checked symbol at one shared copy and freeing the datagram at once; finding range from
positions instead of searching a neighbour list. On one thread those took the start of `kestrel-links` from 41 to 32 CPU seconds
and of `kestrel-channel` from 21 to 19. For a sweep, many runs with `--threads 1` waste the least.

**Does it see faults?** Five bugs were planted one at a time, and the small fleets' tests named each: a dropped folder sync
(`false_delivery`), keeping no fallback (`no_fallback`), ignoring a stage's list (promise 4), one misnumbered symbol in
5,000 (`sent_bad`), and a panic (`exited`).

2,000 random scripts of releases, stages, rollbacks, kills, pauses and cuts on 12 boats broke no promise. The first 600 had
found a bug in the checker itself, which blamed a restarted shore for running no model. In 35 the script had queued a release
behind a shore that was down or busy, a rollback handed in elsewhere got there first, and shore refused the release; the report
lists that under `unmet`. All the others settled.
