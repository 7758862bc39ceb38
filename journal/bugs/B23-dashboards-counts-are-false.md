# B23: the dashboard's counts were false

**How it showed.** It said "0 unhealthy" while `status` named two boats that kept restarting; "0 out of contact" of an island that was lost before shore's start; and, on a shore that stood by, that no boat ran the fleet's version.

**Cause.** The page had a rule of its own for unhealthy. Silence was counted only from a report. No verdict was taken to mean no stage.

**Fix.** Shore's view says whether a boat is unhealthy. Silence counts from shore's start. The page goes by the signed stages.

**Tests.** `a_boat_that_keeps_restarting_is_shown_as_unhealthy`, `a_boat_that_is_never_heard_is_out_of_contact_in_time` and `a_shore_with_no_verdict_does_not_say_that_no_boat_runs_it`.

**Cost.** None.
