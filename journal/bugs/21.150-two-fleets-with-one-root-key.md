# 21.150: two fleets that were made with one HSM key take each other's records

**Found by** an independent check of keys.

**Seen.** A trial fleet and a real one were both made with the same root and rollout keys in an HSM. The real shore imported the trial's
rollback and its track.

**Cause.** A fleet's id is the hash of its first root key, and every signature covers that id. With one root key the two fleets have one id.

**Why it stayed.** A record of the trial fleet is, byte for byte, one that the real fleet's keys could have signed for it, so no station can refuse it.
`new-fleet` cannot know that a key in an HSM was used before. A random part in the id would separate new fleets, but changes what every statement
signs, so that stations on 0.2.0 could not join such a fleet. We did not make that change of format.

**Fix.** New fleets have [that random part](../432-a-random-number-in-the-fleets-identity.md) after all.

**Test.** `two_fleets_with_the_same_keys_take_none_of_each_others_records`.
