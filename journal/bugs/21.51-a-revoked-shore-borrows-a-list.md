# A gateway on 0.2.0 lets a revoked shore prove itself to the others

**Found by** an independent check of gateways, rotations and backups.

**How it showed.** After the steps for a stolen shore, two gateways still had their old certificates, and one ran 0.2.0.
The revoked shore got the reports of both, and the new shore got none.

**Cause.** From reading the code, the old gateway hands the revoked shore a fresh list, and `backhaul/proof.rs` takes
that list as proof when it comes back.

**No fix was attempted.** A list could stop counting as proof, but a shore on 0.2.0 has no other way to prove itself.
New certificates on the gateways end it.

**Test.** `a_revoked_shore_that_borrows_the_true_ones_lists_gets_no_report`, in the lab's `parts`, must pass.

**Since fixed.** [Shores and commands no longer meet 0.2.0](../411-shores-meet-only-the-last-release.md).
