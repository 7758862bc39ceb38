# The manual

## The problem

The README was 82% known issues, in 49 bullets that only their author could parse, and it had no install command. The pages under docs/ had about 51,000 words,
with about a hundred bug codes and a table of runs for each past commit. The package's copy had over a hundred dead links, and the tutorial promised a clean `doctor` that nobody got.

Earlier edits had met each budget of words by compressing sentences. That is what made them cryptic: a subject became "it", a cause became a colon, and three exceptions shared one sentence.

## The choices

| Question | Options | Chosen, and why |
|---|---|---|
| How to get shorter | Compress further; or drop whole topics | Drop history, repetition, and internals that the code has. What remains is often longer than it was, since it is in full sentences. |
| How to order the limits | By bug, as before; or by what the operator sees | By what the operator sees. One cause had up to four bullets, and one bullet up to six causes. |
| Old figures | Delete them; measure all again; or keep them with their release | Keep those that a user would decide by, each with the release that it was measured on. The rest are in [the old page](results-to-0.1.0.md). |
| Where the upgrade steps go | The changelog, or the page on compatibility | The changelog alone, which the package now ships. |
| The package's links | Point them at a web site; ship the source and the journal; or turn them into text | The project has no address, and the journal is hundreds of files that no boat needs. `packaging/install-manual` ships the pages and pictures, and turns any other link into text that names the path. |
| Checking links | A pattern over the text; or a Markdown parser | `.ci/check-links` uses markdown-it-py, so it ignores code blocks and makes anchors by the usual rule. It finds 106 dead links in 0.1.0's package, and found one in the journal that had been dead since a folder moved. |

The tutorial's `doctor` warns that the second place shares the data's disk. On one computer that warning is true, so the page now says to expect it.

## The result

The README has about 750 words, for 2,900. The pages under docs/ have about 38,000, so the aim of 25,000 is missed. The references on scenarios and the wire are nearly a quarter of that,
and are contracts whose every key and field must stay. The limits moved in from the README.

Running the printed commands found two faults that no test had. With the new verdict, `cargo demo` failed its own expectations. And the main job on a channel took 872, 910 and 881 s on
`4424f67c`, where 0.1.0 took 811, 826 and 807 s on the same seeds. I had expected it to be unchanged, since the transfer had not changed. The cause was in the new reports.

## Where each known issue went

The rows are the README's 49 bullets in their order, with the codes that [bugs/](bugs) uses. A section's name is that of [the limits](../docs/limits.md).

| # | The old bullet | Now |
|--:|---|---|
| 1 | A boat that has lost both places runs a rolled-back version (A1) | Hearing of a rollback |
| 2 | A shore that loses both places loses entries and orders (K1, N2) | Losing shore |
| 3 | A version is lost once every copy is (Z37, Z19) | Losing shore |
| 4 | A rollback that is signed aboard can be lost (K1) | Losing shore |
| 5 | Folders put back by hand can use a number twice (C9) | Losing shore |
| 6 | A rollback can stop the detector and not revert it (K2) | Reverting |
| 7 | A model runs on if `stop` fails (K2) | Reverting |
| 8 | A fall on every boat after the last soak only alerts (K3) | Mended by the holdback. Fleets without one are under Judging a release |
| 9 | A boat whose data is put back runs an older model (K4) | Reverting |
| 10 | A model corrupted as it is opened is loaded (L5) | Reverting |
| 11 | Six ways to recall a good release (L3) | Mended by the lots. Liars and tiny fleets are under Judging a release |
| 12 | A release that sickens few boats, or silences them (L3) | Judging a release. Silence that neighbours witness is now recalled |
| 13 | A start into a revert can load a rolled-back fallback (V13, V37) | Hearing of a rollback. The waits are in the promises |
| 14 | A detector that loads `current` at boot (A1) | Hearing of a rollback. No recipe does so now |
| 15 | A boat that is not heard can miss a summary (A13) | Summaries are gone. The slower way that replaced them is under Hearing of a rollback |
| 16 | Summaries cost more air than was meant (A13) | Mended: summaries are gone |
| 17 | A long `check` delays the fallback (L6) | Reverting |
| 18 | A rollback given again stops a detector (Z39) | Mended |
| 19 | A boat that an older program enrolled does not start (Z32) | Mended, but for a boat that a build before 0.1.0 enrolled after a root rotation, and that lost both places before 0.1.0 ran on it. No release can have made one, so the manual leaves it out |
| 20, 21 | A sick release sent straight to 100% in or after a storm (B1, I1) | Mended by the holdback. With none it can still pass, which is under Judging a release |
| 22 | Canaries that switched in a storm (I7) | Mended by the lots |
| 23 | Weather that improves while the others are unheard (I10) | Mended by the lots |
| 24 | A small sick island only alerts (B8) | Judging a release, with new bounds |
| 25 | Boats that restart too quickly to report (V9) | Judging a release |
| 26 | A sick release stays while the others are unheard (L3) | Judging a release |
| 27 | A release that keeps `health` from starting (Z31) | Judging a release. It is recalled only where shore can draw more boats |
| 28 | Power cuts excuse a release's restarts (L3) | Mended where lots decide, since faults are compared between neighbours. The rest is under Judging a release |
| 29 | A good rollout stops if scores rise and come down (T1) | Mended |
| 30 | Shore does not start with both places empty (Z32) | Losing shore |
| 31 | An undelivered notification can be lost (Z34) | Mended. What is left is under What shore shows |
| 32 | A rolled-back release shows 0% after a rotation (Z40) | Mended |
| 33 | The forecast is out by a fifth (F1) | Mended by the range. The nearly deaf boat is under What shore shows |
| 34 to 40 | What a captured boat can do (D5, H4, U1, M1, H2, L8, D7, V50, S1) | Captured boats. The cost of false records under signed talk is in the threat model |
| 41 to 44 | What a stolen key can do (L4) | Stolen keys |
| 45 | A shared channel misses the 15 minutes (E12, F1) | Slow deliveries |
| 46 | A rollback is slow to leave a crowd at 100 kbps (U2) | Slow deliveries |
| 47 | Bad weather far from the coordinator costs 2% (F1) | Dropped: it concerned a test's own limit, and "misses by more with fades" covers it |
| 48 | Backlogs take hours (E7) | Slow deliveries |
| 49 | A small model takes hours at 100 kbps (E16) | Slow deliveries |
| | The paragraph on the cap (E3, E8, E21, L7, U3, X1) | The cap on airtime |
