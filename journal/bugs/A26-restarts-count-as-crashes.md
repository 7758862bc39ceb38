# A26: clean restarts counted as crashes

**Seen.** After five restarts with the detector down, the version was put off for minutes, and `retry` did not help.

**Cause.** The mark that counts a try was never taken back.

**Fix.** It is taken back whenever the daemon outlives the try or is told to end, and an order to try again clears the count.

**Tests.** The last three in `a_version_is_blamed_only_for_its_own_faults`.

**Cost.** One more mark for each try that does not succeed.

**An independent check** ended the daemon five times during `activate`, by SIGTERM and SIGINT. The version loaded 3 s after the next start, and was never blamed.
