# 17.51: a thief's stages could hide a missing rollback from a digest

**Found by** a review of what stolen keys can do ([L4](L4-a-stolen-key.md)).

**Seen.** A boat that held a thief's stages met one that held a rollback, and ran the rolled-back version for 79 s more.

**Cause.** A digest is a XOR of tags, so some of any hundred stages add up to a rollback's.

**Fix.** Regular hellos, inventories and testimonies go with a hash of the sender's rollbacks, unless the frame carries them all. An unknown hash beside a known digest counts as a difference, and puts the boat in doubt for 15 s, which no later hello can end.

At first only the boat that lacked the rollback reacted, and one meeting took 10 s, so now both list their records. A few boats that agree send the hash with every third hello, because with every one they were over their budget for talk.

**Not chosen.** Making the digest itself a hash would have every station disagree with every one on 0.2.0, for as long as an upgrade takes. Shore's summary is not enough, because the same thief can sign one.

**Test.** `a_thiefs_stages_do_not_pass_for_a_rollback_in_a_digest` now has two boats meet, and allows 10 s. It replaces a comparison of digests, and a meeting that allowed 900 s.

**Cost.** Those frames are 11 bytes longer, in a fleet that has a rollback. Message 26 is new. Version 0.2.0 skips it, and so keeps the bug.
