# A18: a loader with no environment outlived the revert

**Seen.** The daemon and a supervisor were killed together. A process started with `env -i` then loaded the rolled-back model.

**Cause.** The next daemon looked for processes only by a variable in their environment.

**Fix.** Each supervisor also sets its limit on file locks, which Linux does not enforce, to numbers that name the station and the daemon. Every descendant inherits that, and the next daemon
reads it in `/proc`.

**Tests.** `the_next_daemon_ends_even_what_has_no_environment_and_no_parent`.

**Cost.** `ulimit -x` shows an odd number in the detector's commands.

**An independent check** killed the daemon and its supervisors while an orphan with no environment, in a session of its own, waited to load a version that was then rolled back. It never did.
