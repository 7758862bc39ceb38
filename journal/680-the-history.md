# The history: which model did this boat run at 14:05 last Tuesday?

Shore kept only each boat's latest report. A boat that ran a sick model for 205 seconds while it was cut off left no trace there.
The answer must be right for a boat that was away for days, restarted meanwhile, has no good clock, and may have had its disk replaced.

## What names an entry

| Option | Why not, or why |
|---|---|
| A counter on the boat's disk | A restored folder uses its numbers again, and shore takes new entries for repeats. |
| The report's boot and serial | The boot has 16 bits, so a boat that restarts daily repeats one within a year. |
| **A random run of 64 bits, and a number within it** | Nothing on a disk is needed for it to be unique. A missing number is a gap, with no further record. |

Each run names the one that it follows. After a restore two runs follow the same one, and after a wipe one follows none.

## What the boat notes

`Event::Activated` comes only after a mark is synced, and no event says that a load has begun. A history of those events would
call the old version certain during a load that hung. So the journal notes each command as it is handed to the driver, and follows
what the activator counts as confirmed. The activator itself is unchanged.

An entry alone cannot show that nothing happened after it. So every piece and every save also says "this run had so many entries at this
uptime", and the boat sends an empty piece now and then. Reports cannot stand in for that: one that says version 3 does not rule out a load
and a revert since the last. Between two runs the answer is unknown, because the detector outlives the daemon and the power may have been off.

## Time

| Option | Why not, or why |
|---|---|
| The boat's wall clock, if it fits the bounds | A computer with no battery resumes from its last saved time. That always fits, and is wrong. It is only quoted. |
| The clock in shore's lists, noted by the boat | That clock is pushed forward by stages and other shores, so it is no wall clock. |
| **The kernel's uptime, bounded at shore** | A piece was written before it came, and after the list that it names. All else follows from differences of uptime, with a drift of one in 1,000, and from the order of runs. |

Through one relay on real daemons, a range is 8 to 11 s wide. Five of those are allowed for clocks that are read in whole seconds. Pieces with entries
travel as news and not as heartbeats, which linger for 40 s at each hop and would add that to the range.

A first design let the latest "until" of a run replace the one before. A test of an overflow showed that shore then forgot how long the
version before the gap had surely run. The entry before a gap now keeps that.

## Receipts

Stations on 0.3.0 skip a new kind of message, and cannot verify a list with a new field. But they pass on the list's `answered` pairs
unread. So a receipt is such a pair, with 15 bits of the piece's hash. Real daemons got theirs through a relay on 0.3.0.

Shore keeps a piece only if it has the entry before it. One receipt therefore covers everything earlier, a false one is undone by the next
piece, and an empty piece shows a restored shore what it lacks. The boat needs no timer for sending again. A shore that never answers, such as
one on 0.3.0, gets each entry once in each run.

Several shores each file every piece, and tell each other. That alone would lose old history as shores are replaced one by one, so they also
compare one boat's fingerprint every two seconds. Cursors would be quicker, but each would have to be right after any restore.

## The pace

| A fleet's pieces are spread over | Batches when 300 boats behind one relay fall sick (mean of seeds 1 to 5; the test allows 4,500) |
|---|--:|
| 0.3 s for each boat | 4,629 |
| 1 s for each boat | 4,829, with one run of 7,576 |
| **The same, after a wait of half that time** | 4,489, with one run of 6,009 |

We had reckoned only with shore's intake, of which three pieces a second are an eighth. But in a crowd each piece is a frame of its own, which collides and is
repeated. Sending a piece with the boat's next report was weighed, and not built: all would then pass shore's intake in the same 50 s as the news of a revert.

The second row surprised us, and says more of the test than of the pace. The air that reports took in each minute was the same with and without journals.
But one run lasted 180 s and the others about 100, and the test counts batches until the end. With the wait, no piece leaves in that test's first
150 s, so its figure is still within 1% of its limit for other reasons. The three rows are also from three states of the rest of the protocol.

## The database

A row is one run, as a blob with a sum. The benchmark is a year of 900 boats that restart daily on three tracks: 329,000 runs, 2 million entries and 7.6 million reports.

| | Every boat at one time | One version | File |
|---|--:|--:|--:|
| Work out each boat's whole year | 5 s | 6 s | 411 MB |
| Pick the runs by a table of outlines | 0.58 s | 0.94 s | 471 MB |
| And read them in one transaction (taken back) | 0.59 s | 0.92 s | 471 MB |

We had guessed 0.4 s for the first row. Storing finished spans was not tried, since a late entry can narrow the times of many earlier ones.
A question about named boats still reads all of their runs, in some 10 ms each.

SQLite is bundled. `cargo deny` accepts it, and a small program with the same features links for ARM64 with Debian's cross compiler.

## The check

Every simulated run ends by asking each copy of the history about the moments around each event, and every five seconds in between
(`sim/hindsight.rs`). At first that checked no time in most runs, and so passed for nothing: by default a simulated shore's clock begins again at each start.
A test that demanded a count of loads showed it. The check now uses that clock until shore restarts, and the seeds from 300,000,000 give shore a right one.

Seeds 300,000,000 to 300,000,029 pass, and no run has yet shown a wrong answer. No bug has been planted to show that this check can fail.
An independent check on real daemons found that `--version` left out a boat that had run the version on 0.3.0, though shore had its report.

The simulator keeps the chronicles in memory. SQLite, and the mending of one place from the other, are tested only on real files.
