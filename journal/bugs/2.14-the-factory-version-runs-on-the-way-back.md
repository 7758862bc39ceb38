# 2.14: the factory version runs on the way back

**Found by** the outside check, on seed 9216.

**Seen.** A boat that had lost every model loaded version 1 just before its own was rebuilt.

**Cause.** Its own version stayed marked as beyond this disk to repair after its base had arrived.

**Fix.** A finished build clears that mark on every newer version. The builder sets it again if it is still true.

**Tests.** `a_boat_with_no_sound_model_does_not_load_the_factory_version_on_the_way_to_its_own`.

**Cost.** Such a boat has no model for the length of one more build.

**What is left.** A boat that has lost its deltas too, or its whole data folder, runs the factory version while it
fetches them.
That is [2.13](2.13-what-is-left-open.md), whose expected failures show it.
