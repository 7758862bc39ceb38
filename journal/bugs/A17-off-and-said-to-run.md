# A17: the detector was off, and status said that it ran

**Seen.** Another user typed `driftnet boat`, which failed and ran `stop`. Or `stop` was set without `activate`, so nothing started the detector again.

**Cause.** A daemon that could not open the lock took itself for the only one. An unset `activate` confirms anything. Nothing reloaded a detector that had gone silent.

**Fix.** A user who can open neither the data folder nor the station's key stops nothing. `stop` without `activate` is refused. After three minutes with no score the model is loaded again, and then
ever more seldom. Sooner could hide from shore a model that silences its detector.

**Tests.** `another_user_who_starts_a_daemon_stops_nothing`, `stop_is_refused_without_activate` and `a_detector_that_gives_no_score_is_loaded_again_ever_more_seldom`.

**Cost.** A detector whose `health` never works is restarted about once an hour.

**An independent check** rolled out a model that silences its detector 25 s after each load. Shore recalled it before any reload. The other two parts were not tried.

**The rest.** If someone else stopped the detector, status named its version until that reload. It now names none from 15 s after the first `health` that gave no score, until a score or a load
(`status_names_no_version_once_someone_else_has_stopped_the_detector`). So a boat whose `health` is broken mostly says that what it runs is not known. With no `health` command, nothing can show that the detector is off.
A report still names the version, with no score, since that is how shore finds a model that silences its detector.

**An independent check** saw that test, and the one after it, fail without the doubt. It read the rest, and found nothing.
