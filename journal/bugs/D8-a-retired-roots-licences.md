# D8: a retired root key still licensed any key as any boat

**How it showed.** A boat that knew of the root's rotation passed on a report that was forged under such a licence, and then dropped the true one.

**Cause.** The licences at sea cannot be replaced, so those of every root were believed. A revoked shore's stood for good too, and signed talk kept a key after its boat was revoked.

**Fix.** `rotate root` first signs a *roll call*, which names every station's key. It comes before the rotation in the chain, so whoever knows of that has it. A retired root's licence
now stands only for a key that an amendment names. Shore's must be for the key in the latest revocation. Signed talk forgets its keys at each amendment.

**Test.** `a_retired_root_licenses_no_new_key_and_a_revoked_shore_loses_its_licence`.

**Cost.** `rotate root` makes two amendments, and the first takes 35 bytes a boat. A roll call is an enrolment that begins with shore's number, so an earlier program on a boat follows the chain past it;
one at shore would list each boat twice. A fleet whose root an earlier program rotated must rotate it again.

**Not chosen.** A Merkle root in the rotation: the boats have no proofs to show against it. A new kind of amendment: a boat that does not know it could follow no later one.

**An independent check** ran real daemons through two rotations of the root, a revoked boat and a revoked shore, with a boat enrolled before, between and after, and a new shore. It held: every boat's reports
were believed, and a release reached all. A later check added `a_revoked_boats_talk_is_not_believed`, which fails if signed talk keeps its keys.
