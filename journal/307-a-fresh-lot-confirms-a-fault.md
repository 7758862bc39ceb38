# A fresh lot confirms a fault

The lots are fair against weather, which does not know who was drawn. People do know: they reboot the canaries, or call
them in. The verdict had two special cases for this, `rests_on_pinned_crashes` and `is_confirmed`. The first protected too
little, and the second waited for a draw even where none could come. `fresh_lot.rs` replaces both, for the lots and the
plain rule alike.

It applies to crashes, to a `health` that cannot start, and to the silence of up to 16 boats before the last stage.

| The other lots | The accusation |
|---|---|
| An earlier or a later one has the fault too | Recalls. |
| There is no later one, and shore can draw one | Shore draws it at once. |
| There is none, and a gate or a pause forbids it | Shore holds and alerts, unless the boats crash as they load the release. |
| There is none, and no further stage is planned | Recalls, but for crashes of pinned boats. |
| A later one is well, and the trouble goes on | Holds the stage, and alerts when it is overdue. |
| A later one has run for two soaks, and the crashes have ended | Is forgotten. |

Boats that went silent before they had measured the release need no confirmation. It would brick a fresh lot too.

| Choice | Why |
|---|---|
| Crashes are confirmed however many canaries have them | An operator can reboot all 27 of a large fleet, and a rollback mends a boat that crashes. |
| Silence is confirmed only for up to 16 boats | No rollback mends a dead boat. |
| Silence is not confirmed in the last stage | That was tried, and [missed more](bugs/7.9-an-outage-recalls-a-release.md). |
| A draw comes at once only if the evidence would recall | At first any doubt brought it. Four restarting canaries and three low ones were then no longer most of their stage, and that recall missed its 330 s. |
| Crashes are forgotten after two soaks, and not one | A release that crashes every eight minutes leaves whole reports with no fault. This was reasoned, and not measured. |

The cost falls on releases that do crash or kill their boats. [Entry 306](306-falls-beside-steady-neighbours.md) has the
figures.
