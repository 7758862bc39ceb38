# A23: the doctor passed boats that were not fit

| Seen | Cause | Fix |
|---|---|---|
| A disk with room for 2.7 models took two releases, and no more | It asked for two models. A boat keeps three, builds a fourth, and has twelve deltas | It asks for what `[disk]` keeps and one model more, less what is there |
| A boat with another fleet's `data/`, or another boat's key | The licence was read, and not verified | It is verified against the charter, the boat's number and its key. The daemon warns of the same at each start |
| "Leaves 21 s to load", and a load of 18 s made the revert take 44 | It counted from 30 s, and the daemon breaks in at 26 | It counts from the daemon's own figure, and warns if `activate_limit` is more than is left. The checklist goes by it |

**Tests.** In `doctor_finds_what_is_wrong`: `a_disk_must_hold_…`, `a_boat_with_another_boats_key_…` and `a_load_may_not_be_given_longer_…`. And `the_time_to_load_ends_when_the_daemon_would_break_in`.

**Cost.** With a 600 MB model, the doctor wants 2.9 GB free on a new boat, and 8.3 GB at a new shore.

**An independent check** gave a boat another boat's licence, which the doctor found. Another fleet's `frame.key` passes `--no-radio`: nothing on the boat's disk can tell, and it takes the radio's test.
