# 33.3: a held boat waited unseen on the factory model

**Found by** an independent check of switching.

**Seen.** A boat that was held on version 2 lost its data folder. It fetched version 2 again, and stayed on the factory model while
`may_switch` said no. No `status` named the wait.

**Cause.** A held boat reports no wait, since it was thought never to ask. But its return to the held version is a move forward, and did.

**Fix.** That return does not ask. The hold is the order to run that version.

**Test.** `a_return_to_the_held_version_does_not_ask`.

**Cost.** The return may fall in the middle of a line, as the fall to the older model did.
