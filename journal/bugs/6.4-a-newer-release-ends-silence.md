# A newer release ended the evidence of silence

**Found by** the mixed swarm (entry 256).

**How it showed.** Canaries had gone silent on one release. A stage of any newer one made their neighbours forget that.

**Cause.** A boat counted every silence from the newest release that it had heard of.

**Fix.** It counts each mate's silence from the newest release that has staged that mate. Shore takes a witness's word
only once the witness knows the stage that included the boat.

**Tests.** `a_newer_release_on_other_boats_ends_no_evidence_of_silence`, in `verdict`, `evidence_names_its_release`.

**Cost.** None.

**What was left.** If the newer release staged the same boats, the evidence still ended, because a report cannot say since which
release a mate is silent. Neighbours now [say which version it had](../820-staged-is-not-loaded.md), and `nor_does_one_on_the_same_boats`
is a plain test. Neighbours on 0.4.0 cannot, so `even_among_neighbours_on_0_4_0` has the old story, and is expected to fail. Silence with no witnesses still recalls nothing.
