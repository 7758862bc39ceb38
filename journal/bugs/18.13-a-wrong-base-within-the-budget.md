# A wrong base was named only if the delta was over its budget

**Found by.** An outside check, as finding S in [the checks](../checks.md).

**How it showed.** `publish` said nothing of a fitted model's wrong base while the delta was small.

**Cause.** The base was compared only to explain a large delta.

**Fix.** Journal 226 had fixed this, but no test showed it, so it stayed on the list. Only the test is new.

**Test.** `another_base_is_named_though_the_delta_is_within_its_budget`, in `daemons`.

**Cost.** None.
