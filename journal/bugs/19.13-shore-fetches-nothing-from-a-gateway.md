# A restored shore that hears only a gateway does not get later releases

**Found by** an independent check of gateways, rotations and backups.

**How it showed.** After four minutes shore still had none of a release that its gateway held, and `publish` refused to
build on it.

**Cause.** `ask_for` in `backhaul/chunks.rs` asked only other shores, to spare a gateway's dear link. A release that a crew
imported behind a gateway could not reach shore either.

**Fix.** Shore asks a gateway for the chunks that no shore has.

**Considered.** Asking only while shore hears no boat by radio would spare the link more. But shore's neighbours may lack the
release too, and it would then stall as before.

**Cost.** A restored shore fetches over the gateway's link and by radio at once.

**Test.** `a_restored_shore_fetches_a_later_release_from_it`.
