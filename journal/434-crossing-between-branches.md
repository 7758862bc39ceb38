# Crossing from one branch of the amendments to another

**The problem.** Once a boat had taken an amendment that contradicts shore's, it had to be provisioned again. [We had a proof](bugs/12.40-an-old-copy-of-the-fleets-folder.md)
that this could not change: any rule by which a later amendment replaces an earlier one would let the thief of a retired root key undo its rotation.

**The proof was wrong.** It assumed that the replacement is authorised by the key in force *at the fork*, as an amendment for that place is. It can be authorised by the key in
force *at the end of the branch that is left*. A station that has heard the rotation then asks for the new key, and one that has not was at the thief's mercy already.

## The rule

A station has the chain `own`, and knows some rollbacks. It has verified another chain, `other`, link by link from the charter. It follows `other` if, and only if, all of this holds:

1. **They fork:** for some place, the two have different amendments.
2. **Its root has said so.** The last amendment of `other` carries a *crossing* that the root key in force at the end of `own` has signed.
3. **About these two chains.** The crossing lists the last amendment of `own`, and names the amendment of `other` before the one that carries it.
4. **`other` has repeated what `own` took away:**
   - Each boat that `own` revokes is revoked, unless only `own` enrolled it.
   - If `own` has replaced the frame key since the fork, so has `other`.
   - No root, release or rollout key that `own` has retired is in force, and each track's key that it has retired is retired.
   - If `own` has a rotation since the fork, `other` is in a later epoch than `own`.
   - For each rollback that the station knows under an epoch since the fork, either `other` keeps no release with that number, or the crossing carries a rollback of it that stands under `other`.

That is `Trust::crossing_to`, a pure function of the two chains and the rollbacks. The node adds one thing: a boat that only `own` enrolled stays, since `other` would shut it out.

## Why it is safe

- **A retired key gains nothing.** By 2, the signer holds the key in force for this station, which could already sign its next amendment, and so replace every key. A key that `own` has retired fails 2, whatever else its holder has signed.
- **A crossing cannot be used for another branch.** An amendment's name covers all before it, so by 3 the station gets just the history that the root saw. Only the carrier is not covered. To forge that takes the root key in force on `other`, which by 4 `own` has not retired.
- **Nor by a later station.** A station that has taken one more amendment, such as a rotation of the root, no longer ends in the list.
- **No station goes to and fro.** The carrier contains the name of the amendment that was left, so it was made later. Each crossing moves a station to a later amendment, and hashes have no cycles.
- **No moment is unsafe.** The other branch is fetched aside, and believed only when it is whole. If the station first cut its chain back to the fork, retired keys would be in force until it caught up.
- **Nothing forbidden comes back.** Rollbacks under the shared keys verify on both branches. Later ones are replaced, in the same save, or the station stays. Epochs since the fork may have other keys on `other`, so they must all be closed there. Whatever was signed under `own`'s keys is then unlisted, and a boat leaves such a release as it does any withdrawn one.
- **A crash changes nothing.** The new amendments are saved before the old are removed. A start that finds both applies the same rule, in whichever order they lie.

**Left to the root's word.** A station cannot see that a revocation replaced shore's first key, which no amendment need name. Nor can it list the releases that a rotation withdrew, which are only hashes. `reunite` checks both, and wants
`revoke shore`, or a rollback of each release that was withdrawn by name. A release that `own` only failed to list stands again, if `other` keeps it.

**The independent check found that last sentence unsafe.** A rotation that fails to list a release also erases its rollback. So a crew rolls back version 2, takes a stale rotation, crosses, and runs version 2 again. No record is left
from which a station or the root could know. We could demand a rollback of every such release, but the commonest split is a stale rotation that missed the very release that the rest of the fleet runs. So `reunite` names them, and wants
a rollback or `--revive`. The check also gave `reunite` an export from before a release that `own` had withdrawn, which it then did not see. It now wants one from after shore's last rotation.
Labels are outside the rule too: one that `own` had taken away came back, and the boat loaded that track. `reunite` names each label and track that only `own` has changed, in the same way.

The check found rules 1 to 3 sound. It added that a later thief of `other`'s root can take a boat that has yet to cross, as with any boat that has missed a rotation. Its smaller finds are [open](bugs/README.md).

**What it cannot do.** If a thief has rotated the root on a boat's branch, the owner lacks the key of rule 2. That is the price of the first point, and such a boat must be provisioned again.

The property tests draw a shared history and two branches, of revocations, rotations of any keys, and rollbacks. Each branch notes what it took away in plain sets, which the rule never sees. Every root key of either branch tries to sign the crossing.

## How it travels

| Option | What goes wrong |
|---|---|
| A new kind of record | Stations on 0.3.0 refuse it, so it does not cross them, their digests differ for good, and their `import` refuses the bundle |
| One record that holds the whole other branch | The same, and 300 kB is eight revocations among 1,000 boats |
| A message that boats flood | It must outlast restarts until the boat returns, which may take weeks |
| A new kind of amendment | Stations on 0.3.0 could not follow the chain past it |
| **In a roll call, in the place of shore's name** | It costs 35 bytes for each boat, once |

A roll call's names are empty, and no program reads them. So every release stores the crossing, passes it on, and serves it to the boat, which fetches the other branch
[anyway](431-a-split-is-prevented-and-noticed.md). A boat that has crossed has only ordinary amendments on its disk, so its packaged 0.3.0 follows the same branch.

**`reunite` repeats nothing by itself.** The other branch may be a thief's, and may revoke honest boats. The command names what is missing, and the operator decides.

**Cost.** Each neighbour of a split boat fetches the other branch once, and keeps up to 8 MB of it in memory. A split boat on 0.3.0 does not cross until it has this program, which it can get by radio only if it still has the fleet's frame key. If power fails in the moment
between the save and the removal, both branches stay on the disk: this program is right, but a packaged 0.3.0 would follow the old one.
