# A random number in a fleet's identity

**The problem.** A fleet's identity was the hash of its first root key. A trial fleet and a real one that were made with one key in an HSM
[took each other's records](bugs/21.150-two-fleets-with-one-root-key.md).

Every signature already covers the identity, so only the charter had to change. `new-fleet` signs a charter of a new kind, with 32 random bytes, and the identity
is the hash of those and the root key. No other format changes, and a fleet that exists keeps its charter.

| Option | Why not |
|---|---|
| The hash of the whole charter | Two fleets with the same keys and the same factory model would still be one |
| The number only if the root key is outside | A key's file can be copied too, and two ways of founding a fleet would both need testing for ever |
| A new field in the old kind | A statement has one encoding, and stored charters must still verify |

**Cost.** Version 0.3.0 cannot read the new charter, so a new fleet needs the new package on every station. The checks that run an older program beside this one now have
the older one make the fleet. Two existing fleets with one root key stay one fleet.
