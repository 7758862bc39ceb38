# A squall over the pinned canaries of a complete rollout recalls it

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** Three neighbours were pinned as the first stage. After the rollout was complete, a squall covered
them and six more of 32 boats, and shore recalled the version.

**Cause.** The rule for a late fall of most of a stage (`verdict`, `beside.rs`) takes a pinned stage for one that was
drawn by lot.

**Fix.** That rule counts only the boats that were drawn.

**Test.** `a_squall_over_pinned_canaries_recalls_no_complete_rollout`, in `verdict`, which fails without the fix.

**Cost.** A sickness that comes with age may have to reach the first drawn stage before it is recalled.
