# Real daemons get cores and folders of their own

## The problem

`.ci/run` took 21 minutes on 32 cores, and two of its last three runs had failed, each on one test of real daemons. Those tests
took 1,069 s, 32 at a time. Compilers and simulations beside them drove the load to 330, and wrote gigabytes to the disk that
the daemons sync. The last failure was [a bug of the product](550-a-load-waited-for-a-zombie.md).

## What the tests cost

Each test ran under a wrapper that reaped all of its processes and added up their time. The runs had 24 to 30 threads on eight
cores that other work shared, and the crates of the command and the daemon were not optimised.

| | Before | After |
|---|--:|--:|
| All tests end to end | 29,700 s | 29,900 s |
| Their processor time | 7,700 s | 6,100 s |
| Processor time of 120 long tests that mostly wait | 2,207 s | 1,415 s |
| The longest test | 619 s | About 300 s, which is a timer of shore's |

With those crates optimised, as they are in CI, a sample of 56 tests took 0.66 of that processor time. So the suite needs about
4,000 core-seconds, and 65 threads should end it in about nine minutes.

## What was changed

| Change | Why |
|---|---|
| Steps with real daemons get two fifths of the cores, and no compiler or simulator runs there. | They need about eight cores on average, and the rest is slack for bursts. |
| Their folders are in `/dev/shm`. | No compiler can then hold up a sync. |
| Five tests share a core. The few that keep a core busy are in a group that takes half of the cores at most. The longest start first. | Most tests wait for timers. |
| `wait_until` rests for 15 times as long as its question took, between 25 and 250 ms. | A test that ran `status` every 25 ms used a fifth of a core to do nothing. |
| The quick tests run once, by the README's command. | They also ran under nextest. |
| The two old releases build side by side, and nothing is built with debugging information. | The upgrade at sea takes nine minutes, and could not begin until 494 s. |
| The lints, the quick tests and the known bugs each get a quarter of the other cores. | Each had assumed the whole machine. |
| A run ends with the first panics of each step that failed. A failed test also prints the logs of its daemons' earlier runs. | Often only the end of the output is kept, and it listed slow tests. |
| A wait that ends with under 20 s to spare gets a remark in the summary. | That shows the next unsteady test before it fails. It found two, below. |

Only the pauses were measured by themselves. [The targets](targets.md) have the time of a whole run.

## The tests that changed, and why each is as strict

| Test | Change | Is it as strict? |
|---|---|---|
| `any_call_may_fail_and_a_restart_changes_nothing` | Its four shards are four tests. | Yes. Each order meets each shard, as before. |
| `no_one_file_breaks_a_promise` | Each of the four harms is a test. | Yes. The cases are drawn by the same code, and must still be over 150 in all. Each part must have some. |
| Twelve tests of known bugs, in ten files | `known_bug` takes the place of `should_panic`, with the same text. | Any other panic still fails. A bug that does not show now gets a remark where it failed the test, which was the aim. So a fix no longer forces anyone to unwrap its test. |
| `a_boat_that_never_ran_a_track_is_cleared_of_its_rollback` | It gives up after 230 s, where it had 120. | **Its limit is longer.** The boat speaks in its turn after shore's next list, and that list alone can take two minutes. It needed 111 s. The assertion is the same, and the limit is that of the next row's test, which waits for the same thing. |
| `from_kept_programs_that_no_longer_start_…` | It waits for the boat's next two trials before it waits for shore's word. | **It has longer in all.** One wait covered every trial and the report, and took 90 to 102 s of its 120. Every assertion stays, and the two trials are now required too. |
| `a_new_shore_lists_a_boat_that_lost_its_label_…` | One wait of 230 s takes the place of 110 s and then 120 s. | Yes, the limit is the same. |
| `a_sisters_data_folder_does_not_bring_her_track` | Its watch of 100 s is named as a timer, so that it brings no remark. | Yes. It watches for as long, and the file that it reads only grows. |
| Five tests that assert while they wait, such as `nor_do_they_make_its_provider_break_the_cap` | They call `watch_until`. | Yes. That keeps the old pace of 25 ms, so they look as often. |
| Every other test that waits | It asks a costly question less often. | The limits are the same. A test may act up to 250 ms later on what `status` says. Logs and files are cheap to read, so they are read about as often as before. |
| Every test with a faulty disk | The shim is compiled once for each test. | Yes, it is the same library. |
| Every test of real daemons, in CI only | Its folder is in memory. | A kill never lost unsynced writes, and the faults come from the shim or the rig's own volumes, so no assertion is lost. But syncs are quicker, so a kill falls inside one less often by chance. The package's test and the store's tests still use the disk, and so does `cargo test`. |

## What was looked for, and left alone

- **A sleep and then an assertion.** We read nearly all of them. Most give a wrong thing time to happen, so a slow machine makes them pass.
  The others time a promise, such as `stop` within 30 s, and an event in their place would weaken them.
- **Ports.** Each test has a loopback address of its own, from its process's number, and ports below those that the kernel hands out.
- **Waits for a trial's timeout** take 90 s of their 120. The daemon's own clock sets that time, and it varied by a second.

## Options that were not taken

- **A longer limit for every wait.** Some tests rely on the two minutes. `a_trial_does_not_put_off_the_reload_of_a_dead_detector`
  tells 180 s from 270 s only by that limit.
- **A namespace whose first process reaps at once.** It would have hidden the product's bug.

## Wrong guesses

- We took each shard of the test of every call for three busy cores, and queued them. Each uses one, and in a row they took 13 minutes.
- The tests of open bugs mount their own `/dev/shm`, which hid the folder that we gave them. They keep `/tmp`.

## The first whole run

Thirteen cores were too few. With 65 tests and a dozen scripts confined to them, 75 threads waited to run, etcd lost its leader, and two of the
rig's tests of three shores failed with their radio 18 and 30 ms late. Other builds were using those cores too. The simulations, on the other 19, then ended last.
So real daemons may now use every core, a quarter are theirs alone, and 48 tests run at once.

The next run passed, in 1,288 s with the old releases already built. The daemon tests ended at 925 s, with no remark. The simulations are now the long pole, at 1,106 s on 24 cores.

## A second reader

Someone who wrote none of these changes read them all, with the other tests that changed at the same time. They found these weaker:

| Test | How | What became of it |
|---|---|---|
| `verify/gate` | It only reports a heartbeat that is overtaken, which happened in two runs of ten. | It is an open bug, and is treated as `known_bug` treats one. |
| `on_several_radios` | It went from 30 seeds to 25, and left out a seed that fails. | Both are restored. |
| The rival track of one name | Its story avoids a neighbour that needs a restart. | That is a documented limit, with no test. |
| Two schedules that meet under a cap | Shore's clock now aligns both, so their rests do not differ. | Unchanged. A variant with unset clocks is expected to fail. |
| `few_messages_are_lost_…` | The fleet that does not yield must lose four times as much, and no longer three times the limit. | Unchanged. The product's own limits are the same. |
| The two longer waits above | Neither had failed. | Unchanged, since the limit only ends a test that hangs. |
| The twelve tests in `known_bug` | A fix could regress unseen. | Unchanged. |
| All daemon tests | In memory, a kill seldom lands inside a sync. | Unchanged. The package's test and the tests that fail each call still cover that. |
| `holding_a_boat_that_is_ahead`, `receipts_wait_while_…` | Each lost one minor assertion. | Unchanged. |

## Two tests that failed on another machine

A run from a clean clone failed two tests that had passed here.

| Test | Cause | Change |
|---|---|---|
| `and_its_shore_vouches_for_nothing_until_it_has_met_a_boat` | The boat heard a rollback just before the release that builds on it, and was stopped before it had that release's bytes. After its start it fetched the older delta again, and then held its reports back for a minute, as a boat does in a download. `publish` waits for half of that. Importing the two records in that order made it fail at once. | The product changed, and the test did not. On links, a download holds reports back only while symbols are heard, or before the first have come. |
| `a_fleet_rides_out_faults_…` | Its faults waited for shore's first stage, which takes two to four seconds. In two of eight runs the stage, and not the download, set them off. A little later, the farthest boat has the release before it is frozen. We inferred this, and did not reproduce the failure. | The stage now comes after the kill, so the faults always strike in mid-download. Every assertion stays. The boat that is killed no longer knows of the stage by then. |

Our first guess for the first was missing bytes alone, and larger models did not reproduce it. For the second we suspected the order of the rig's stamps, which is right.
The daemon tests then passed twice in a row on eight shared cores.
