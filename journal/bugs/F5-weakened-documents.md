# F5: earlier known bugs, and passages that were weakened after a failing run

An independent check found about 40 known bugs scattered over the journal, and about 25 such passages. Each is now mended, shown not to be a bug, or *listed*: in the README's known issues, with a test that is expected to fail.

## The known bugs

| What a boat runs | Outcome |
|---|---|
| A restart with an unsaved rollback, or a restored or wiped disk, runs that version | Mended by [A1](A1-old-disk.md). Listed where both places are lost |
| A revert takes over 30 s, and the detector is only stopped; `current` leads nowhere with no sound fallback | Listed: [K2](K2-nothing-to-revert-to.md) |
| A fallback that fails its last try is lost | Mended: it gets a try after each start, [A6](A6-restart-after-falling-further.md) |
| Steps back past a version that is not rolled back | Mended by [A14](A14-corruption-steps-back.md) and [A21](A21-older-rollback-steps-back.md). Listed for a failed `activate` in a revert: K2 |
| An `env -i` process escapes | Mended: [A18](A18-loader-without-environment.md) |
| A daemon that cannot read its config stops no detector | Mended: [A10](A10-no-radio-or-config.md) |
| An `activate` that alters every model reloads for ever | Not a bug. A disk can do the same, and must not cost a version: [A8](A8-blamed-for-the-computer.md) |
| The scrub reads the page cache | Reproduced, and mended: [L1](L1-the-scrub-read-the-page-cache.md) |
| Corruption between the last read and the detector's opening | Reproduced, and listed: [L5](L5-corrupt-as-it-is-opened.md) |
| A swap's note is lost with the one copy of the log that has it | Harmless since [R1](R1-a-version-that-the-disk-never-knew.md): with no note at all, a start takes it that the detector may have any newer version |
| A damaged model that never loaded is kept | Mended: [A25](A25-damaged-spare-model.md) |

| Shore and its commands | Outcome |
|---|---|
| `publish` waits for a rolled-back base | Mended: [C16](C16-publish-waits-in-vain.md) |
| A rollback leaves unsaved, and is audited as signed elsewhere | Mended by [C1](C1-a-refused-order-takes-effect.md) and [C14](C14-a-false-audit-log.md) |
| A power cut loses the entry of a record that was handed in | Mended by C14: `a_kill_never_parts_a_record_from_its_entry` |
| Audit entries pile up on a disk that takes no writes | Reproduced, and mended: [L2](L2-entries-pile-up-on-a-dead-disk.md) |
| An alert waits for a disk that hangs | Mended by [B10](B10-shore-cannot-go-on-and-tells-nobody.md): `when_shores_disk_fails_or_hangs` |
| Trouble is missed while a notification hangs | Mended: [F7](F7-trouble-while-a-try-hangs.md) |
| Sick releases that reach everyone | Each now alerts. Listed: [B8](B8-island-that-was-away.md), [K3](K3-a-late-fall-everywhere.md) and [L3](L3-the-same-evidence.md) |
| Good releases that are recalled; a version that silences its boats is not | Listed: L3. The second is held, and alerts: [B2](B2-dead-canaries.md) |
| A newer stage ends the watch on a version | Mended: [B6](B6-older-versions.md) |
| The forecast is off by over a fifth | See [F1](F1-the-dice.md) |

| Keys and attackers | Outcome |
|---|---|
| One or two captured boats stop a release | Mended by the floor. The slowdown is listed: [D5](D5-one-liar-stops-a-release.md) |
| A liar delays records | Mended for rollbacks: [D2](D2-a-rollback-put-off.md). Reproduced for a backlog, and listed: [L8](L8-a-liar-delays-a-backlog.md) |
| One that claims to be near a model holds it up | Mended: [D9](D9-a-false-route.md) |
| A retired root forks the chain; a retired rollout key rolls back | Reproduced, and listed: [L4](L4-a-stolen-key.md) |
| A thief of the rollout key fills memory and disks | Mended: [D4](D4-a-thiefs-records.md) |
| That thief holds recalls, or shadows a rollback | Reproduced, and listed: L4 |
| A rotation from a boat's export withdraws what that boat forgot | Reproduced, and listed: L4. `rotate` now refuses, unless it is told to or is given what was forgotten |
| A revoked boat reads and disturbs gossip | Reading is no bug: a boat that was away has no other key to learn of the revocation by. What it can disturb is bounded by D2 and [S1](S1-full-short-reminders.md) |
| A local user takes the radio's port | The boat now runs all the same, and opens the port when it can: A10. The rest is jamming. The threat model's line was stale |
| A ban is not told to shore | Not a bug: nothing promises it, no verdict needs it, and each boat finds the polluter for itself |
| `edges` now and then doubles the time | Still so: once in 170 seeds, 151 s for a median of 60 and 47 in peace. Most rounds had no sender: the election was stalled, which is D5 |

| Time and air | Outcome |
|---|---|
| The 15 minutes are missed, and five shipped scenarios miss their `[expect]`; pull beats the schedule on the harshest air | Listed: [E12](E12-the-15-minutes.md) |
| The marina of 150; a crowd's only relay on `links` | Mended: [E11](E11-a-slow-marina.md), [E5](E5-an-unfed-relay.md) |
| The cap, under pull | Refused: [E9](E9-caps-that-cannot-be-kept.md) |
| The cap, with 300 boats and 100 kbps left | Mended by [Y2](Y2-a-crowd-on-a-slow-channel-breaks-the-cap.md): 17.4% under 0.2 at worst, on eight seeds |
| The cap: 30.4% under 0.3 at a sense of 2 | Reproduced, and listed: [L7](L7-a-little-over-at-a-wide-sense.md) |
| The cap: two schedules side by side (4004892) | See [E3](E3-two-schedules.md). That story now keeps the cap on four seeds, but settles late: L8 |
| A backlog settles late (4001044) | In time on four seeds, with little to spare. Its like is [E7](E7-late-fleets.md) |
| A capped schedule that begins too slow stays so | Mended, and it has a test: `under_a_cap_a_pace_that_is_far_too_slow_must_be_found_twice` |
| A cached estimate creeps | Mended: [E10](E10-creeping-pace.md) |
| A stall of 25 ms teaches a false lesson | Not a bug. It costs some speed, once in 465 turns, and breaks no promise by itself |
| One small capped run in twelve takes twice as long | Not reproduced: of 60 seeds with a dozen boats under 0.3, the slowest took 207 s, for a median of 192 |
| 1,000 real daemons failed the rig's bound on lag | Not the program's fault: the bound judges the rig's radio. The results mark that run, and those that were not repeated. They have not been since |

## The passages

| Document | The weakening | Outcome |
|---|---|---|
| promises | More exceptions to promises 2 and 4 | Undone: none is granted |
| | The 30 s need a disk that is quick enough, more so for a corrupt factory version; a stop in place of a revert, as on a read-only disk; `current` may lead nowhere | These stay, and are listed: K2 |
| | An `activate` that alters the model is never given up | It stays, and is right: A8 |
| | The supervisor's gap for `env -i` | Undone |
| README, results | The 15 minutes are missed; a race's deadline follows the yardstick, and a miss exits 0 | Listed: E12. The README counts misses against 900 s |
| | The README dropped its list of faults | Undone: the known issues |
| | A captured boat can upset the elections | Listed: D5 |
| threat model | One captured boat holds up a release for as long as it talks | Undone: it cannot stop one |
| | Four defences hold only with `signed_talk`; a captured relay is believed for as long as it claims rounds | Listed: D5 |
| | A reminder takes nine minutes under a cap | Undone for a rollback: D2. Listed for a backlog: L8 |
| | Nothing limits a thief's records; nothing stops the taking of the port | Undone: D4, A10 |
| | Late liars recall one good release in eight, and the five further items | Listed: L3 |
| | A thief holds recalls | Listed: L4 |
| | A replayer gets half of a boat's frames | It stays, as a bound. Nobody is starved: [D1](D1-stolen-addresses.md) |
| | A liar stretches the forecast four times | It stays. A boat's progress is its own word, and nothing but the forecast rests on it |
| radio | "Set it to 0.29" | Listed: L7. It now takes 0.28 |
| | Two schedules can be over the cap | See E3 |
| | Pull gave 23% under 0.2; 58% under 0.5; 48% at 100 kbps | Undone |
| rollouts | A soak waits for every boat | It stays. That is the stricter rule: [B2](B2-dead-canaries.md), [B11](B11-too-little.md) |
| | A long storm, or three canaries that fall alone, recall a good version; a late fall of all recalls nothing | Listed: L3, K3 |
| | A rollback leaves unsaved after two seconds | Undone: it is confirmed only once some place has it, C1 |
| disk, operating | A disk must read 27 MB/s | Listed: K2 |
| | Nothing is confirmed while one copy of the log fails | Undone: C1 |
| | Two things are beyond the supervisor; log lines past a megabyte are dropped | They stay. No process can end another user's or a service's work, and a revert must not wait for a log |
| | The forecast is only "nearly always" right | See F1 |
