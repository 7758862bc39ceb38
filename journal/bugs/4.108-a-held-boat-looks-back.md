# 4.108: a held boat looks back

**Found by** an independent check of boats and upgrades.

This is a limit.

**Seen.** A boat that was held on every track lost shore for long enough, and ran its older config for the length of a look back. Its model was not touched.

**Why no boat can do better.** Take one held boat that is out of range, and one that its config has made deaf, beside neighbours that have its model's rollback. Both hear nothing. A hold can last 30 days, and must yield to a rollback, so the second has to look back. The first then does too.

**Expected to fail.** `a_held_boat_does_not_look_back`.
