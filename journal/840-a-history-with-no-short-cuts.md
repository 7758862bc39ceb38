# A history with no short cuts

Six independent checks found about twenty false answers in the history of [680](680-the-history.md). Nearly half came from two short
cuts: a question about the fleet read only some of a boat's runs, and every reader read only one place. Most of the rest took the lack
of an entry for proof that nothing had happened.

## Reading everything

We first thought of keeping the outlines and reading further: every run of each boot that bears on the question, and every link
between those. Each such rule would need its own proof, and the last proof, that leaving out a run only makes an answer vaguer, had been wrong.
So nothing picks runs now, and a named boat and the fleet share one function.

The benchmark is a year of 900 boats that restart daily, in one file. The two programs ran in turn, three times each, in the
dev profile, on a computer that was busy with other builds.

| Question | 0.4.0, in seconds | Now |
|---|--:|--:|
| Every boat at one time | 0.44, 0.18, 0.44 | 0.86, 1.00, 0.91 |
| Every boat that ran one version | 0.31, 0.29, 0.70 | 0.99, 1.05, 1.46 |
| Every boat's last week | 0.27, 0.28, 0.47 | 0.84, 0.84, 0.96 |

On a real shore with that year in both places, the first two took 1.5 and 2.1 s, with the command's own work. The first question after the
upgrade took 7 s, since the files had no sums yet.

680 had measured 5 s for reading everything, and had rejected it for that. With both places the aim of a second is missed. The time goes with the
number of runs, so it grows with each year. What stands in the way is one thread that decodes and dates all 329,000 runs. Sharing the boats
among threads would help, but takes processors from a small shore's protocol loop, and was not tried.

At most two questions about many boats, and two about a few, are worked on at once. Each is refused beyond 200,000 rows. Sixteen questions of 198,900 rows
each, put to that shore at once, were all answered within 23 s. Its memory peaked at 392 MB, and a rollback in the midst of them took 0.2 s.

## Which gaps `--version` lists

Any gap may hide any version. A boat that is switched off every night has 365 gaps a year, so to list them all would give 330,000 rows.

| Rule | Why not, or why |
|---|---|
| Only gaps beside the version, with lost entries, or with a report of it | This was 0.4.0. It misses a boat that switched out of contact, and one whose whole disk was put back. |
| Also the time since each staged boat was last heard | It misses the disk that was put back with its second place, which leaves a chain that looks whole. |
| Also every gap while a staged boat ran the version before | After six months on one version, that is 160,000 rows from before the release existed. It is kept for when shore no longer has the stages. |
| **Also a staged boat's gaps since the first stage, until it ran a later version** | A gap is left out only if something besides the journal speaks against it. Gaps on a later version count if that was recalled, or if the version changed in them. |

A stage's time is by the verdict's clock, which is no wall clock, so it is taken a day early. Where a rotation or a restore may have
hidden a stage, every boat of the track counts as staged.

## The check

`history_stories` draws two boats with two tracks. They switch, revert, fail to load, lose their scores, crash, reboot, and have their
data folder or both places put back. Shore's clock goes wrong, its filings reach either place or both, bits flip, pages are zeroed, and
it is restored from a backup or fetches from another shore. The real files and the real search then answer, in words, CSV and JSON.

On the code of 0.4.0, all seven of the tests that can be put to it fail, six at the first seed and one at the seventeenth. The 60 seeds of CI take
about 10 s on four cores, and 600 seeds passed. The stories found one fault in the new code: two copies of a run with different holes had the same
fingerprint. Working out the stories' rules showed two more before they ran. A loss was forgotten at the next restart although no load had
succeeded since, and a revert that was hidden by an old disk was not listed.

The stories' boat is a model, and does not run the journal's own code or shore's choice of staged boats. The simulator checks the first
against its detectors, and now also holds an `unsure` span to the versions that it names. Tests of real daemons check the second.

Thirteen unit tests of the files and of the boat's journal were each seen to fail with their fix taken out. A real shore and boat also
went from 0.4.0 to this release, back, and forward again on the same folders, with a release under each. Both programs' commands gave
every version and report, with no warning and no loss.
