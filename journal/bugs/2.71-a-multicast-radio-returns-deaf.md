# 2.71: a multicast radio that returns under its old index stays deaf

**Found by** an independent check of the mesh and the boat, from the code. We then showed it on real daemons.

**Seen.** A boat's interface left its network namespace and came back. The boat could send again, but never heard a rollback, and went on running the version.

**Cause.** The kernel forgets the groups of an interface that goes away. The daemon joined only on a new socket, which it opened only after an error. Under the old index there are no more errors.

**Fix.** A station that has heard nothing for five seconds leaves its group and joins it again. We considered doing so only after an error, but a radio can go and return between two frames.

**Tests.** `and_joins_its_group_again_if_the_radio_returns_under_its_old_index`.

**Cost.** A multicast station that hears nobody sends a few IGMP messages every five seconds at most, which its cap does not count.
