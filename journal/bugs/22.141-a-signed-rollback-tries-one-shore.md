# A rollback that the caller has signed is not sent on to the next shore

**Found by** an independent check of clients and connectors.

**How it showed.** The first of two addresses died between the greeting and the rollback. `rollback --key` exited with 7 and
nothing was rolled back, though the second address answered.

**Cause.** As in [22.140](22.140-a-signed-rollback-waits-behind-uploads.md), the rollback is a bundle. A bundle is a stream,
and was never sent twice.

**Fix.** With several shores, the client keeps a short bundle that has no delta in memory, and hands it to each shore in
turn. A record that comes twice changes nothing. This covers `import` too. A rotation is still sent only once, since `import`
checks it against one shore.

**Test.** `a_signed_rollback_goes_to_the_next_address_if_its_answer_is_lost`.

**Cost.** None.
