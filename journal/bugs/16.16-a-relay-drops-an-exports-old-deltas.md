# An export that is imported on a relay loses a track's old deltas

**Found by** an independent check of gateways, rotations and backups.

**How it showed.** An island had missed 16 releases of a track. The export was imported on a boat that does not run that
track, while the boat that does was out of range for 45 seconds. That boat stayed behind, and `import` gave no warning.

**Cause.** From reading the code, a relay keeps the extra deltas for only 30 seconds, and the warning of a gap looks
only at the importing boat.

**No fix was attempted.**

**Test.** `a_relay_drops_the_old_deltas_of_an_imported_track`, in `verify/open-bugs`, is expected to fail.
