# 16.27: an etcd that is forced from a killed member stops the shores

**Found by** the rig, as [304](../304-a-seal-on-the-shared-log.md) tells. An independent check of the changed tests then found
that no test kept the fault.

**Seen.** Two of three shores lose their disks. The third's etcd member is killed, and a new cluster is forced from it. A minute
later that shore is lost too. The others refuse every stage, because etcd "has yet to get the orders of shore-east".
Six runs of eight failed so, on a busy machine, and in five of them two of the four boats never got the release. The rig's
checks found no broken promise in any.

**Cause.** By the trial in 304, the killed member has not noted that its last write was committed. Forcing leaves that write in
its keys and drops it from what new members get, so the shores read two logs. Each member compares the head for itself, so every later append succeeds on one side only.

**Fix.** While the seal is broken, a shore writes the last eight batches and the head again after each change. It compares
only that the log is no longer, and that the first of those batches is the same, which holds on both sides. A shore whose
batch is overwritten finds the log put back, and merges again.

**Not chosen.** Comparing the members with each other. A shore may be set to reach only its own.

**Test.** `even_if_etcds_last_member_is_killed_before_it_is_forced`, which CI runs again. It passed, and so did four more runs of its
scenario with a limit of two minutes.

**Cost.** Two more requests for each batch while the log is in doubt, and each shore then calls one new election.
