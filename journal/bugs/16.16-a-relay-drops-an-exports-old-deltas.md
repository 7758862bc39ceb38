# An export that is imported on a relay loses a track's old deltas

**Found by** an independent check of gateways, rotations and backups.

**How it showed.** An island had missed 16 releases of a track. The export was imported on a boat that does not run that
track, while the boat that does was out of range for 45 seconds. That boat stayed behind, and `import` gave no warning.

**Cause.** From reading the code, a relay keeps the extra deltas for only 30 seconds, and the warning of a gap looks
only at the importing boat.

**No fix was attempted.** A second reading shows why it is not small. A boat keeps and fetches the deltas of only the newest 12
releases (`Retention::BOAT`, in `Track::review_versions`), and a relay builds no model that it could offer in their place.
So either a relay must build the models of a track that it does not run, or boats must keep, offer and fetch older deltas.

**Test.** `a_relay_drops_the_old_deltas_of_an_imported_track`, in `verify/open-bugs`, is expected to fail.
