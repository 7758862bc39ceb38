# C15: a base whose bytes were nowhere was built on

**Seen.** Shore was restored while a delta was on its way, and learnt only the manifest from the boats. It took a release on that base, the fleet was "installing" for ever with no alert,
and each `publish` waited ten minutes.

**Cause.** Shore took any of the eight newest live releases for one that it had. `publish` waited for a folder, and asked nothing else.

**Fix.** Shore takes a release only on a base that it has, or can build from its own disk. `publish` gives up on any other once nothing has come from the boats for 30 s. Both name a base that will do.
Shore raises `bytes_lost` when the version on trial has for five minutes been neither at hand nor running on any boat.

**Tests.** `nothing_is_built_on_a_base_that_is_lost`, and `shore_says_when_bytes_are_lost` in virtual time.

**Cost.** A new shore that is still fetching the base refuses a release on it, where it used to take it on trust. A new kind of alert.

**An independent check** removed the first delta of a chain of two, and both models. `publish` refused with and without `--base-model`, and named a base that worked. A base whose rot shore has not found yet is still taken with `--base-model`. `shore_says_when_bytes_are_lost` fails without the alert.
