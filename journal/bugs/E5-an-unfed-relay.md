# E5: on links, a crowd's only relay went unfed

**How it showed.** Before a crowd of 250 under a cap, a five-second restart of its provider left the relay unfed for up to ten minutes.

**Cause.** A boat told its needs only in a call to every neighbour. In a crowd those are minutes apart, and a provider forgets one after a minute, or at a restart.

**Fix.** `unicast/prompts.rs`: where calls are rare, a boat that nobody is feeding tells its needs every 5 s to its last provider, to one neighbour at random, and by lot to one that is nearer to shore.

**Test.** `a_needy_boat_keeps_calling_in_a_crowd`, which had been deleted when [an earlier fix](../57-what-a-run-costs.md) was taken back.

**Cost.** Up to three small frames every 5 s from such a boat, among more than about 85 neighbours. One run of sixteen of the story above took 20.9% of the air under its cap of 20%, which was not traced.
With this and the other defences of the mesh, `kestrel-links` took 342 s. `kestrel-channel` took 823 s, and 838 s with the fixes for E1 to E3 as well, against 826 s before. Each is one run.

**An independent check** stopped the provider later in the release and for longer, from 4 to 49 s, on six seeds. It held: the last boat had the release after 553 to 654 s, and no radio was busy for over 16% of the time. The run of 20.9% was not found again.
