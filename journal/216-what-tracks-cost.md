# Three open questions about tracks

**Two reverts of 600 MB models at once.** This is `scenarios/two-tracks.toml` on the 30 boats of `cove.csv`, with both models at 600 MB, and one seed. The simulated detector reads its model at the disk's rate.

| Disk | First revert | Second revert |
|---|--:|--:|
| 100 MB/s | 12.0 s | 18.0 s |
| 55 MB/s | 21.8 s | 32.7 s, after `stop` at 20 s |

We first took the third reading for a verification that had been repeated. A trace showed only two, in one lane, and then the detector's own load. The second revert therefore takes three readings of 600 MB, and 26 s allows that at 70 MB/s.
A lane for each track would gain in this simulation, where lanes do not share the disk, and nothing on a real one. So this is stated as a limit.

**One track's speed and memory.** 45 MB went from shore to one boat on loopback, three times for each program, on a busy machine. The older program is 67f477dd, and the one with tracks is 6c45c0b3. Much else changed between them, so the difference is an upper bound on what tracks cost.

| | 67f477dd | 6c45c0b3 |
|---|---|---|
| The boat's own memory when idle | 1.0 MB | 1.5 to 1.6 MB |
| The same at its peak | 12.3 to 12.4 MB | 12.6 to 13.7 MB |
| The same with the program's pages | 21 to 22 MB | 29 to 30 MB |
| Its processor time | 0.83 to 0.95 s | 0.78 to 0.90 s |
| From `publish` until it runs | 13 to 22 s | 4 to 6 s |

The last row is no measure of tracks: the newer sender finds the link's true rate.

**Swarm seed 1000000089 still fails.** It settles after 3,328 s at 6c45c0b3, where 2,700 are allowed, and after 3,890 s on a later build. No promise is broken. [The cause](171-tracks-in-the-lab.md) is the transfer's pace under a cap and an attack, and was not mended.
