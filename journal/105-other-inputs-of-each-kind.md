# Other inputs of each kind

Each wrong answer of the last release had one failing case, and each fix was written against that case. An independent check
then tried each kind of fault with inputs of its own, on real daemons, and looked for false alarms as well as misses.

## What `publish` and `new-fleet` see

The check made 40 broken and 34 sound models, mostly with the libraries that users save them with. The inspection refused 19 of the
broken ones, and 6 of those that the check had called sound. It now refuses 27 and 4.

| Found | Decision |
|---|---|
| A download of only the safetensors from a hub also has PyTorch's index, and was refused for missing shards | An index is passed over if no file has its shards' format and the model has other weights. |
| One calibration file named `val-00003-of-00128.tfrecord` was taken for a shard of the model | Only weights call for their next shard. |
| A tensor that was 97% NaN passed, because reading stopped at the first number | The whole tensor is read, and is broken if more values are NaN than are numbers. One NaN was not made enough, since buffers that were never filled may hold some. |
| NumPy and HDF5 files that were cut short, NumPy arrays of NaN, a server's refusal saved as weights, a git-annex pointer | All are now seen. |
| A download whose tail is zeros; any text in a file of weights | Left. A fresh adapter is all zeros too, and Python's `.pth` files are text. |
| GGUF that is cut short; NaN inside a zip archive; safetensors under another name | Left. Each needs one more parser, or guessing at formats. |
| An empty `.pth` or `.pb`, an index with a byte order mark, a graph whose only float is a NaN | Still refused. Each is more often broken than not, and `--yes` lets it through. |

Shipping empty folders had also broken the doctor, which tried to time the disk by reading one.

## What `doctor` reads

Of 36 hooks that cannot run, the doctor found 10. Of 33 that can, it accused 7, such as `[ -x ./pre ] && ./pre`. Six of the seven had one
cause, that the script guards or makes the program. Following the shell's logic was considered and dropped. One rule covers five of them:
a file that the script has already named is not accused. The doctor now also follows `cd`, `export`, `env`, `sh -c` and `|| exit`. A `check` that
failed for the running version had passed in silence, and now draws a warning. A program for another processor is found only in `check` and
`health`, which the doctor runs. It now finds 22 of the 36, and accuses one of the 33: `absent && true || ./good`.

## Files of a rolled-back version

`publish` knew them only from a list beside the release key, so a pipeline that unpacks its key afresh was never asked.

| Option | Why not, or why |
|---|---|
| Put each file's hash in the manifest | That is a new signed kind, and costs air, for the sake of one question. |
| Have shore hash each model as it builds it | It would also know releases of 0.1.0 that are still live, but adds a job and a stored format to the store. |
| Keep the same list at shore too, and merge by union | Chosen: one request on the control socket. Releases that 0.1.0 signed stay unknown. |

## Boats that have not reverted

A boat that went out of contact on a rolled-back version was only a gauge. After 15 minutes on the list, which is a missed heartbeat, it now
causes a notification and a Prometheus alert. The first attempt built the whole overview in the notifying thread. The unit tests showed that
the overview asserts facts about the releases, and a panic there would end shore, so the thread now asks for that one list.

The outside check then found a false all-clear. A boat that is loading names no model, and status counted that against the newest rollback only,
so that routine loads would not list a boat under old rollbacks. Staging a newer version thus cleared a boat whose revert had hung. The report's own
"last ran" would clear a boat that hung while loading the bad version. So shore keeps the last report that named a model, and the exception is gone.

## The older cases

An earlier study left 164 runnable cases of bugs that had been fixed. Before the new verdict, 153 held. With it, 146 hold as written, on a build from
the minutes after it landed. The other 18:

| Cases | Why | Adapted copy |
|---|---|---|
| `pull_breaks_the_cap` (two), `slow_radio_breaks_the_cap` | The setting is refused, as in 0.1.0. | None is needed. |
| `excused_restart…`, `reboot_during_activate…`, `restore_confirms_damaged_backup`, `rollback_confirmed_from_page_cache_only` | They fail on 0.1.0 too, by its own design. | All hold, before the new verdict. |
| `recall_alert_ends_when_the_audit_log_moves_on` | It runs into the limit of 1,000 releases, as on 0.1.0. It also showed a regression, now mended: 64 releases ended a standing alert. | It holds, with 300 releases. |
| `onnx_recipe…` (two), `root_detector_pycache…` | Their ONNX files are noise, which now needs `--yes`. | All hold. |
| `dashboard_offers_promote…`, `hung_orders_shut_out_rollback` | Boats switch in turns, so the set-up waits too briefly. | Both hold. |
| `promote_dialog_still_says_healthy…`, `made_up_crowd…` | They read fields of the old verdict from the JSON. | Both hold. |
| `retired_root_still_licenses_boats` | It spells out the old report's bytes. | It holds. |
| `captured_boat_makes_itself_the_canary` | It spells out the old report and stage. | Not adapted. A test of that name runs on a simulated shore. |
| `restarts_recall_a_good_release` | A regression. Three pinned canaries of six boats are restarted from outside. Shore draws two more, which stay well, and recalls all the same. | It was reported, and was still open at this check. |

Of the 34 cases of the last release's wrong answers, 32 hold. `recall_reason_shows_no_fall` gets only an alert, where five of eleven pinned canaries fall
to zero. `restart_forgets_an_unreverted_boat` failed in 2 runs of 7, on the safe side: a boat's first report can leave before it has shore's list, and then proves nothing.

To see that the new tests fail without their fixes, 60 daemon tests were run against the program of 0.1.0. The 49 that were written for a fix failed. The rest are older tests, which served as a
control, one that guards the old behaviour, and one that reads only the manual. Three rows had no test, and have one now: the config's template, the Triton recipe and the program's number.
The alert rules were run under a real Prometheus, and all 14 fired. The lines for Triton's unit have still not been run.
