# Bugs, and how they were found

## The first independent check

Someone who had written none of Driftnet listed its promises, built [the outside check](../outside-check) and read
`node` and `store` for ways to break them. All seven bugs below came from the reading. Each was shown by a test that
failed before its fix. Random faults found none of them: each needs two rare things at once.

| Bug | Harm | Fix | Test |
|---|---|---|---|
| Two releases could share a number (`publish --out`, or a shore that lost its disk), and a rollback named one hash | `rollback 2` succeeded while boats went on running the other version 2: promise 2 | A rollback forbids every release with its number and epoch | `a_rollback_forbids_every_release_with_that_number` |
| `stage` picked between such twins by hash | It could approve a model that the operator did not mean | It refuses | `a_number_that_two_releases_share_cannot_be_staged` |
| A swap was rolled back during the 5 s pause after a fallback failed to load | The folder was cleared out while `current` still pointed at it: promise 3 | A swap ends the pause | `current_outlives_a_swap_that_is_rolled_back_while_the_detector_is_ailing` |
| One failed read during a build looked like missing blocks, and was never tried again | A boat with the whole delta waited until a restart, or for a neighbour that had built it | It looks again after 3 minutes in which nothing arrives | `a_read_that_fails_once_does_not_stop_a_build_for_good` |
| A build adopted a folder whose removal was waiting in another lane | `check` ran on nothing, and a good release was marked as failed for good | No build begins during a removal | `a_version_wanted_again_while_it_is_being_removed_is_built_again` |
| Serving a block with a rotten index file called the model damaged | A neighbour's request made a boat step back from a sound model: promise 4 | The index is made again from the folder | `a_sound_version_is_served_though_its_index_has_rotted` |
| `import` refused a parcel whose manifest the boat had heard: "does not rise" | Manifests outrun bytes, so a crew could seldom hand over a delta | A known, live release is taken | `a_boat_that_knows_the_manifest_can_still_be_handed_the_delta` |

### Every run

| Binary | Seeds | Result |
|---|---|---|
| Before the fixes | 1, 2 | All kept. But deltas outran the 2 Mbps radio, so few boats swapped while faults lasted (15 kills aimed at a swap). The check now makes each model from its base, and runs at 10 Mbps. |
| After | 1, 2 | **Failed:** one daemon in each run died of SIGHUP, and so never caught up. Both were paused by the check, and both died within 6 ms of each other, as the shell that had started the runs in the background ended. Nothing else broke. |
| After, with the shell left open and the check unchanged | 1 to 4 | All kept: 594 kills (115 aimed at a swap), 99 pauses, 171 rotten files, 76 releases, 35 rollbacks. Caught up 22 to 54 s after healing. |
| Six faults planted in it | 3 | 8 of the 12 checks broke, at least one for each fault. |

After the fixes, `any_order_keeps_the_promises` passed 500 seeds of each of its three kinds, and `no_frame_stops_a_boat`
found no panic.

### Seen in the code, not tested and not fixed

- On a disk that has gone read-only, the swap and the mark fail for ever. The boat verifies its model and calls
  `activate` again every 5 s; after a rollback it does so with `current` still on the forbidden version.
- A fallback that no longer loads is tried every 5 s for ever. The boat does not fall further.
- A model that brings the computer down during `activate` leaves no mark, so it is tried again after every boot.
- Every live release's delta is kept, and fetched by a new boat, for ever. Shore also keeps every live version built.
- A captured boat can fill the 16 places for records being fetched with tags that do not exist. That slows any
  rollback that the boat did not catch in its first 3 s.
- On `links`, a replayed frame moves its sender's address to whoever replayed it, until the next true frame.
