# A restored shore that hears only a gateway does not get later releases

**Found by** an independent check of gateways, rotations and backups.

**How it showed.** After four minutes shore still had none of a release that its gateway held, and `publish` refused to
build on it.

**Cause.** From reading the code, `ask_for` in `backhaul/chunks.rs` asks only other shores, to spare a gateway's dear
link.

**No fix was attempted.** Shore could ask a gateway once no shore has the release.

**Test.** `a_restored_shore_fetches_no_release_from_a_gateway`, in `verify/open-bugs`, is expected to fail.
