# A mute boat behind a gateway loads a rolled-back version

**Found by** an independent check of the mesh, on real daemons.

**How it showed.** A boat was off while its version and 40 later ones were rolled back. It returned, unable to transmit, to an
island that reaches shore only by a gateway. It loaded its old version, and waited over 80 s for that rollback's turn. With
the gateway in radio range of shore, it knew in 4 s.

**Cause.** Only shore signs [summaries](2.7-a-mute-boat-waits-minutes-for-an-old-rollback.md), and they travelled only by radio.

**Fix.** Each end of a connection sends each track's summary when that changes. A node drops a summary that its records do not
yet bear out, so the receiver keeps the last of each track, and tries it again whenever its records change. To have the sender
repeat it instead would cost up to 400 bytes a track for every record that a slow link catches up on.

**Test.** `a_gateway_gets_the_summary_of_the_rollbacks_whether_or_not_it_was_away`, in `daemons`. It fails without the fix.

**What is left.** A gateway on 0.2.0 passes over the message. An island that is fed only by `export` and `import` has no summary
either, since a bundle has no place for one. No change of that format was tried. `so_does_a_boat_that_only_gets_bundles` is
expected to fail.
