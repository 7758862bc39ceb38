# A track's key outlives a stolen folder

**Found by.** An independent check of the operator's tools.

**How it showed.** After the runbook's rotation, a track's stolen key still published. `--withdraw unstaged` with
`--track` spared the other tracks.

**Cause.** `rotate` looked at one track only.

**Fix.** `root` with `release` replaces every track's own key that is a file, and `rotate` names the others. A bare
`unstaged` is about every track.

**Test.** `no_tracks_key_outlives_a_stolen_fleet_folder`, `unstaged_is_about_every_track`.

**Cost.** Each track's publisher needs its new key after such a rotation.
