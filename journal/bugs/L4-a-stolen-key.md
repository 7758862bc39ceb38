# L4: what a stolen key can still do (open)

The [threat model](../../docs/threat-model.md#the-keys) had most of these. None had a test.

| What | Why it stays | Test, expected to fail |
|---|---|---|
| A retired root key keeps a boat that hears its amendment first | A key can sign two successors, and a boat has nothing to choose by: [20](../20-keys.md) | `a_boat_that_hears_a_retired_roots_amendment_first_comes_back_to_the_fleet` |
| A retired rollout key rolls back releases of its own time | A signature has no date, and a crew's true rollback that the root never saw must stand | `a_retired_rollout_key_cannot_touch_an_earlier_release` |
| The rollout key makes shore stand by, so that it recalls nothing | To shore the thief is a second shore. It alerts, and a rollback by hand still works | `a_thief_of_the_rollout_key_holds_up_no_recall` |
| The rollout key delays an old rollback, or a rotation, to a boat that was away | See below | `a_thiefs_stages_do_not_pass_for_a_rollback_in_a_digest` |
| A rotation from a boat's export alone cannot keep the releases that the boat has forgotten | A rotation must list what stands, or a retired key could sign in the past. Nothing at hand knows those releases. It is no longer silent: see below | `a_rotation_from_a_boats_export_keeps_a_release_that_the_boat_has_forgotten` |

**Forgotten releases.** `rotate` used to withdraw them without a word, and an `import` at the same boat could not warn. It now refuses if a number is missing between the last rotation's newest release and the window, and names it.
`--records` can be given again, so any older export that has those releases keeps them. `--withdraw-forgotten` goes ahead without. The test is `nor_make_it_withdraw_a_release_that_a_boat_has_forgotten`.
The cost: an export does not say whose it is, so a fleet that has over 64 releases and skips numbers needs that flag with shore's export too. Going by missing bases would spare it that, but would miss whatever `--base` has passed over.
To keep every number below some bound, with no list, would let a retired release key sign in the past, and would change what a rotation means to every station.

**The digest.** [52](../52-records-under-attack.md) put the hiding of a rollback at 2^64 hashes, for a stage with the same tag. It is far cheaper. A digest is the XOR of the tags, so some of any hundred stages add up to the rollback's.
A boat that is given those while it is away then seems to agree with the fleet, and so is sent no reminder. Hellos carry the newest rollbacks for that reason ([D2](D2-a-rollback-put-off.md)).
Stations that agree also list their versions, amendments and records every minute or two. Between two boats at 20% loss an old rollback came within 115 s, on 20 dice
(`but_they_keep_it_from_a_boat_that_runs_the_version_for_minutes_only`). In a crowd each boat lists less often; that was not measured.

Shore's summary, which every hello now carries, shortens that unless the thief signs one too. In that test's story, begun at ten different moments, the boat knew the rollback after 2 to 15 s with no summary, and 1 to 5 s with shore's.
With a thief's of a higher edition, at that boat or at both, it was 2 to 15 s again. A summary is in no digest, so the expected failure stands.

**An attempt at the digest** made it a hash of the records' names. The test then passed, and a crowd of 100 that all had it gave the same figures as before.
But in a fleet that is being upgraded, with no thief, every station disagrees with every older one. Here half the boats of a crowd on a channel had it, with two releases of 200 kB and a rollback, one run each:

| Boats | Control's share of what was sent | The last boat had each release after |
|---|---|---|
| 100 | 18%, then 29% | 4.4 and 3.1 s, then 6.5 and 6.1 s |
| 450 | 38%, then 39% | 4.8 and 3.2 s, then 6.1 and 7.0 s |
| 100, under a cap of 0.2 | 12%, then 25% | 31 and 45 s, then 52 and 21 s |

The rollback was as fast, and the cap held. That is less harm than was feared. It was still dropped: it changes every hello, and slows each fleet that upgrades, to spare one boat a delay that takes a stolen key.
It was not tried on links or across many hops.

**Two attempts at standing by.**

- A shore that stands by went on taking reports and judging them. It still recalled nothing, and the test failed as before. The boats' reports bear the stamp of the thief's lists, and shore takes only those under its own for current.
- A shore that has been told to stage anything never stood by. The test passed, but two honest shores then both steered: a rollout that was paused at one went on from 3% to 25% at the other.
  `a_rollout_that_was_paused_does_not_go_on_when_the_other_shore_takes_over` and `a_shore_that_stands_by_refuses_what_it_cannot_do` failed. That takes no thief, so it is the worse bug.

**An independent check** saw `rotate`'s test fail without the refusal. A thief of the release key who signs 64 versions from a far higher number brings the refusal on, even with shore's own export, and the runbook's command for that key did not say so.
It does now. With `--withdraw-forgotten` the rotation keeps what it should (`nor_by_filling_the_window_from_a_far_higher_number`).

**Which of these are proved.**

- *A retired root.* One key signs two amendments for one place. Take two fleets, where the owner signed the first in one and the second in the other. A boat hears the same bytes in both, so it follows the thief in one.
- *A retired rollout key.* A crew signs a rollback on an island, before the rotation and unknown to it. A thief signs the same one afterwards. The bytes are the same, and the first must stand.
- *Forgotten releases.* Two fleets that differ only in a release which the boat has forgotten give the same export.
- *Standing by* is not proved, and both attempts failed. One more was not built: lists could bear shore's own signature too, which this thief lacks. Boats would have to check it, or their reports would still name the thief's lists. That is a new kind of list for every station.
- *The digest* is not proved either, and its fix was dropped, for the reason above. It only delays.

The digest has since been mended, and its two tests replaced: see [17.51](17.51-stages-hide-a-rollback-from-a-digest.md).
