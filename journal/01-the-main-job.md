# The main job, and its number

**The problem.** "Fast updates" can be measured many ways, and most of them flatter. We needed one job and one number
that cannot improve while Kestrel's day gets worse.

**Chosen.** One newly signed 45 MB release, from shore to 1,000 boats, starting cold. The number is the seconds from
`publish` until the *last* boat holds the whole delta, verified and synced. The promise is 900. The second number is the
seconds from signing a rollback until the last boat has reverted. Safety comes before both.

| Other candidates | Why not |
|---|---|
| The median boat | In the first prototypes 40 to 100 s lay between the median and the last. A design that starves the far islands improves the median. |
| Throughput of one link | uftp already fills a lossy link (3 MB in 16.2 to 16.6 s). The time goes in who waits for whom, which one link never shows. |
| Time until every boat *runs* it | Adds a constant for building and loading that belongs to the disk and the detector. We report it too. |
| A warm fleet | Hides finding neighbours, spreading the manifest and filling the pipeline, which every real release pays. |

**A wrong guess in the promise itself.** "No more than two copies a link, on average" reads as a bound on waste. An
independent review showed that with 50 neighbours a boat, twentyfold waste passes it. So the scenarios bound the busiest
link as well, and on `links` the copies that each boat sends.

**How it is measured.** By the lab, never by the boats: the radio counts the bytes, a delivery is confirmed against what
is synced on the boat's disk, and what runs is reported by a stand-in detector that hashes the model it was given.
