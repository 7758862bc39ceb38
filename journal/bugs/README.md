# Every bug since release 0.2.0, and its state

Independent checks on real daemons found most of these, and the project had recorded the rest. They are sorted by cause.
Of the 842, 632 are fixed, 93 are partly fixed, 78 are open, and 39 are limits that no station can avoid, or that break no promise.
A bug's file says how it showed, what caused it, what was tried, what is left of it, and which test shows it.
Most open bugs but those of causes 26, 34, 38 and 39 have a test that is expected to fail, among the Rust tests or in [verify/open-bugs](../../verify/open-bugs/README.md).
The files here whose names begin with a letter are about bugs from before that release.
[Another page](symptoms.md) says how each fault that is still real would show, and has some smaller ones that have no row here.

| Cause | Bug | State | Journal |
|---|---|---|---|
| 1. What the detector has loaded | A look back leaves a rolled-back model running | fixed | [1.1](1.1-a-look-back-loses-the-commands.md), [260](../260-the-record-of-the-detectors.md) |
| 1. What the detector has loaded | An unopenable data folder skips a released stop | fixed | [1.2](1.2-a-failed-start-skips-a-released-stop.md) |
| 1. What the detector has loaded | An unlabelled boat with a new data folder ignores a rollback | fixed | [1.3](1.3-an-unlabelled-boat-forgets-its-track.md) |
| 1. What the detector has loaded | A process left by `sudo` fails every later command | fixed | [1.5](1.5-a-leftover-process-bars-every-command.md) |
| 1. What the detector has loaded | A boat with no commands only moves `current` | fixed | [1.6](1.6-a-boat-with-no-commands.md) |
| 1. What the detector has loaded | A failed start stops the detector and nobody starts it | fixed | [1.4](1.4-a-failed-start-leaves-the-detector-off.md) |
| 1. What the detector has loaded | A health command that went with its detector brings no reload | fixed | [1.7](1.7-an-unrunnable-health-brings-no-reload.md) |
| 1. What the detector has loaded | `guard` passes a rolled-back `current` that came back | fixed | [2.5](2.5-an-unread-second-place-passes-a-rolled-back-version.md) |
| 1. What the detector has loaded | A restart forgets a rollback that neither place could save | partly fixed | [1.10](1.10-a-restart-forgets-an-unsaved-rollback.md), [33.6](33.6-a-read-only-disk-forgets-a-rollback.md) |
| 1. What the detector has loaded | A detector that starts by itself loads before anyone has listened for rollbacks | partly fixed | [1.11](1.11-the-guard-passes-before-the-daemon-has-listened.md) |
| 1. What the detector has loaded | After three crashes in a revert, a boat loads without listening | limit | [1.100](1.100-three-crashes-in-a-revert.md) |
| 1. What the detector has loaded | On a read-only disk, a detector with no `guard` restarts on the rolled-back model | limit | [1.101](1.101-current-on-a-read-only-disk.md) |
| 1. What the detector has loaded | A model that is corrupted as it loads runs for minutes | partly fixed | [1.9](1.9-corrupted-as-it-loads.md) |
| 1. What the detector has loaded | One failed swap refuses every later hold | fixed | [1.8](1.8-a-failed-swap-refuses-every-hold.md) |
| 1. What the detector has loaded | On a read-only disk, a detector that loads only `current` is stopped | limit | [1.101](1.101-current-on-a-read-only-disk.md) |
| 1. What the detector has loaded | A restart before a load is confirmed makes a boat step back | limit | [1.12](1.12-what-a-restart-cannot-know.md) |
| 1. What the detector has loaded | A daemon that has just started can stop a sound detector | partly fixed | [1.13](1.13-a-restart-in-a-revert-stops-the-fallback.md), [33.9](33.9-the-deputy-stops-a-sound-detector.md) |
| 1. What the detector has loaded | A rolled-back config's broken `activate` stays for good | fixed | [1.40](1.40-unproven-commands-stay-for-good.md) |
| 1. What the detector has loaded | A revert uses old commands while a config is set aside | fixed | [1.41](1.41-a-config-that-is-set-aside.md) |
| 1. What the detector has loaded | A set-aside config's commands outlive its rollback | fixed | [1.50](1.50-a-set-aside-configs-commands-outlive-its-rollback.md) |
| 1. What the detector has loaded | A withdrawn config's command runs for good | fixed | [1.51](1.51-a-withdrawn-configs-command-runs-for-good.md) |
| 1. What the detector has loaded | `guard` passes a corrupt model while the daemon runs | fixed | [1.52](1.52-guard-passes-a-corrupt-model.md) |
| 1. What the detector has loaded | A damaged nameplate leaves a rolled-back detector running | fixed | [1.53](1.53-a-damaged-nameplate-leaves-a-detector-running.md) |
| 1. What the detector has loaded | `guard` passes a rolled-back version while the daemon is still listening | fixed | [1.70](1.70-guard-passes-while-the-daemon-listens.md) |
| 1. What the detector has loaded | A detector that dies during a `check` is said to run, and is not reloaded | fixed | [1.71](1.71-a-detector-that-dies-during-a-check.md), [327](../327-health-beside-a-check.md) |
| 1. What the detector has loaded | A withdrawn config that failed takes the good commands with it | fixed | [1.80](1.80-a-withdrawn-config-takes-good-commands-with-it.md) |
| 1. What the detector has loaded | `guard` refuses a sound model for a stray file | fixed | [1.81](1.81-guard-refuses-a-sound-model-for-a-stray-file.md) |
| 1. What the detector has loaded | The deputies of several dead daemons all run `stop` | fixed | [1.102](1.102-several-deputies-run-stop-at-once.md) |
| 1. What the detector has loaded | Withdrawn commands leave their model running | fixed | [1.120](1.120-withdrawn-commands-leave-their-model-running.md) |
| 1. What the detector has loaded | A command that runs out of memory restarts the daemon | fixed |  |
| 2. Unknown taken for absent | One failed read drops the kept config | fixed | [2.1](2.1-one-failed-read-drops-the-kept-config.md) |
| 2. Unknown taken for absent | A lost data folder takes the released config and program with it | fixed | [2.2](2.2-a-lost-data-folder-takes-the-config-with-it.md) |
| 2. Unknown taken for absent | One failed read ends shore's hold | fixed | [2.3](2.3-shores-hold-is-lost-with-one-read-or-one-folder.md) |
| 2. Unknown taken for absent | A confirmed hold is lost with the data folder | fixed | [2.3](2.3-shores-hold-is-lost-with-one-read-or-one-folder.md) |
| 2. Unknown taken for absent | A reboot ends the crew's hold | fixed | [2.4](2.4-a-reboot-ends-the-crews-hold.md) |
| 2. Unknown taken for absent | `guard` and `recover` pass a version when the second place cannot be read | fixed | [2.5](2.5-an-unread-second-place-passes-a-rolled-back-version.md) |
| 2. Unknown taken for absent | A boat stops waiting between two changes of keys that it missed | fixed | [2.6](2.6-a-boat-gives-up-waiting-between-two-amendments.md) |
| 2. Unknown taken for absent | A boat that cannot transmit learns old rollbacks late | partly fixed | [2.7](2.7-a-mute-boat-waits-minutes-for-an-old-rollback.md) |
| 2. Unknown taken for absent | One bad inode condemns every version | fixed | [2.8](2.8-one-bad-inode-condemns-every-version.md) |
| 2. Unknown taken for absent | A disk that fails writes keeps a sound model from loading | fixed | [2.9](2.9-a-failing-sync-keeps-a-sound-model-from-loading.md) |
| 2. Unknown taken for absent | A data folder emptied at sea is never refilled | fixed | [2.10](2.10-an-emptied-data-folder-is-never-refilled.md) |
| 2. Unknown taken for absent | A damaged key file leaves a boat without a model | fixed | [2.11](2.11-a-damaged-key-leaves-a-boat-without-a-model.md) |
| 2. Unknown taken for absent | A spoilt note of an ended hold holds the boat for 12 hours | fixed | [2.12](2.12-a-spoilt-copy-of-an-ended-hold-holds-for-12-hours.md) |
| 2. Unknown taken for absent | An old or doubly damaged data folder makes a boat step back | open | [2.13](2.13-what-is-left-open.md), [320](../320-fixes-that-cost-more-than-their-bugs.md) |
| 2. Unknown taken for absent | The factory version runs while a lost model is rebuilt | partly fixed | [2.14](2.14-the-factory-version-runs-on-the-way-back.md), [320](../320-fixes-that-cost-more-than-their-bugs.md) |
| 2. Unknown taken for absent | A forgotten fallback stays damaged | partly fixed | [19.12](19.12-a-forgotten-fallback-stays-damaged.md) |
| 2. Unknown taken for absent | The reserve for rollbacks does not work on btrfs or ZFS | partly fixed | [2.45](2.45-no-reserve-on-btrfs.md) |
| 2. Unknown taken for absent | After three rollbacks a boat reverts to the factory model, and a held boat stays on it | fixed | [2.44](2.44-three-rollbacks-lead-to-the-factory-model.md) |
| 2. Unknown taken for absent | Another fleet's second place gives a boat its commands and its hold | fixed | [2.43](2.43-a-foreign-second-place-gives-its-commands.md) |
| 2. Unknown taken for absent | An emptied data folder drops the kept config at the next start | fixed | [2.42](2.42-an-emptied-data-folder-drops-the-kept-config.md) |
| 2. Unknown taken for absent | A hold that ended under 0.2.0 returns after a reboot | fixed | [2.41](2.41-an-ended-hold-returns.md) |
| 2. Unknown taken for absent | A look back to 0.2.0 runs a version that only a summary had rolled back | fixed | [2.40](2.40-a-look-back-forgets-a-summarys-rollback.md), [318](../318-what-an-older-program-leaves.md) |
| 2. Unknown taken for absent | A withdrawal breaks a confirmed hold | fixed | [2.50](2.50-a-withdrawal-breaks-a-hold.md) |
| 2. Unknown taken for absent | Another boat's second place ends a hold | fixed | [2.51](2.51-another-boats-second-place-ends-a-hold.md) |
| 2. Unknown taken for absent | A slow second place loses the crew's hold to an old data folder | fixed | [2.52](2.52-a-slow-second-place-loses-the-crews-hold.md) |
| 2. Unknown taken for absent | A rotation undoes a rollback that a summary proved | fixed | [2.53](2.53-a-rotation-undoes-a-summarys-rollback.md), [358](../358-a-summary-spreads-as-a-rollback-does.md) |
| 2. Unknown taken for absent | A reboot moves a held boat to another version | fixed | [2.54](2.54-recover-moves-a-held-boat.md) |
| 2. Unknown taken for absent | `guard` and `recover` pass a version if the second disk is not there | fixed | [2.55](2.55-a-second-disk-that-is-not-there.md) |
| 2. Unknown taken for absent | A held boat stays on the factory model after its own is repaired | fixed | [2.70](2.70-a-held-boat-stays-on-the-factory-model.md), [326](../326-a-hold-names-a-version.md) |
| 2. Unknown taken for absent | A multicast radio that returns under its old index stays deaf | fixed | [2.71](2.71-a-multicast-radio-returns-deaf.md) |
| 2. Unknown taken for absent | A sister's data folder drops the kept config | fixed | [2.80](2.80-a-sisters-data-folder-drops-the-kept-config.md) |
| 2. Unknown taken for absent | A displaced version breaks a later hold | fixed | [2.85](2.85-a-displaced-version-breaks-a-later-hold.md) |
| 2. Unknown taken for absent | A restart moves a boat that is held on its fallback | fixed | [2.86](2.86-a-restart-moves-a-boat-that-is-held-on-its-fallback.md), [326](../326-a-hold-names-a-version.md) |
| 2. Unknown taken for absent | A sister's data folder brings her stages, and ends a hold | fixed | [2.100](2.100-a-sisters-data-folder.md) |
| 2. Unknown taken for absent | A held boat does not return to its version, in three ways | fixed | [2.101](2.101-a-held-boat-does-not-return.md) |
| 2. Unknown taken for absent | A sister's data folder makes a boat run a track whose label it never had | fixed | [2.100](2.100-a-sisters-data-folder.md) |
| 2. Unknown taken for absent | A sister's data folder skips `check`, or leaves the boat with no model | fixed | [2.100](2.100-a-sisters-data-folder.md) |
| 2. Unknown taken for absent | A sister's data folder and a slow second place move a held boat | fixed | [2.100](2.100-a-sisters-data-folder.md) |
| 2. Unknown taken for absent | A data folder from a sister on 0.2.0 runs an unstaged model | partly fixed | [2.100](2.100-a-sisters-data-folder.md) |
| 2. Unknown taken for absent | A hold that arrives during a swap is saved with the old version | fixed | [2.120](2.120-a-hold-in-a-swap.md) |
| 2. Unknown taken for absent | An old data folder's ended hold moves a later one to the older version | fixed | [2.121](2.121-an-ended-lease-caps-a-hold.md) |
| 2. Unknown taken for absent | A held boat moves on a track that was added after its hold | fixed | [420](../420-a-hold-belongs-to-the-boat.md) |
| 2. Unknown taken for absent | The rollback of an old version moves a held boat | fixed | [2.175](2.175-an-old-rollback-moves-a-held-boat.md) |
| 2. Unknown taken for absent | A boat that is enrolled again disowns its running detector | fixed | [2.100](2.100-a-sisters-data-folder.md) |
| 2. Unknown taken for absent | The upgrade from 0.2.0 steps a boat back after a rotation | fixed | [2.100](2.100-a-sisters-data-folder.md) |
| 2. Unknown taken for absent | A mute boat behind a gateway loads a rolled-back version | partly fixed | [2.140](2.140-no-summary-crosses-the-backhaul.md) |
| 3. The 30 seconds | The launcher puts off stop on a hung disk | fixed | [3.1](3.1-the-launcher-puts-off-stop.md), [261](../261-a-deputy-keeps-the-deadline.md) |
| 3. The 30 seconds | A daemon started by root never runs stop on a hung disk | fixed | [3.2](3.2-root-never-runs-stop.md) |
| 3. The 30 seconds | A switch on one track makes another's revert late | fixed | [3.3](3.3-a-switch-delays-anothers-revert.md) |
| 3. The 30 seconds | Two large reverts at once are late on a slow disk | limit | [3.100](3.100-two-large-reverts-at-once.md) |
| 3. The 30 seconds | A long `check` delays the fallback | limit | [3.101](3.101-a-long-check-delays-the-fallback.md) |
| 3. The 30 seconds | After corruption, an unloadable fallback leads to no older one | fixed | [3.50](3.50-after-corruption-no-older-fallback.md) |
| 4. Upgrades | A kept program that takes the boat down is never left | fixed | [4.1](4.1-a-program-that-takes-the-computer-down-is-never-left.md) |
| 4. Upgrades | A deaf boat that restarts never looks back | fixed | [4.2](4.2-a-deaf-boat-that-restarts-never-looks-back.md) |
| 4. Upgrades | Two rollbacks send a boat past its last good config | fixed | [4.3](4.3-two-rollbacks-send-a-boat-past-its-last-good-config.md) |
| 4. Upgrades | A boat that loses a label drops its config at a restart | fixed | [4.4](4.4-a-lost-label-drops-the-config.md) |
| 4. Upgrades | An upgrade passes its trial though the boat no longer relays | partly fixed | [4.44](4.44-a-trial-passes-a-boat-that-does-not-relay.md), [319](../319-a-trial-needs-a-control.md) |
| 4. Upgrades | A failing config trial gets a good model blamed | fixed | [4.5](4.5-a-config-on-trial-gets-a-good-model-blamed.md) |
| 4. Upgrades | A boat that lost a label fails every trial | fixed | [4.31](4.31-a-boat-that-lost-a-label-fails-every-trial.md) |
| 4. Upgrades | Trials put off the reload of a dead detector | fixed | [4.32](4.32-trials-put-off-a-reload.md) |
| 4. Upgrades | A full disk is blamed on the release on trial | fixed | [4.6](4.6-a-trial-is-blamed-for-the-boats-own-fault.md) |
| 4. Upgrades | A missing program blames the new version | fixed | [4.20](4.20-a-missing-program-blames-the-new-version.md) |
| 4. Upgrades | Of two versions that fail in one outage, only the last is tried again | fixed | [4.9](4.9-a-second-failure-hides-the-first.md) |
| 4. Upgrades | A program that crashes after its trial is tried for ever | fixed | [4.7](4.7-a-program-that-crashes-after-its-trial-is-tried-for-ever.md) |
| 4. Upgrades | A boat beside shore looks back | fixed | [4.8](4.8-a-boat-beside-shore-looks-back.md) |
| 4. Upgrades | A new track's first model runs with no stage | fixed | [4.45](4.45-a-new-tracks-first-model-has-no-stage.md) |
| 4. Upgrades | A boat never steps back from a version that crashes it within a minute | open | [4.46](4.46-no-step-back-from-crashes.md) |
| 4. Upgrades | A confirmed `retry` that arrives during a failing try is lost | fixed | [4.30](4.30-a-retry-during-a-failing-try.md) |
| 4. Upgrades | A rotation during a config's trial sends a false `no_model` | fixed | [4.47](4.47-a-rotation-in-a-trial-pages-no-model.md) |
| 4. Upgrades | A config that knocks the detector out is tried for ever | fixed | [4.42](4.42-a-config-that-wedges-the-detector-is-tried-for-ever.md) |
| 4. Upgrades | A rollback returns to a config that was left for deafness | fixed | [4.41](4.41-a-rollback-returns-to-a-release-that-was-left.md) |
| 4. Upgrades | A stale second copy of the slots wins after a return to the old package | fixed | [4.43](4.43-a-stale-second-copy-of-the-slots-wins.md) |
| 4. Upgrades | Repeated trials keep a model waiting | fixed | [4.40](4.40-repeated-trials-keep-a-model-waiting.md) |
| 4. Upgrades | A config that drops the score passes its trial | fixed | [4.50](4.50-a-config-that-drops-the-score-passes.md) |
| 4. Upgrades | A config whose command takes the boat down is never left | partly fixed | [4.51](4.51-a-configs-command-takes-the-boat-down.md) |
| 4. Upgrades | Two rollbacks with no restart send a boat past its last good config | fixed | [4.52](4.52-two-rollbacks-with-no-restart.md) |
| 4. Upgrades | A track's first model is blamed for a detector that is down | partly fixed | [4.80](4.80-a-first-model-is-blamed-for-a-detector-that-is-down.md) |
| 4. Upgrades | One track's crashes cost another its sound version | fixed | [4.46](4.46-no-step-back-from-crashes.md) |
| 4. Upgrades | A newer version's crashes make boats step back from the sound one | fixed | [4.46](4.46-no-step-back-from-crashes.md) |
| 4. Upgrades | A lone boat never returns after three power cuts | fixed | [4.46](4.46-no-step-back-from-crashes.md) |
| 4. Upgrades | A boat steps back to no model, or to an old config for good | fixed | [4.100](4.100-a-step-back-with-no-way-to-return.md) |
| 4. Upgrades | A step back breaks a confirmed hold | fixed | [4.101](4.101-a-step-back-breaks-a-hold.md) |
| 4. Upgrades | One failed load undoes a step back | fixed | [4.102](4.102-one-failed-load-undoes-a-step-back.md) |
| 4. Upgrades | A passing read error is blamed on the version | fixed | [4.103](4.103-a-read-error-is-blamed-on-the-version.md) |
| 4. Upgrades | A look back deletes the last good config | fixed | [4.104](4.104-a-look-back-deletes-a-good-config.md) |
| 4. Upgrades | A boat that lost a label never returns to its repaired model | fixed | [4.105](4.105-a-lost-label-bars-a-repaired-model.md) |
| 4. Upgrades | Corruption drops a kept config | partly fixed | [4.106](4.106-corruption-drops-a-kept-config.md) |
| 4. Upgrades | A look back judges the model by an outdated `health` | fixed | [4.107](4.107-a-look-back-uses-an-old-health.md) |
| 4. Upgrades | A held boat looks back | limit | [4.108](4.108-a-held-boat-looks-back.md) |
| 4. Upgrades | Three rollbacks at once, or crashes, send a boat past its last good config | fixed | [4.109](4.109-past-the-last-good-config.md) |
| 4. Upgrades | A boat deletes the config that it is about to try | fixed | [4.110](4.110-a-boat-deletes-the-config-that-it-is-about-to-try.md) |
| 4. Upgrades | A damaged config that stays in force is reported as stopped | partly fixed | [4.120](4.120-a-damaged-config-is-reported-as-stopped.md) |
| 4. Upgrades | Three clean stops count as an `activate` that takes the boat down | open | [4.121](4.121-clean-stops-count-against-an-activate.md) |
| 4. Upgrades | A sound cap that is sent during a delivery fails its trial | fixed | [433](../433-a-trial-is-timed-by-the-radio-it-runs-on.md) |
| 4. Upgrades | An `activate` that reboots the boat in order is never put off | fixed | [4.121](4.121-clean-stops-count-against-an-activate.md) |
| 4. Upgrades | A held boat does not return to its repaired program without shore | fixed | [4.106](4.106-corruption-drops-a-kept-config.md) |
| 4. Upgrades | A lone boat uses up its trials on a damaged program | fixed | [4.106](4.106-corruption-drops-a-kept-config.md) |
| 4. Upgrades | A held boat does not return to its repaired program once a newer one is staged | fixed | [4.106](4.106-corruption-drops-a-kept-config.md) |
| 5. Healthy by default | Boats that boot into a release are always healthy | fixed | [5.1](5.1-a-boat-boots-into-a-release.md) |
| 5. Healthy by default | Light haze passes canaries that have collapsed | fixed | [5.2](5.2-a-haze-excuses-a-collapse.md) |
| 5. Healthy by default | The last stage passes with a fifth of the fleet sick | fixed | [5.3](5.3-the-last-stage-passes-sick.md) |
| 5. Healthy by default | A sick release that goes to every boat in a storm passes | partly fixed | [5.4](5.4-straight-to-every-boat-in-a-storm.md) |
| 5. Healthy by default | Changing weather lets a sick release pass | partly fixed | [5.5](5.5-the-scores-meet.md) |
| 5. Healthy by default | After a rollback stages pass with no soak | fixed | [5.6](5.6-no-soak-after-a-rollback.md) |
| 5. Healthy by default | A repeated stage is healthy at once | fixed | [5.7](5.7-a-repeated-stage-is-healthy.md) |
| 5. Healthy by default | A share that has not soaked is called healthy | fixed | [5.6](5.6-no-soak-after-a-rollback.md), [5.8](5.8-a-stage-passes-without-its-boats.md) |
| 5. Healthy by default | An overdue stage passes on a mere majority | fixed | [5.8](5.8-a-stage-passes-without-its-boats.md) |
| 5. Healthy by default | A rollout begun before the first scores never watches them | fixed | [5.9](5.9-the-score-is-not-watched.md) |
| 5. Healthy by default | A health with many metrics hides the score | fixed | [5.10](5.10-many-metrics-hide-the-score.md) |
| 5. Healthy by default | An error message is read as a perfect score | fixed | [5.11](5.11-an-error-is-a-perfect-score.md) |
| 5. Healthy by default | An error that ends in a percentage is a perfect score | fixed | [5.11](5.11-an-error-is-a-perfect-score.md) |
| 5. Healthy by default | A perfect score with a label recalls a good release | fixed | [5.11](5.11-an-error-is-a-perfect-score.md) |
| 5. Healthy by default | A lone metric is also judged as the score | fixed | [5.12](5.12-a-lone-metric-is-also-the-score.md) |
| 5. Healthy by default | Boats on 0.2.0 with no score show a false fault under a new shore | open | [5.32](5.32-an-old-boat-shows-a-false-fault.md) |
| 5. Healthy by default | A score of 0 beside `errors=0` is hidden, and the release passes | fixed | [5.30](5.30-a-score-that-equals-a-metric-is-hidden.md) |
| 5. Healthy by default | A lone metric that once exceeds 1 is judged as the score | fixed | [5.31](5.31-a-lone-metric-above-one.md) |
| 5. Healthy by default | A stage of five passes with one dead canary | fixed | [6.132](6.132-a-stage-of-five-passes-with-a-dead-canary.md), [30.5](30.5-a-stage-passes-on-one-boat.md) |
| 5. Healthy by default | A later number is taken for the score that `health` names | fixed | [460](../460-which-number-is-the-score.md) |
| 5. Healthy by default | A class's score hides the model's, in pairs or in nested YAML | fixed | [460](../460-which-number-is-the-score.md) |
| 5. Healthy by default | A part's score counts if it is the closing JSON object, or stands under a title. Left: parts that are printed exactly as a log would be, as `front score=` and then `rear score=` | partly fixed | [460](../460-which-number-is-the-score.md) |
| 5. Healthy by default | A long JSON report has no score | fixed | [460](../460-which-number-is-the-score.md) |
| 6. Evidence and its release | Two newer stages blind shore to a late fall | fixed | [6.1](6.1-newer-stages-hide-a-late-fall.md) |
| 6. Evidence and its release | A quick fix is measured against the sick release | fixed | [6.2](6.2-a-quick-fix-hides-behind-the-last.md) |
| 6. Evidence and its release | A release that silences its boats can escape recall | fixed | [6.4](6.4-a-newer-release-ends-silence.md) |
| 6. Evidence and its release | A newer download delays a recall | fixed | [6.11](6.11-a-newer-download-delays-a-recall.md) |
| 6. Evidence and its release | A release that kills its canaries takes the last one with it | fixed | [6.3](6.3-silence-recalls-the-fallback.md) |
| 6. Evidence and its release | A rollback in poor weather recalls the fallback too | fixed | [6.5](6.5-weather-recalls-the-fallback.md) |
| 6. Evidence and its release | The last boat on a good version gets it recalled | fixed | [6.6](6.6-the-last-boat-recalls-a-version.md) |
| 6. Evidence and its release | The last rollout's metric recalls a good release | fixed | [6.7](6.7-the-last-rollouts-metric.md) |
| 6. Evidence and its release | Ending a holdback by hand resets the drop | fixed | [6.8](6.8-a-stage-resets-the-rules.md) |
| 6. Evidence and its release | Held back canaries blame the next release | fixed | [6.9](6.9-held-back-canaries-blame-the-next.md) |
| 6. Evidence and its release | Canaries that hear late are compared with nobody | fixed | [6.10](6.10-late-canaries-have-no-controls.md) |
| 6. Evidence and its release | A sound boat is sometimes called unhealthy | partly fixed | [6.133](6.133-one-frame-makes-a-mate.md), [run 9412](../checks.md#twelve-runs-on-f7173dfe) |
| 6. Evidence and its release | A quick fix is measured against a sick release that reached every boat | partly fixed | [6.21](6.21-a-fix-hides-behind-a-release-for-everyone.md) |
| 6. Evidence and its release | An earlier haze excuses a collapse | fixed | [6.22](6.22-an-earlier-haze-excuses-a-collapse.md) |
| 6. Evidence and its release | A sick version is not recalled once its fix is rolled back | fixed | [6.23](6.23-a-sick-fallback-is-never-recalled.md) |
| 6. Evidence and its release | A rule that an order named is dropped by the next | fixed | [6.24](6.24-a-named-rule-is-dropped.md) |
| 6. Evidence and its release | A stage passes without a pinned canary that is on hold | fixed | [6.25](6.25-a-held-pinned-canary-is-not-awaited.md) |
| 6. Evidence and its release | A new metric takes its baseline on a sick release | fixed | [6.26](6.26-a-new-metric-has-a-sick-baseline.md) |
| 6. Evidence and its release | A good release that begins to print a score never passes | fixed | [6.27](6.27-a-release-that-adds-a-score-never-passes.md) |
| 6. Evidence and its release | A metric that is named late stops a good rollout | partly fixed | [6.28](6.28-a-late-metric-stops-the-rollout.md) |
| 6. Evidence and its release | A score that went with a new program or config recalls the model | fixed | [6.29](6.29-a-lost-score-recalls-the-model.md) |
| 6. Evidence and its release | One power cut delays a switch | fixed | [6.40](6.40-one-power-cut-delays-a-switch.md) |
| 6. Evidence and its release | An extra draw makes the demo late | fixed | [6.41](6.41-an-extra-draw-makes-the-demo-late.md) |
| 6. Evidence and its release | A rollback of the version before excuses a collapse in the soak | fixed | [6.50](6.50-a-rollback-excuses-a-collapse.md) |
| 6. Evidence and its release | A metric that is named late blames the weather on the canaries | fixed | [6.51](6.51-a-late-metric-blames-the-weather.md) |
| 6. Evidence and its release | A score that went with a restart recalls the model two minutes later | fixed | [6.52](6.52-a-lost-score-is-taken-for-no-health.md) |
| 6. Evidence and its release | A dip in the soak makes a later storm recall a good release | fixed | [6.53](6.53-a-dip-dates-a-later-storm.md) |
| 6. Evidence and its release | A squall over the pinned canaries of a complete rollout recalls it | fixed | [6.54](6.54-a-squall-over-pinned-canaries.md) |
| 6. Evidence and its release | `stage` at the same share forgets the pinned canary | fixed | [6.55](6.55-a-stage-forgets-the-pin.md) |
| 6. Evidence and its release | A confirmed `--exclude` is lost by the next `rollout` | fixed | [6.56](6.56-an-exclusion-is-lost.md) |
| 6. Evidence and its release | A rule that is named in the last stage goes when the rollout completes | fixed | [6.57](6.57-a-rule-of-the-last-stage-is-dropped.md) |
| 6. Evidence and its release | `import`'s own advice gives a labelled release to the whole fleet | fixed | [6.60](6.60-a-rotation-loses-a-versions-labels.md) |
| 6. Evidence and its release | A rollout's labels are confirmed and ignored beside a stage that is being saved | fixed | [6.70](6.70-a-rollout-beside-a-stage.md) |
| 6. Evidence and its release | A backup's old rules replace those of a later stage | fixed | [6.71](6.71-a-backups-rules-outrank-a-later-stage.md) |
| 6. Evidence and its release | A new command resets a version's rules at a shore on 0.2.0 | fixed | [6.72](6.72-an-old-shore-gets-default-rules.md) |
| 6. Evidence and its release | A rotation loses a version's labels at a restored or upgraded shore | fixed | [6.73](6.73-the-log-lacks-a-voided-stages-labels.md) |
| 6. Evidence and its release | A pin is confirmed and ignored if no stage below 100% follows | fixed | [6.74](6.74-a-late-pin-is-ignored.md) |
| 6. Evidence and its release | A repeated `rollout` tells the first that it was replaced | fixed | [6.75](6.75-a-repeated-rollout-counts-as-another.md) |
| 6. Evidence and its release | A holdback never ends once all the other boats have moved on | fixed | [6.76](6.76-a-holdback-never-ends.md) |
| 6. Evidence and its release | A reused number clears a boat that has heard a list and not the rotation | fixed | [6.77](6.77-a-reused-number-clears-a-boat.md) |
| 6. Evidence and its release | The holdback of a track's first model leaves boats with no model | fixed | [6.78](6.78-a-first-model-is-held-back.md) |
| 6. Evidence and its release | A warning's advice ends the holdback | fixed | [6.79](6.79-a-warnings-advice-ends-the-holdback.md) |
| 6. Evidence and its release | A repeated rollout completes at once while its version alerts | fixed | [6.130](6.130-a-repeated-rollout-completes-beside-an-alert.md) |
| 6. Evidence and its release | `--metric NAME:off` is confirmed for a metric that nothing watches | fixed | [6.131](6.131-an-unwatched-metric-is-switched-off.md) |
| 6. Evidence and its release | A repeated stage for everyone drops its pin | fixed | [6.74](6.74-a-late-pin-is-ignored.md) |
| 6. Evidence and its release | A thief's labels outlast the rotation that voids its stage | limit | [6.73](6.73-the-log-lacks-a-voided-stages-labels.md) |
| 6. Evidence and its release | A last stage with a new pin and a holdback can never be signed | fixed | [6.74](6.74-a-late-pin-is-ignored.md) |
| 6. Evidence and its release | Widening a stage to 100% by hand drops a pin that it names | fixed | [6.74](6.74-a-late-pin-is-ignored.md) |
| 7. Thin evidence | A late sickness with no holdback only alerts | partly fixed | [7.1](7.1-a-late-fall-only-alerts.md), [306](../306-falls-beside-steady-neighbours.md) |
| 7. Thin evidence | A sickness of a few boats only alerts | partly fixed | [7.2](7.2-a-sick-island-only-alerts.md) |
| 7. Thin evidence | Small fleets miss many sick releases | partly fixed | [7.11](7.11-small-fleets-have-no-holdback.md), [308](../308-small-fleets-and-what-stays-open.md) |
| 7. Thin evidence | Power cuts hide a release's crashes in the last stage | partly fixed | [7.3](7.3-power-cuts-excuse-crashes-for-ever.md) |
| 7. Thin evidence | A release that keeps `health` from running can escape recall | partly fixed | [7.4](7.4-a-release-stops-health.md) |
| 7. Thin evidence | Shore only waits if it has no boats to compare with | partly fixed | [7.5](7.5-a-straggler-holds-up-a-recall.md), [7.2](7.2-a-sick-island-only-alerts.md) |
| 7. Thin evidence | Some recalls are slower than in 0.1.0 | partly fixed | [7.6](7.6-verdicts-slower-than-before.md) |
| 7. Thin evidence | A gate lets crashes of pinned boats recall | fixed | [7.7](7.7-a-gate-lets-pinned-crashes-recall.md), [307](../307-a-fresh-lot-confirms-a-fault.md) |
| 7. Thin evidence | Unrelated crashes of the canaries recall a good release | partly fixed | [7.8](7.8-reboots-of-the-canaries.md) |
| 7. Thin evidence | A storm recalls a good release that every boat runs | open | [L3](L3-the-same-evidence.md) |
| 7. Thin evidence | Boats that sail out of range recall a good release | partly fixed | [7.9](7.9-an-outage-recalls-a-release.md) |
| 7. Thin evidence | An uneven storm recalls a good release | open | [7.13](7.13-an-uneven-storm.md) |
| 7. Thin evidence | Captured boats recall a good release | open | [L3](L3-the-same-evidence.md) |
| 7. Thin evidence | Captured or absent canaries hold up a good release | partly fixed | [7.6](7.6-verdicts-slower-than-before.md) |
| 7. Thin evidence | Slow reports lengthen a short soak | open | [7.14](7.14-slow-reports-lengthen-a-soak.md) |
| 7. Thin evidence | A storm that begins as a stage switches recalls a good release | partly fixed | [7.10](7.10-a-storm-at-the-switch-recalls.md), [332](../332-mates-are-measured-from-one-baseline.md) |
| 7. Thin evidence | A rollback of an older version in a storm recalls the next | fixed | [7.16](7.16-a-rollback-in-a-storm-recalls-another.md) |
| 7. Thin evidence | A newer rollout ends the holdback, and a late sickness is missed | fixed | [7.12](7.12-a-newer-rollout-ends-the-holdback.md) |
| 7. Thin evidence | A gate or a pause saves a release that crashes its canaries | partly fixed | [7.15](7.15-a-gate-saves-a-release-that-crashes.md) |
| 7. Thin evidence | A late storm that spares a few boats recalls a good release | fixed | [7.17](7.17-a-late-storm-spares-the-held-boats.md) |
| 7. Thin evidence | A fleet with a past gets more wrong or stuck verdicts than the aim | partly fixed | [348](../348-a-fleet-with-a-past.md) |
| 7. Thin evidence | Short soaks take longer than the tests of 0.1.0 allowed | open | [362](../362-the-old-demands.md) |
| 7. Thin evidence | A squall just after a revert recalls the good fallback | fixed | [441](../441-no-sample-is-chosen-by-its-value.md) |
| 7. Thin evidence | A slow `check` recalls good releases | fixed | [441](../441-no-sample-is-chosen-by-its-value.md), [521](../521-the-boats-around-a-fall.md) |
| 7. Thin evidence | A late sickness of scattered boats is never recalled. Left: boats with no positions, or no holdback | partly fixed | [442](../442-a-late-sickness-of-some-boats.md), [521](../521-the-boats-around-a-fall.md) |
| 7. Thin evidence | A late sickness of one island is taken for a storm | limit | [442](../442-a-late-sickness-of-some-boats.md) |
| 7. Thin evidence | One captured control recalls a good release | fixed | [443](../443-five-smaller-faults-of-the-verdict.md) |
| 7. Thin evidence | A widened stage is never judged beside its steady boats | fixed | [443](../443-five-smaller-faults-of-the-verdict.md) |
| 7. Thin evidence | A sickness of a tenth of 900 boats is held for ever | fixed | [443](../443-five-smaller-faults-of-the-verdict.md) |
| 7. Thin evidence | A sick island that missed the rollout stays sick for twelve minutes | fixed | [443](../443-five-smaller-faults-of-the-verdict.md) |
| 7. Thin evidence | Noise beside a baseline of one sample recalls a good release | fixed | [443](../443-five-smaller-faults-of-the-verdict.md) |
| 8. Stages as shares | A pause in the last stage is forgotten | fixed | [8.2](8.2-a-pause-in-the-last-stage.md) |
| 8. Stages as shares | A repeated pipeline undoes a pause | fixed | [8.3](8.3-a-repeated-pipeline-undoes-a-pause.md) |
| 8. Stages as shares | A staged boat is said to be excluded | fixed | [8.4](8.4-a-staged-boat-is-called-excluded.md) |
| 8. Stages as shares | Revoked boats fill a stage's share | fixed | [8.5](8.5-revoked-boats-fill-a-share.md) |
| 8. Stages as shares | The holdback's end stages newly labelled boats | fixed | [8.6](8.6-a-holdback-ends-for-other-boats.md) |
| 8. Stages as shares | A rotation silently voids a repeated stage | fixed | [21.5](21.5-a-rotation-voids-stages-silently.md) |
| 8. Stages as shares | Enrolling boats stops a rollout in doubt | fixed | [8.7](8.7-enrolling-stops-a-rollout.md) |
| 8. Stages as shares | A stuck last stage cannot be promoted | fixed | [8.1](8.1-a-stuck-last-stage.md) |
| 8. Stages as shares | A rollout is called complete without naming who is held back | fixed | [8.8](8.8-complete-hides-the-holdback.md) |
| 8. Stages as shares | A pause with no rollout is hidden | fixed | [8.30](8.30-a-pause-with-no-rollout-is-hidden.md) |
| 8. Stages as shares | A follower on 0.2.0 ends a pause | fixed | [8.31](8.31-an-old-follower-ends-a-pause.md) |
| 8. Stages as shares | `rollout --wait` exits 0 for a replaced rollout, once its beginning is archived | fixed | [8.40](8.40-a-wait-loses-its-archived-plan.md) |
| 8. Stages as shares | A rollout straight to 100% gives no warning | fixed | [8.41](8.41-no-warning-without-canaries.md) |
| 8. Stages as shares | `rollout --wait` exits 0 for a last stage that was never found healthy | fixed | [8.42](8.42-a-promoted-rollout-passes-for-healthy.md) |
| 8. Stages as shares | A repeated `rollout` at a leader on 0.2.0 ends a pause | fixed | [8.31](8.31-an-old-follower-ends-a-pause.md), [411](../411-shores-meet-only-the-last-release.md) |
| 9. Duties in memory | A restart forgets a decided recall | fixed | [9.1](9.1-a-restart-forgets-a-recall.md) |
| 9. Duties in memory | A new leader promotes a version that was found sick | fixed | [9.1](9.1-a-restart-forgets-a-recall.md) |
| 9. Duties in memory | A withdrawal at a follower is never entered | fixed | [9.2](9.2-a-withdrawal-is-never-entered.md) |
| 9. Duties in memory | A restart drops the entry of a rollback from a boat | fixed | [9.3](9.3-a-restart-drops-an-entry.md) |
| 9. Duties in memory | A rollback given again at shore is not audited | fixed | [9.4](9.4-a-repeated-rollback-is-not-audited.md) |
| 9. Duties in memory | A stop within the minute is never notified | fixed | [9.5](9.5-a-brief-stop-is-never-notified.md) |
| 9. Duties in memory | Each shore gives a boat's trouble its own id | partly fixed | [9.6](9.6-each-shore-makes-its-own-id.md) |
| 9. Duties in memory | A new shore sends old notifications again | fixed | [9.7](9.7-a-new-shore-sends-old-notifications.md) |
| 9. Duties in memory | Waiting notifications can be lost | fixed | [9.8](9.8-waiting-notifications-are-lost.md) |
| 9. Duties in memory | A boat's log counts as received before it is saved | fixed | [9.9](9.9-a-log-counts-before-it-is-saved.md) |
| 9. Duties in memory | A shore that is lost during `publish` uses up the number | open | [275](../275-duties-come-from-the-log.md) |
| 9. Duties in memory | Each restart of shore begins the 15 minutes of `unreverted` again | fixed | [9.20](9.20-a-restart-puts-off-unreverted.md) |
| 9. Duties in memory | A new outage gets an old notification's id | fixed | [9.40](9.40-a-new-outage-has-an-old-id.md) |
| 9. Duties in memory | A new alert pauses the rollout at a shore on 0.2.0 | fixed | [9.41](9.41-a-new-alert-pauses-an-old-shore.md) |
| 9. Duties in memory | An old second place sends archived notifications again, under their old ids | limit | [9.21](9.21-an-old-second-place-repeats-notifications.md) |
| 9. Duties in memory | A boat that last had no model is never notified as unreverted | fixed | [9.30](9.30-no-model-hides-unreverted.md) |
| 9. Duties in memory | A request to the API puts a bare line into the daemon's log | fixed | [9.31](9.31-a-bare-line-in-the-log.md) |
| 10. The order of the log | A revocation at a cut-off shore is lost | fixed | [10.1](10.1-a-late-revocation-is-lost.md), [280](../280-a-late-entry-goes-last.md) |
| 10. The order of the log | An old second place brings back a revoked token | fixed | [10.2](10.2-an-old-log-revives-a-token.md), [281](../281-when-a-token-is-trusted.md) |
| 10. The order of the log | A refilled etcd brings back a revoked token | fixed | [10.2](10.2-an-old-log-revives-a-token.md), [281](../281-when-a-token-is-trusted.md) |
| 10. The order of the log | A revocation by name misses the newer token | fixed | [10.3](10.3-a-revocation-misses-the-newer-token.md) |
| 10. The order of the log | A shore that starts on an old disk takes a revoked token | fixed | [10.4](10.4-an-old-disk-is-trusted-after-five-seconds.md) |
| 10. The order of the log | A restore brings back a revoked token | fixed | [10.5](10.5-a-restore-revives-a-token.md), [281](../281-when-a-token-is-trusted.md) |
| 10. The order of the log | Shores' audit logs differ, and etcd grows without bound | partly fixed | [10.1](10.1-a-late-revocation-is-lost.md) |
| 10. The order of the log | The audit log drops old entries, and believes the caller's name | partly fixed | [10.7](10.7-the-audit-log-forgets-and-believes.md) |
| 10. The order of the log | A rotation keeps only so many releases and stages | limit | [10.150](10.150-a-rotation-keeps-only-so-much.md) |
| 10. The order of the log | A partial answer from etcd is taken for an absent key | fixed | [10.8](10.8-an-odd-reply-passes-for-an-empty-log.md) |
| 10. The order of the log | A revocation misses a link that returns | fixed | [10.40](10.40-a-revocation-misses-a-link-that-returns.md) |
| 10. The order of the log | During an upgrade, an old revocation ends a new token | fixed | [10.42](10.42-an-old-revocation-takes-a-new-token.md) |
| 10. The order of the log | A fleet forgets which shores have joined | fixed | [10.41](10.41-a-fleet-forgets-who-has-joined.md) |
| 10. The order of the log | A returning shore repeats an old revocation, which ends a newer token | fixed | [10.20](10.20-a-returning-shore-repeats-a-revocation.md) |
| 10. The order of the log | A lone shore takes a revoked token before it has read its second place | fixed | [10.21](10.21-a-token-before-the-second-place.md) |
| 11. Checked early, signed late | A promotion is signed after a confirmed pause | fixed | [11.1](11.1-an-order-is-signed-after-a-pause.md) |
| 11. Checked early, signed late | A revoked token's waiting order is signed | fixed | [11.2](11.2-a-revoked-tokens-order-is-signed.md) |
| 11. Checked early, signed late | A rollback is resent to the shore that hangs | fixed | [11.3](11.3-a-rollback-is-resent-to-the-shore-that-hangs.md) |
| 11. Checked early, signed late | A fifth rollback is turned away | fixed | [11.4](11.4-a-fifth-rollback-is-turned-away.md) |
| 11. Checked early, signed late | Rollbacks at once fail on a SoftHSM token | fixed | [11.5](11.5-rollbacks-at-once-fail-on-a-token.md) |
| 11. Checked early, signed late | An entry too large for etcd stops every shore | fixed | [11.6](11.6-an-entry-too-large-for-etcd.md) |
| 11. Checked early, signed late | A busy shore starves a far shore's pause | fixed | [11.7](11.7-a-busy-shore-starves-a-far-one.md) |
| 11. Checked early, signed late | A hold is taken that cannot be signed | fixed | [11.8](11.8-a-hold-is-taken-that-cannot-be-signed.md) |
| 11. Checked early, signed late | A shore that is cut off cannot pause, and refuses late | partly fixed | [11.9](11.9-a-refusal-takes-13-seconds.md) |
| 11. Checked early, signed late | A queued promotion is signed after a confirmed pause | fixed | [11.50](11.50-a-queued-promotion-passes-a-pause.md) |
| 12. Stale state | One hello before a fade ends a restore | fixed | [12.1](12.1-one-hello-ends-a-restore.md) |
| 12. Stale state | A restored shore publishes by API before it meets a boat | fixed | [12.2](12.2-the-api-publishes-at-a-restored-shore.md) |
| 12. Stale state | A restored shore on an empty etcd uses a number twice | fixed | [12.3](12.3-an-empty-etcd-ends-a-restore.md) |
| 12. Stale state | A reused number hides a boat on a withdrawn model | fixed | [21.1](21.1-a-rotation-frees-numbers-and-forgets-rollbacks.md) |
| 12. Stale state | A shore that is restored with its release key's folder uses a number twice | fixed | [341](../341-where-shores-disks-are.md), [400](../400-the-fleet-is-shores-witness.md) |
| 12. Stale state | An image of shore forgets a pause, and revives a token | fixed | [400](../400-the-fleet-is-shores-witness.md) |
| 12. Stale state | A cut-off shore that hears boats takes a revoked token | fixed | [400](../400-the-fleet-is-shores-witness.md) |
| 12. Stale state | An old copy outgrows the checkpoint of boats that are away | limit | [400](../400-the-fleet-is-shores-witness.md) |
| 12. Stale state | A restored shore with 32 MiB of manifests takes no later one | fixed | [401](../401-two-faults-of-a-long-life.md) |
| 12. Stale state | The rollback of a very old version has shore pause other old ones | fixed | [401](../401-two-faults-of-a-long-life.md) |
| 12. Stale state | An export at a cut-off shore withdraws a release | fixed | [12.4](12.4-an-old-export-withdraws-a-release.md) |
| 12. Stale state | A stale first boat lets a rotation withdraw a release | fixed | [12.5](12.5-a-stale-boat-ends-a-restore.md) |
| 12. Stale state | An old copy of the fleet's folder can split the fleet | fixed | [12.40](12.40-an-old-copy-of-the-fleets-folder.md) |
| 12. Stale state | A rotation voids what was confirmed after its export | fixed | [12.20](12.20-withdraw-takes-more-than-was-named.md) |
| 12. Stale state | A refilled etcd forgets a pause | fixed | [12.6](12.6-a-refilled-etcd-forgets-a-pause.md) |
| 12. Stale state | A forced etcd cluster forgets a pause | fixed | [12.7](12.7-a-forced-etcd-forgets-a-pause.md) |
| 12. Stale state | A shore that starts before its disks are mounted can hide an order | fixed | [341](../341-where-shores-disks-are.md) |
| 12. Stale state | An etcd member on an old disk forgets what it agreed to | partly fixed | [12.7](12.7-a-forced-etcd-forgets-a-pause.md) |
| 12. Stale state | A wait at a shore just cut off says done | fixed | [12.8](12.8-a-wait-says-done-at-a-cut-off-shore.md) |
| 12. Stale state | A wait misses a rollback while etcd is down | fixed | [12.9](12.9-a-wait-misses-a-rollback.md) |
| 12. Stale state | A cut-off shore calls a rolled-back model published | fixed | [12.10](12.10-a-rolled-back-model-is-called-published.md) |
| 12. Stale state | A repeated publish skips the second copy | fixed | [12.11](12.11-a-repeated-publish-skips-the-copy.md) |
| 12. Stale state | `backup` at a cut-off shore silently lacks confirmed releases | fixed | [12.12](12.12-a-backup-at-a-cut-off-shore.md) |
| 12. Stale state | A boat refuses a cut-off shore's export, and the rollback in it | fixed | [12.21](12.21-a-cut-off-shores-export-is-refused.md) |
| 12. Stale state | A cut-off shore refuses another's export, and the rollback in it | fixed | [12.21](12.21-a-cut-off-shores-export-is-refused.md) |
| 12. Stale state | Empty replacements end a log's doubt | partly fixed | [12.30](12.30-empty-replacements-end-a-doubt.md), [340](../340-the-shores-word.md) |
| 12. Stale state | A shore that has been off since the backup ends a restore | fixed | [12.31](12.31-a-stale-shore-ends-a-restore.md) |
| 12. Stale state | Waiting jobs hold up a rollback by the API | fixed | [12.32](12.32-waits-hold-up-a-rollback.md) |
| 12. Stale state | A wait gives up while etcd is refilled | fixed | [12.33](12.33-a-wait-gives-up-in-a-doubt.md) |
| 12. Stale state | An etcd that is forced from a killed member stops the shores | fixed | [16.27](16.27-an-etcd-that-is-forced-after-a-kill.md) |
| 12. Stale state | A cut-off shore gives its audit log, boats, releases and tokens with no mark | fixed | [12.41](12.41-parts-of-the-status-have-no-mark.md) |
| 12. Stale state | An old entry of catching up ends a refilled log's doubt | fixed | [12.50](12.50-an-old-catching-up-ends-a-doubt.md) |
| 12. Stale state | After an earlier restore, a later one suspends no token | fixed | [12.51](12.51-a-second-restore-suspends-no-token.md) |
| 12. Stale state | An old copy that is unpacked into the same folders brings back a revoked token | fixed | [12.52](12.52-a-copy-into-the-same-folders.md) |
| 12. Stale state | Restoring a follower that last ran 0.2.0 pauses the rollout | fixed | [12.53](12.53-a-restored-old-follower-pauses-the-fleet.md) |
| 12. Stale state | `doctor` says that a stopped, sandboxed shore's disks are not mounted | fixed | [12.54](12.54-doctor-calls-the-disks-unmounted.md) |
| 12. Stale state | A restored shore ends the holdback of a paused rollout | fixed | [12.55](12.55-a-restore-ends-a-paused-holdback.md) |
| 12. Stale state | A copy in another folder is no restore, and a move to a new disk is one | fixed | [12.56](12.56-the-bookmark-misjudges-a-copy.md) |
| 12. Stale state | A track's file from an old copy of the fleet's folder loses a label | fixed | [12.150](12.150-an-old-copys-track-file.md) |
| 12. Stale state | A restored shore uses a hold's number again | fixed | [12.151](12.151-a-holds-number-is-used-twice.md), [410](../410-a-hold-is-a-length-of-time.md) |
| 12. Stale state | A restored shore uses a number again that a hold for one track had | fixed | [12.151](12.151-a-holds-number-is-used-twice.md) |
| 12. Stale state | Three restored shores let a paused holdback end | fixed | [12.55](12.55-a-restore-ends-a-paused-holdback.md) |
| 12. Stale state | A shore that was once restored pauses a rollout that is promoted | fixed | [12.55](12.55-a-restore-ends-a-paused-holdback.md) |
| 12. Stale state | A restore that shore enters late waits ten minutes for reports | fixed | [12.152](12.152-a-late-restore-waits-for-heartbeats.md) |
| 12. Stale state | A restore that shore enters late lets a paused holdback end | fixed | [12.55](12.55-a-restore-ends-a-paused-holdback.md) |
| 12. Stale state | A restored shore pauses a resumed holdback again | fixed | [12.55](12.55-a-restore-ends-a-paused-holdback.md) |
| 12. Stale state | A shore that is moved after a crash counts as restored | limit | [12.56](12.56-the-bookmark-misjudges-a-copy.md) |
| 12. Stale state | A narrower rollout in the backup lets a paused holdback end | fixed | [12.55](12.55-a-restore-ends-a-paused-holdback.md) |
| 12. Stale state | A shore that was once restored pauses a long completed version | fixed | [12.55](12.55-a-restore-ends-a-paused-holdback.md) |
| 12. Stale state | One failed look at the bookmark makes shore count as restored | fixed | [12.153](12.153-a-failed-look-makes-a-copy.md) |
| 13. A troubled shore | A leader that keeps crashing keeps the lead | fixed | [13.1](13.1-a-crashing-leader-keeps-the-lead.md), [282](../282-earning-the-lead.md) |
| 13. A troubled shore | A thief's shore makes the true one stop judging | partly fixed | [13.7](13.7-a-shore-that-stands-by-recalls-nothing.md) |
| 13. A troubled shore | A leader with no links to the other shores keeps leading | partly fixed | [13.6](13.6-a-leader-without-links-keeps-leading.md) |
| 13. A troubled shore | Of two shores that were not set up together, one stops judging | partly fixed | [13.7](13.7-a-shore-that-stands-by-recalls-nothing.md) |
| 13. A troubled shore | A shore with a fast clock ends every hold | fixed | [13.2](13.2-a-fast-clock-ends-every-hold.md), [283](../283-one-clock-for-all-shores.md) |
| 13. A troubled shore | A jump of shore's clock ends or lengthens holds | fixed | [283](../283-one-clock-for-all-shores.md), [410](../410-a-hold-is-a-length-of-time.md) |
| 13. A troubled shore | A follower's empty disk silently pauses the rollout | fixed | [13.3](13.3-a-followers-empty-disk-pauses-the-rollout.md) |
| 13. A troubled shore | A new shore ends the first one's rollout | fixed | [13.4](13.4-a-new-shore-ends-a-rollout.md) |
| 13. A troubled shore | New shores on an empty etcd never take orders | fixed | [13.5](13.5-new-shores-never-take-orders.md) |
| 13. A troubled shore | A replaced shore never gets the model after 64 releases | fixed | [19.10](19.10-a-replaced-shore-never-gets-the-model.md) |
| 13. A troubled shore | A shore with two empty places cannot start | fixed | [341](../341-where-shores-disks-are.md) |
| 13. A troubled shore | A clock that was mended long ago ends a hold | fixed | [13.40](13.40-a-mended-clock-ends-later-holds.md), [410](../410-a-hold-is-a-length-of-time.md) |
| 13. A troubled shore | A fast clock ends the holdback | fixed | [410](../410-a-hold-is-a-length-of-time.md) |
| 13. A troubled shore | A burst of holds for absent boats delays a new one | fixed | [410](../410-a-hold-is-a-length-of-time.md) |
| 13. A troubled shore | A stale shore undoes a restore's pause | fixed | [13.41](13.41-a-stale-shore-undoes-a-restore.md) |
| 13. A troubled shore | A key that wants its PIN for each signature cannot sign | fixed |  |
| 14. False all-clears | A rollback at another shore gives a false all clear | fixed | [14.1](14.1-an-old-report-clears-a-boat.md) |
| 14. False all-clears | A boat that lost a label is never unreverted | fixed | [14.2](14.2-a-boat-that-lost-its-label-is-dropped.md) |
| 14. False all-clears | A restored shore drops a boat enrolled since the backup | fixed | [14.3](14.3-a-boat-that-the-roster-lacks.md), [400](../400-the-fleet-is-shores-witness.md) |
| 14. False all-clears | A replacement shore that starts late pages for old rollbacks | fixed | [400](../400-the-fleet-is-shores-witness.md) |
| 14. False all-clears | A boat that loaded a version just before its rollback is not listed | fixed | [14.1](14.1-an-old-report-clears-a-boat.md) |
| 14. False all-clears | A hold that was replaced is called confirmed | fixed | [14.5](14.5-a-hold-is-called-confirmed.md) |
| 14. False all-clears | A hold is called confirmed by a shore that never heard it | fixed | [14.5](14.5-a-hold-is-called-confirmed.md) |
| 14. False all-clears | `logs` succeeds with no log of a revoked boat | fixed | [14.6](14.6-logs-succeeds-with-no-log.md) |
| 14. False all-clears | A revocation names no shore though one cannot hear it | fixed | [10.6](10.6-a-revocation-names-no-shore.md) |
| 14. False all-clears | A restored shore shows a hold that has ended | fixed | [14.7](14.7-a-restored-shore-shows-an-ended-hold.md) |
| 14. False all-clears | A repaired shore says for ever that stop failed | fixed | [14.20](14.20-shore-says-that-stop-failed.md) |
| 14. False all-clears | Twins repeat series in the metrics | fixed | [14.8](14.8-twins-in-the-metrics.md) |
| 14. False all-clears | An old report looks newer than it is | partly fixed | [14.61](14.61-an-old-report-looks-new.md) |
| 14. False all-clears | An expired certificate passes doctor | fixed | [14.9](14.9-an-expired-certificate-passes.md) |
| 14. False all-clears | `stage` takes a fraction for a percentage | fixed | [14.10](14.10-stage-takes-a-fraction.md) |
| 14. False all-clears | A lost race to publish says that shore lost a release | fixed | [12.14](12.14-a-lost-race-to-publish.md) |
| 14. False all-clears | A repeated publish fails once its base is withdrawn | fixed | [12.15](12.15-a-repeat-needs-its-base.md) |
| 14. False all-clears | An export calls a rolled-back delta corrupt | fixed | [14.11](14.11-a-cleared-delta-is-called-corrupt.md) |
| 14. False all-clears | `doctor` passes commands that cannot run | fixed | [14.44](14.44-doctor-passes-what-cannot-run.md) |
| 14. False all-clears | A link far below its rate raises no alert | partly fixed | [14.151](14.151-a-slow-link-raises-no-alert.md) |
| 14. False all-clears | `doctor` can pass a fast radio that floods broadcasts | partly fixed | [14.150](14.150-doctor-passes-a-fast-radio.md) |
| 14. False all-clears | `rollout --wait` exits 0 for a rollout that was replaced | fixed | [14.12](14.12-a-wait-takes-another-rollout-for-its-own.md) |
| 14. False all-clears | Shores in radio range of each other never page for "no boat" | fixed | [14.13](14.13-rules-that-never-page.md) |
| 14. False all-clears | A recall between two scrapes never pages | fixed | [14.13](14.13-rules-that-never-page.md) |
| 14. False all-clears | `GET /v1/releases/N/model` serves a corrupt model with 200 | fixed | [14.14](14.14-corruption-on-the-way-out.md) |
| 14. False all-clears | A rotation voids the wider stage of a rolled-back version, and shore gives a false all-clear | fixed | [14.4](14.4-sixteen-rollbacks-hide-an-older-one.md) |
| 14. False all-clears | `rollout wait` denies a complete rollout once its entries are archived | fixed | [14.15](14.15-a-wait-forgets-an-archived-rollout.md) |
| 14. False all-clears | A corrupt delta that `export` finds is neither logged nor repaired | fixed | [14.14](14.14-corruption-on-the-way-out.md) |
| 14. False all-clears | The changelog does not name the fields that `status --json` lost | fixed |  |
| 14. False all-clears | A dead etcd member raises no alert | fixed | [13.8](13.8-a-dead-etcd-member.md) |
| 14. False all-clears | Leaving a withdrawn version clears a boat of the next with its number | fixed | [21.1](21.1-a-rotation-frees-numbers-and-forgets-rollbacks.md) |
| 14. False all-clears | A reused number unlists a boat that runs the withdrawn model | partly fixed | [21.1](21.1-a-rotation-frees-numbers-and-forgets-rollbacks.md) |
| 14. False all-clears | A replacement shore drops a boat that has lost its label | fixed | [14.30](14.30-a-new-shore-drops-a-boat-that-lost-its-label.md) |
| 14. False all-clears | A boat that hears a list, but not the rollback, is cleared and then loads the version | fixed | [14.40](14.40-a-list-without-the-rollback-clears-a-boat.md) |
| 14. False all-clears | A boat that never ran a track stays unreverted, and `hold --wait` fails on it | fixed | [14.41](14.41-a-boat-that-never-ran-a-track.md) |
| 14. False all-clears | `rollout wait` denies a replaced rollout once its entries are archived | fixed | [14.42](14.42-an-archived-replaced-rollout-is-denied.md) |
| 14. False all-clears | An upgraded shore denies a complete rollout that 0.2.0 had archived | limit | [14.43](14.43-an-old-snapshot-has-no-endings.md) |
| 14. False all-clears | A rotation voids a stage of the same share, and shore gives a false all-clear | fixed | [14.50](14.50-a-voided-stage-of-the-same-share.md) |
| 14. False all-clears | A restored shore that is given the amendments gives a false all-clear | fixed | [14.51](14.51-an-imported-rotation-hides-a-withdrawal.md) |
| 14. False all-clears | A replacement shore knows nothing of an old version that a boat still runs | fixed | [14.52](14.52-a-new-shore-lacks-an-old-version.md) |
| 14. False all-clears | Two alert rules lag behind shore's own notifications | fixed | [14.62](14.62-two-rules-lag-behind-shore.md) |
| 14. False all-clears | `status` says "No model runs" of a boat whose `stop` failed | fixed | [14.60](14.60-no-model-runs-though-stop-failed.md) |
| 14. False all-clears | A replacement shore pages for every old rollback | fixed | [14.140](14.140-a-replacement-shore-pages-for-old-rollbacks.md) |
| 14. False all-clears | `doctor` says to stop a daemon that is only slow to start | fixed | [14.152](14.152-doctor-and-a-slow-start.md) |
| 14. False all-clears | An old report of a newer version clears a boat | fixed | [14.153](14.153-an-old-report-of-a-newer-version.md) |
| 14. False all-clears | A replacement shore tells nobody of a rollback if a newer version has a canary | fixed | [14.140](14.140-a-replacement-shore-pages-for-old-rollbacks.md) |
| 14. False all-clears | A replacement shore pages for the rollbacks of forgotten releases | fixed | [14.140](14.140-a-replacement-shore-pages-for-old-rollbacks.md) |
| 14. False all-clears | The fixed program calls itself 0.2.0 | fixed | [14.154](14.154-the-program-calls-itself-0.2.0.md) |
| 14. False all-clears | A cloned boat is cleared by its twin | fixed | [421](../421-a-clone-stays-until-the-operator-ends-it.md) |
| 14. False all-clears | A replacement shore tells nobody of a rollback if a newer version has a label, or was rolled back | fixed | [14.140](14.140-a-replacement-shore-pages-for-old-rollbacks.md) |
| 15. The dashboard | A cut-off shore shows a recalled version as rolling out, and its one button rolls back the good version | fixed | [15.1](15.1-a-cut-off-shore-hides-a-recall.md) |
| 15. The dashboard | A cut-off shore shows a pause that has ended, and does not say that it may be old | fixed | [15.2](15.2-an-old-pause-is-shown-as-live.md) |
| 15. The dashboard | A cut-off shore offers orders that cannot work | fixed | [15.3](15.3-orders-that-cannot-work.md) |
| 15. The dashboard | After a recall there is no button to roll back the fallback | fixed | [15.4](15.4-no-button-for-the-fallback.md) |
| 15. The dashboard | A silent boat is called unhealthy | fixed | [15.5](15.5-a-silent-boat-is-called-unhealthy.md) |
| 15. The dashboard | The question before a rollback does not name the track | fixed | [15.6](15.6-the-question-names-no-track.md) |
| 15. The dashboard | Names are cut short, nobody can sign out, and several texts mislead | fixed | [15.7](15.7-small-faults-of-the-page.md) |
| 15. The dashboard | After a rollback at a cut-off shore, the red button at another rolls back the good version | fixed | [470](../470-what-the-page-may-say.md) |
| 15. The dashboard | A shore that starts while it is cut off is said not to answer | fixed | [470](../470-what-the-page-may-say.md) |
| 15. The dashboard | A rollback at a cut-off shore loses its author, and the stage that it ended | fixed | [470](../470-what-the-page-may-say.md) |
| 15. The dashboard | A silent boat is said to have got worse, and a refusal counts against the good version | fixed | [470](../470-what-the-page-may-say.md) |
| 15. The dashboard | A track with no factory model is shown as running one | fixed | [470](../470-what-the-page-may-say.md) |
| 15. The dashboard | A lost pause waits 30 s, a cut-off shore is said to follow, and entries and alerts name the wrong version | fixed | [470](../470-what-the-page-may-say.md) |
| 15. The dashboard | One doubt is notified again and again, and a shore with only gateways pages for ever | fixed | [470](../470-what-the-page-may-say.md) |
| 16. Backups and bundles | An API backup cannot be restored after a root rotation | fixed | [16.1](16.1-an-api-backup-after-a-root-rotation.md) |
| 16. Backups and bundles | A backup passes a corrupt audit file | fixed | [16.2](16.2-a-backup-passes-a-corrupt-audit-file.md) |
| 16. Backups and bundles | A backup lacks the API's certificate | fixed | [16.3](16.3-a-backup-lacks-the-apis-certificate.md) |
| 16. Backups and bundles | An island refuses a rollback bundle after a withdrawal | fixed | [21.4](21.4-a-withdrawal-refuses-a-carried-rollback.md) |
| 16. Backups and bundles | An export lacks the deltas that an island needs | fixed | [16.10](16.10-an-export-lacks-old-deltas.md) |
| 16. Backups and bundles | An order that one disk alone saved is lost with it | fixed | [16.20](16.20-one-disk-confirms-an-order.md), [322](../322-exit-0-means-both-places.md) |
| 16. Backups and bundles | The loss of shore's data folder can lose a model | fixed | [16.21](16.21-the-data-folder-has-the-only-base.md), [323](../323-models-in-the-second-place.md) |
| 16. Backups and bundles | Damage beyond a model's parity loses it | fixed | [16.22](16.22-damage-beyond-the-parity.md) |
| 16. Backups and bundles | A full second place saves only a few recalls | fixed | [16.23](16.23-entries-use-up-the-rollbacks-room.md) |
| 16. Backups and bundles | A refused new track leaves a signed bundle | fixed | [16.46](16.46-a-refused-new-track-leaves-a-bundle.md) |
| 16. Backups and bundles | A repeated enrol doubles the fleet | fixed | [16.11](16.11-a-repeated-enrol-doubles-the-fleet.md) |
| 16. Backups and bundles | `backup` succeeds without the live model | fixed | [16.4](16.4-a-backup-without-the-live-model.md) |
| 16. Backups and bundles | `backup` does not verify the backhaul's keys | fixed | [16.5](16.5-a-backup-passes-a-damaged-backhaul-key.md) |
| 16. Backups and bundles | A backup silently lacks a file of the audit log, the model that most boats run, or a certificate | fixed | [16.12](16.12-a-backup-silently-lacks-three-things.md) |
| 16. Backups and bundles | A backup by the API fails if the data folder is a mount point | fixed | [16.13](16.13-a-backup-fails-on-lost-and-found.md) |
| 16. Backups and bundles | A read error in the second place stops the backup of a sound data folder | fixed | [16.14](16.14-a-bad-second-place-stops-a-backup.md) |
| 16. Backups and bundles | `backup` warns of models that no boat needs | fixed | [16.15](16.15-a-backup-warns-of-models-that-no-boat-needs.md) |
| 16. Backups and bundles | An export that is imported on a relay loses a track's old deltas | open | [16.16](16.16-a-relay-drops-an-exports-old-deltas.md) |
| 16. Backups and bundles | An order that exits with 6 gives none of its warnings | fixed | [16.24](16.24-exit-6-drops-an-orders-warnings.md) |
| 16. Backups and bundles | A full second place denies a rollback that it has saved | fixed | [16.25](16.25-a-full-second-place-denies-what-it-saved.md) |
| 16. Backups and bundles | One track's old spare deltas shut out another track's release | fixed | [16.26](16.26-old-spares-shut-out-another-track.md) |
| 16. Backups and bundles | An island refuses the deltas of an export that has one which it has forgotten | fixed | [16.40](16.40-an-island-refuses-a-forgotten-delta.md) |
| 17. Security | A view token crashes shore with a duration | fixed | [17.1](17.1-a-view-token-crashes-shore.md) |
| 17. Security | An API backup has the keys that lie in data | fixed | [17.2](17.2-an-api-backup-holds-keys.md) |
| 17. Security | `publish` signs a private key in an archive or behind a link | fixed | [17.3](17.3-publish-signs-a-packed-key.md) |
| 17. Security | A track's key outlives the rotation of a stolen fleet folder | fixed | [21.6](21.6-a-tracks-key-outlives-a-stolen-folder.md) |
| 17. Security | `--withdraw unstaged` spares other tracks | fixed | [21.6](21.6-a-tracks-key-outlives-a-stolen-folder.md) |
| 17. Security | A thief's stages can hide a missing rollback from a digest | fixed | [17.51](17.51-stages-hide-a-rollback-from-a-digest.md) |
| 17. Security | Another user can take the radio's port, and a flood blocks the API | open | [17.150](17.150-the-radios-port-and-floods.md) |
| 17. Security | A boat's text reaches notifications with its markup | fixed | [17.41](17.41-a-boats-markup-reaches-notifications.md) |
| 17. Security | Any user of shore's computer can read the dashboard | fixed | [17.42](17.42-any-local-user-reads-the-dashboard.md) |
| 17. Security | Endless pings starve a holder's neighbours under a cap | partly fixed | [17.52](17.52-endless-pings-under-a-cap.md) |
| 17. Security | A made-up crowd delays a backlog by hours | open | [17.53](17.53-a-made-up-crowd-delays-a-backlog.md) |
| 17. Security | Made-up names delay reports and recalls | open | [17.54](17.54-made-up-names-delay-reports.md) |
| 17. Security | A replayed request delays a starving boat | open | [17.55](17.55-a-replayed-plea.md) |
| 17. Security | A recorded beacon draws a boat into a false schedule | open | [17.56](17.56-a-recorded-beacon.md) |
| 17. Security | A captured boat makes others repeat rollbacks | open | [17.57](17.57-a-liar-draws-repeats-of-rollbacks.md) |
| 17. Security | `publish` signs a private key in DER, unencrypted PKCS#12 or UTF-16 PEM | fixed | [17.3](17.3-publish-signs-a-packed-key.md) |
| 17. Security | Four stalled downloads shut a token out of publishing for as long as their sockets live | fixed | [17.4](17.4-slow-and-stalled-downloads.md) |
| 17. Security | A steady download at 8 kB/s is cut off, so `publish` fails | fixed | [17.4](17.4-slow-and-stalled-downloads.md) |
| 17. Security | `publish` takes Driftnet's own program for a private key | fixed | [17.5](17.5-publish-takes-its-own-program-for-a-key.md) |
| 17. Security | `publish` signs a key in some rare archives | fixed | [17.30](17.30-publish-signs-a-key-in-unusual-archives.md), [37.5](37.5-keys-that-were-packed-or-encrypted.md) |
| 17. Security | Root's `backup` copies any file through a link that is named like a rollout key | fixed | [17.40](17.40-a-backup-follows-a-link-to-any-file.md) |
| 17. Security | In a fleet with a second track, a revocation never spreads | fixed | [17.50](17.50-a-revocation-never-spreads-beside-a-track.md) |
| 17. Security | A false shore slows a rollout, and leaves shore's view of some boats old | open | [362](../362-the-old-demands.md) |
| 17. Security | `publish` signs a private key that is written as source code, or in base64 | fixed | [17.140](17.140-a-key-in-source-code-or-base64.md), [37.5](37.5-keys-that-were-packed-or-encrypted.md) |
| 17. Security | `publish` signs a key in wrapped base64 inside JSON, or in base64 of an archive | fixed | [17.140](17.140-a-key-in-source-code-or-base64.md), [37.5](37.5-keys-that-were-packed-or-encrypted.md) |
| 17. Security | `publish` signs a key whose base64 is written as strings of source code | fixed | [17.140](17.140-a-key-in-source-code-or-base64.md) |
| 17. Security | `publish` sends credentials through a link | fixed | [461](../461-secrets-and-what-is-left-out.md) |
| 17. Security | `publish` sends the tokens of other services, and keys in JSON | fixed | [461](../461-secrets-and-what-is-left-out.md) |
| 17. Security | `publish` sends a token beside an escape, or a named key in a script or a pickle | fixed | [461](../461-secrets-and-what-is-left-out.md) |
| 17. Security | `publish` takes base64 for URLs, or a private split's digest or folder, for a secret | fixed | [461](../461-secrets-and-what-is-left-out.md) |
| 17. Security | An API backup has the webhook's address | fixed | [461](../461-secrets-and-what-is-left-out.md) |
| 18. `fit` and `publish` | `fit` shifts the external data of an ONNX model | fixed | [18.1](18.1-fit-shifts-external-data.md) |
| 18. `fit` and `publish` | One large tensor hides `fit`'s error | fixed | [18.2](18.2-one-large-tensor-hides-the-error.md) |
| 18. `fit` and `publish` | `fit` measures its error against the base | fixed | [18.3](18.3-the-error-is-measured-against-the-base.md) |
| 18. `fit` and `publish` | `fit` rounds a renamed tensor that did not change | fixed | [18.4](18.4-fit-rounds-a-renamed-constant.md) |
| 18. `fit` and `publish` | `fit` moves unchanged weights of a merged LoRA | fixed | [18.5](18.5-factors-move-frozen-weights.md) |
| 18. `fit` and `publish` | `fit` does not copy a tied model within budget | fixed | [18.6](18.6-a-tied-model-is-not-copied.md) |
| 18. `fit` and `publish` | `publish` signs truncated GGUF and NumPy files | fixed | [18.7](18.7-truncated-gguf-and-npy-files.md) |
| 18. `fit` and `publish` | A lost reply lets rolled-back weights return unasked | fixed | [18.11](18.11-a-lost-reply-forgets-the-files.md) |
| 18. `fit` and `publish` | A complex tensor stops fit and publish | fixed | [18.8](18.8-a-complex-tensor-stops-fit.md) |
| 18. `fit` and `publish` | `publish` signs infinite weights, and some files that are cut short | fixed | [18.10](18.10-infinite-big-endian-and-tflite.md), [37.6](37.6-tensorrt-and-tflite-damage.md) |
| 18. `fit` and `publish` | `publish` misses a fitted model's wrong base | fixed | [18.13](18.13-a-wrong-base-within-the-budget.md) |
| 18. `fit` and `publish` | Rolled-back weights return unasked at another shore, or after `data/` is lost | fixed | [18.12](18.12-the-list-of-files-lives-in-one-place.md) |
| 18. `fit` and `publish` | `publish` signs weights that are all NaN in quantised GGUF and three kinds of PyTorch file | fixed | [18.9](18.9-nan-in-quantised-and-pytorch-files.md) |
| 18. `fit` and `publish` | A sound model with a few infinite bounds is refused | fixed | [18.14](18.14-open-bounds-are-taken-for-divergence.md) |
| 18. `fit` and `publish` | `publish` signs a truncated `torch.export` file | fixed | [18.20](18.20-a-truncated-export-is-signed.md) |
| 18. `fit` and `publish` | `publish` signs NaN weights in tensors that have an attribute | fixed | [18.21](18.21-nan-in-wrapped-tensors-is-signed.md) |
| 18. `fit` and `publish` | Rolled-back weights are signed again with no question, if a later version inherited them | fixed | [18.140](18.140-rolled-back-weights-return-by-inheritance.md) |
| 18. `fit` and `publish` | The forecast ignores a cap or a rate that was set since the last delivery | fixed | [18.141](18.141-the-forecast-ignores-a-new-cap.md) |
| 18. `fit` and `publish` | After a fitted release, `publish` advises a far larger delta | fixed | [18.142](18.142-an-old-base-is-advised-after-a-fitted-release.md) |
| 18. `fit` and `publish` | A checkpoint with none of its shards is signed, if `training_args.bin` lies beside it | fixed | [18.143](18.143-a-checkpoint-with-no-shards.md) |
| 18. `fit` and `publish` | `fit` pairs a narrow tensor with its own transpose, and changes its frozen weights | fixed | [18.144](18.144-a-narrow-tensor-is-paired-with-its-transpose.md) |
| 18. `fit` and `publish` | `fit` rounds whole numbers above two billion | fixed | [18.145](18.145-fit-rounds-huge-whole-numbers.md) |
| 18. `fit` and `publish` | A second model that was fitted to the same base passes for the first | fixed | [18.142](18.142-an-old-base-is-advised-after-a-fitted-release.md) |
| 18. `fit` and `publish` | A release is signed without its only change | fixed | [461](../461-secrets-and-what-is-left-out.md) |
| 18. `fit` and `publish` | `publish` signs weights that are partly NaN, empty, zeros, a web page or shorter than their graph says | fixed | [462](../462-ruined-weights.md) |
| 18. `fit` and `publish` | `publish` signs new infinities as a mask, a lone new NaN, or a ruined text file | fixed | [462](../462-ruined-weights.md) |
| 18. `fit` and `publish` | A PyTorch file is read under only six endings | fixed | [462](../462-ruined-weights.md) |
| 19. The backhaul | A rollback never reaches a gateway whose link fades | fixed | [19.1](19.1-a-rollback-never-reaches-a-fading-gateway.md) |
| 19. The backhaul | A rollback waits behind forgotten manifests | fixed | [19.2](19.2-a-rollback-waits-behind-manifests.md) |
| 19. The backhaul | An island behind a gateway never catches up | fixed | [19.3](19.3-an-island-never-catches-up.md) |
| 19. The backhaul | A label's release is forgotten while it is current | fixed | [19.4](19.4-a-labels-release-is-forgotten.md) |
| 19. The backhaul | A gateway throws away all that it is sent | fixed | [19.5](19.5-a-gateway-throws-away-its-pieces.md) |
| 19. The backhaul | A gateway whose link fades gets no chunk | fixed | [19.6](19.6-a-fading-gateway-gets-no-chunk.md) |
| 19. The backhaul | A restart throws away a half-fetched model | fixed | [19.7](19.7-a-restart-throws-away-a-half-fetched-model.md) |
| 19. The backhaul | A shore that hears only a gateway signs no stage | fixed | [19.8](19.8-a-shore-with-only-a-gateway-signs-no-stage.md) |
| 19. The backhaul | `publish` refuses a large delta on links | fixed | [19.9](19.9-publish-refuses-a-large-delta.md) |
| 19. The backhaul | A restored shore that hears only a gateway does not get later releases | fixed | [19.13](19.13-shore-fetches-nothing-from-a-gateway.md) |
| 19. The backhaul | A rollback that only a gateway took is called unheard | fixed | [16.28](16.28-a-rollback-that-a-gateway-took-is-called-unheard.md) |
| 19. The backhaul | A restored shore that hears only a gateway gets no whole model | fixed | [19.20](19.20-a-gateway-gives-shore-no-whole-model.md) |
| 20. Stalls and the cap | Some random fleets settle late | open | [20.1](20.1-late-fleets-traced.md) |
| 20. Stalls and the cap | A backlog takes hours on a slow or capped radio | partly fixed | [20.50](20.50-a-pull-waits-for-ever-beside-a-slow-schedule.md) |
| 20. Stalls and the cap | A crowd delays a rollback on the slowest radio | partly fixed | [20.51](20.51-a-crowd-delays-a-rollback-on-the-slowest-radio.md) |
| 20. Stalls and the cap | Long delays of frames stall a channel. Left: delays of over 3 s, and a radio that is far slower than its `rate` | partly fixed | [20.4](20.4-a-far-slower-channel-collapses.md) |
| 20. Stalls and the cap | Two parts of a fleet break the cap as they meet | partly fixed | [20.52](20.52-two-parts-of-a-fleet-break-the-cap.md) |
| 20. Stalls and the cap | Many canaries' reports break the cap | fixed | [20.33](20.33-pulls-and-reports-add-up-past-the-cap.md) |
| 20. Stalls and the cap | Rollbacks in a crowd, and whole models, break the cap | limit | [20.53](20.53-rollbacks-in-a-crowd-break-the-cap.md) |
| 20. Stalls and the cap | A few random fleets break the cap | fixed | [20.54](20.54-a-few-random-fleets-break-the-cap.md) |
| 20. Stalls and the cap | Recalls and routine reports break the cap on the slowest radio | fixed | [20.55](20.55-recalls-and-reports-on-the-slowest-radio.md) |
| 20. Stalls and the cap | Some fleets miss 15 minutes on a plain shared channel | partly fixed | [20.30](20.30-race-called-a-miss-met.md) |
| 20. Stalls and the cap | A daemon was once killed by an unknown sender | partly fixed | [20.31](20.31-the-supervisor-killed-by-number.md) |
| 20. Stalls and the cap | Three failures under load have no explanation | open | [checks](../checks.md) |
| 20. Stalls and the cap | The outside check fails some random runs, and no real radio has been tried | open | [checks](../checks.md) |
| 20. Stalls and the cap | A small release falls behind a large one | partly fixed | [20.20](20.20-a-small-release-falls-behind-a-large-one.md) |
| 20. Stalls and the cap | Caps that differ cripple a delivery | fixed | [20.32](20.32-caps-that-differ.md) |
| 20. Stalls and the cap | A lost list holds up a stage | fixed | [20.40](20.40-a-lost-list-holds-up-a-stage.md) |
| 20. Stalls and the cap | The forecast takes a late start for a slow pace | fixed | [20.41](20.41-a-late-start-is-taken-for-a-slow-pace.md) |
| 20. Stalls and the cap | Talk alone holds up a pull under a cap | fixed | [20.56](20.56-talk-alone-holds-up-a-pull.md) |
| 20. Stalls and the cap | On capped links, a rollback waits its turn at a crowd's only relay | partly fixed | [402](../402-three-tests-that-passed-by-luck.md) |
| 20. Stalls and the cap | A late renewal brings back a dead liar's schedule | fixed | [402](../402-three-tests-that-passed-by-luck.md) |
| 20. Stalls and the cap | A liar's latency passes into later schedules | fixed | [402](../402-three-tests-that-passed-by-luck.md) |
| 21. Rotations | An upload that crosses a rotation is called published, and does not exist | fixed | [21.10](21.10-an-upload-crosses-a-rotation.md) |
| 21. Rotations | Two joined rollback bundles get 204, and the second is dropped | fixed | [21.11](21.11-a-joined-bundle-is-dropped.md) |
| 21. Rotations | `--withdraw unstaged` erases a rollback, and the same model then runs under the same number | fixed | [21.1](21.1-a-rotation-frees-numbers-and-forgets-rollbacks.md) |
| 21. Rotations | A confirmed rollback at a cut-off shore lapses, though the audit log has it | fixed | [21.1](21.1-a-rotation-frees-numbers-and-forgets-rollbacks.md) |
| 21. Rotations | Two fleets that were made with one HSM key take each other's records | fixed | [21.150](21.150-two-fleets-with-one-root-key.md) |
| 21. Rotations | The runbook's steps make a thief's version number permanent, so the fleet can never publish again | fixed | [21.2](21.2-a-rotation-keeps-a-thiefs-number.md) |
| 21. Rotations | After the steps for a stolen `fleet/`, the stolen copy still gets every new model | fixed | [21.7](21.7-the-authorities-outlive-a-theft.md) |
| 21. Rotations | A gateway whose clock is at 1970 hears no rollback | fixed | [19.11](19.11-a-gateway-at-1970-hears-no-rollback.md) |
| 21. Rotations | A refused `new-shore --name` makes the next replacement shore unable to start | fixed | [21.9](21.9-a-refused-new-shore-leaves-its-name.md) |
| 21. Rotations | A rotation voids a stage that was in the export, and it cannot be signed again | fixed | [21.5](21.5-a-rotation-voids-stages-silently.md) |
| 21. Rotations | A spoilt file of a retired key blocks `rollback`, and shore's start | fixed | [21.8](21.8-a-spoilt-retired-key-blocks-rollbacks.md) |
| 21. Rotations | A restored shore says nothing of a withdrawal, and drops the boat that still runs that version | partly fixed | [12.13](12.13-a-restored-shore-misses-a-withdrawal.md) |
| 21. Rotations | After a rotation of the rollout key, an older order ends a confirmed hold | fixed | [21.12](21.12-an-older-order-ends-a-hold.md) |
| 21. Rotations | A rotation silently erases a confirmed rollback, and boats run the same version and bytes again | fixed | [21.1](21.1-a-rotation-frees-numbers-and-forgets-rollbacks.md) |
| 21. Rotations | Once a label has changed, `import` refuses every bundle from before the change, rollbacks too | fixed | [21.3](21.3-a-changed-label-refuses-older-bundles.md) |
| 21. Rotations | One withdrawn delta makes `import` refuse an island's whole export, with its rollback | fixed | [21.13](21.13-a-withdrawn-delta-blocks-an-import.md) |
| 21. Rotations | A failed `publish` counts as withdrawn after a rotation | fixed | [21.20](21.20-a-failed-publish-counts-as-withdrawn.md) |
| 21. Rotations | A release that was signed offline after a rotation's export can run again after its rollback | fixed | [21.31](21.31-an-offline-release-frees-its-number.md) |
| 21. Rotations | `--withdraw unstaged` erases a rollback that came after the export | fixed | [21.32](21.32-a-rollback-after-the-export-is-erased.md) |
| 21. Rotations | A gateway goes on reporting to a revoked shore | fixed | [21.34](21.34-a-gateway-reports-to-a-revoked-shore.md) |
| 21. Rotations | A rotation silently undoes rules that were staged after its export | fixed | [21.35](21.35-a-rotation-drops-a-watched-metric.md) |
| 21. Rotations | A spoilt copy of the new rollout key is noticed only after the rotation | fixed | [21.36](21.36-a-spoilt-new-rollout-key-blocks-rollbacks.md) |
| 21. Rotations | A discarded draft hides rolled-back bytes with its number | fixed | [21.37](21.37-a-draft-hides-rolled-back-bytes.md) |
| 21. Rotations | `rotate root release` replaces a track's outside key whose file was moved | partly fixed | [21.38](21.38-a-tracks-outside-key-becomes-a-file.md) |
| 21. Rotations | A skipped number makes `rotate` refuse a complete export | fixed | [21.40](21.40-a-skipped-number-blocks-a-rotation.md) |
| 21. Rotations | A crew's rollback of a withdrawn version is forgotten if it comes home in an export | fixed | [21.50](21.50-a-rollback-in-an-export-is-forgotten.md) |
| 21. Rotations | A gateway on 0.2.0 lets a revoked shore prove itself to the others | fixed | [21.51](21.51-a-revoked-shore-borrows-a-list.md), [411](../411-shores-meet-only-the-last-release.md) |
| 21. Rotations | A number that was withdrawn after the export makes a later `rotate` refuse | partly fixed | [21.52](21.52-a-skipped-number-still-blocks-a-rotation.md) |
| 21. Rotations | A restored shore's old order ends a confirmed hold | fixed | [21.60](21.60-a-backups-order-ends-a-hold.md) |
| 21. Rotations | After a rotation, a cut-off shore's old order ends a confirmed hold | fixed | [21.151](21.151-a-cut-off-shores-old-order.md), [410](../410-a-hold-is-a-length-of-time.md) |
| 22. The API under strain | No delta over 2 MiB can be published on a link under about 70 kB/s | fixed | [22.1](22.1-a-slow-upload-is-cleared-away.md) |
| 22. The API under strain | One token's pollers shut out another token's rollback from the same address | fixed | [22.2](22.2-pollers-shut-out-a-rollback.md) |
| 22. The API under strain | A rollback that the caller has signed waits behind uploads, and is refused | fixed | [22.140](22.140-a-signed-rollback-waits-behind-uploads.md) |
| 22. The API under strain | A rollback that the caller has signed is not sent on to the next shore | fixed | [22.141](22.141-a-signed-rollback-tries-one-shore.md) |
| 22. The API under strain | `hold` and `logs` outstay their `--timeout` if shore hangs | fixed | [22.142](22.142-hold-and-logs-outstay-their-timeout.md) |
| 22. The API under strain | The end of a slow upload uses up the wait for its reply | fixed | [22.143](22.143-a-slow-upload-uses-up-the-wait-for-its-reply.md) |
| 23. Limits | A lone boat that loses both places forgets a rollback | limit |  |
| 23. Limits | A boat loads a rolled-back fallback while the only station that knows is in a long fade | limit |  |
| 23. Limits | A detector that obeys no command keeps its model | limit |  |
| 23. Limits | A slow or stuck disk makes a revert late | limit |  |
| 23. Limits | A revert is late if nothing loads | limit |  |
| 23. Limits | One failed load in a revert costs a further step back | limit |  |
| 23. Limits | Shore loses what no backup or boat has, if it loses both places | limit |  |
| 23. Limits | A rollback that was signed aboard is lost with both of the boat's places | limit |  |
| 23. Limits | Nobody recalls while the only shore or its signer is down | limit |  |
| 23. Limits | The forecast can be too early | limit |  |
| 23. Limits | A captured boat reads every model | limit |  |
| 23. Limits | Captured boats shift a neighbour's waits, and the first draw of canaries | limit |  |
| 23. Limits | A retired rollout key can still roll back | limit |  |
| 23. Limits | Retired keys work on a boat that missed the rotation | limit |  |
| 23. Limits | On a computer with one disk, both places fail together | limit |  |
| 23. Limits | The detector has no model for some seconds after a start | limit |  |
| 23. Limits | Harsh air and very deep fleets miss 15 minutes | limit |  |
| 23. Limits | Frequent restarts slow a delivery | limit |  |
| 23. Limits | A captured boat slows a delivery | limit |  |
| 23. Limits | Very large fleets meet limits on enrolments and reports | limit |  |
| 23. Limits | A relay can read or drop a boat's log | limit |  |
| 23. Limits | Nothing expires, and no role has a threshold of keys | limit |  |
| 23. Limits | Nothing ties two tracks' versions together | limit |  |
| 23. Limits | The commands of 0.2.0 cannot read a shore that has a new kind of alert | fixed | [23.150](23.150-old-commands-at-a-new-shore.md), [411](../411-shores-meet-only-the-last-release.md) |
| 24. The radio's network | Listed neighbours that are away starve one that is there | fixed | [480](../480-a-station-stays-on-its-radio.md) |
| 24. The radio's network | Frames take the default route while the radio is down | fixed | [480](../480-a-station-stays-on-its-radio.md) |
| 24. The radio's network | `doctor` passes a radio that is in a bridge, has no address, or is sent to on another port | fixed | [480](../480-a-station-stays-on-its-radio.md) |
| 24. The radio's network | `doctor` gives up at a listed neighbour to which a routed mesh has no route | fixed | [480](../480-a-station-stays-on-its-radio.md) |
| 24. The radio's network | With no `interface`, a mesh whose routes are in another table is cut off | fixed | [480](../480-a-station-stays-on-its-radio.md) |
| 24. The radio's network | With no `interface`, such a mesh is still cut off if it shares the default route's source address, a narrow route of the main table covers it, or its rule goes by source | open | [480](../480-a-station-stays-on-its-radio.md) |
| 24. The radio's network | `doctor` takes minutes among hundreds of listed neighbours that are away | fixed | [480](../480-a-station-stays-on-its-radio.md) |
| 24. The radio's network | The recipe for 802.11s lets a boat hear only 32 others | fixed | [480](../480-a-station-stays-on-its-radio.md) |
| 25. The lab | Degrees are read as radio ranges, and a run says only "pass" though boats are out of reach | fixed | [500](../500-degrees-and-boats-out-of-reach.md) |
| 26. Found since 0.3.0 | The dashboard's buttons move up under the pointer when a notice above them goes, and their test waits until that is over (from reading) | fixed | [762](../762-are-the-tests-of-0.4.0-as-strict.md), [36.13](36.13-the-dashboard-knows-too-little-of-approvals-and-waits.md) |
| 26. Found since 0.3.0 | No test of the rig kills a boat while it downloads a version that it knows to be staged for it | open | [762](../762-are-the-tests-of-0.4.0-as-strict.md) |
| 26. Found since 0.3.0 | Other traffic in the second in which an interface is made anew may go uncounted, and its test no longer asks (from reading) | open | [762](../762-are-the-tests-of-0.4.0-as-strict.md) |
| 26. Found since 0.3.0 | A test in `known_bug` does not fail when its bug is mended, so a fix can regress unseen | open | [762](../762-are-the-tests-of-0.4.0-as-strict.md) |
| 26. Found since 0.3.0 | A boat that is enrolled again without a track's label keeps that detector's model, and shore's all-clear does not wait for it | fixed | [520](../520-heirs-holds-and-spreading-doubts.md) |
| 26. Found since 0.3.0 | After `resolve-clone`, the twin clears the old name, and shore gives the all-clear while the other hull runs the version under a new one. Left: that hull has lost the label, has never been heard under its new name, and runs 0.3.0 | partly fixed | [520](../520-heirs-holds-and-spreading-doubts.md#the-heir-of-a-clone) |
| 26. Found since 0.3.0 | A held boat loads a newer version at its start, if an old `data/` or second place comes back | fixed | [520](../520-heirs-holds-and-spreading-doubts.md) |
| 26. Found since 0.3.0 | On a held boat whose old `data/` names a newer version, `guard` lets the detector start on it, and `recover` links it | fixed | [520](../520-heirs-holds-and-spreading-doubts.md#an-old-copy-moves-a-held-boat) |
| 26. Found since 0.3.0 | A frozen shore wakes, and repeats its old end of a hold over its replacement's hold. Left: its clock stopped too, no boat had heard its order, and that had a length | partly fixed | [530](../530-which-of-two-holds-came-first.md) |
| 26. Found since 0.3.0 | A sick release that is begun ten seconds after a rollback has no baseline, and is widened before it is recalled | fixed | [521](../521-the-boats-around-a-fall.md) |
| 26. Found since 0.3.0 | A command of 0.3.0 cannot read a status that has the alert `split`, or an entry about it, or that of a lone shore which awaits its boats after a start (from reading). Left: it shows `split` only in the audit log, and gives a restore as the reason for the wait | partly fixed | [411](../411-shores-meet-only-the-last-release.md) |
| 26. Found since 0.3.0 | With a sister's `data/` and both disks full, a boat cannot save its record, and a restart forgets its loads (swarm seed 3956000038) | fixed | [422](../422-the-service-record.md) |
| 26. Found since 0.3.0 | Once a doubt names one worse boat, a fall of the whole fleet sends no further notification (from reading) | fixed | [520](../520-heirs-holds-and-spreading-doubts.md) |
| 26. Found since 0.3.0 | `recover --track` links version 1 on an unlabelled boat that has a sister's folder | fixed | [520](../520-heirs-holds-and-spreading-doubts.md) |
| 26. Found since 0.3.0 | A clone that is resolved at once can stay in another track's alerts (seen once) | fixed | [520](../520-heirs-holds-and-spreading-doubts.md) |
| 26. Found since 0.3.0 | After a second `reunite`, an import on board is refused, though the boat crosses by radio | fixed | [531](../531-what-was-left-of-a-split.md) |
| 26. Found since 0.3.0 | `reunite` asks for ever to retire a track's key that only the other copy declared | fixed | [531](../531-what-was-left-of-a-split.md) |
| 26. Found since 0.3.0 | A boat whose branch founded another track of the same name refuses shore's exports after it has crossed. Left: it, and any neighbour that heard of its track, takes and relays shore's only after a restart | partly fixed | [531](../531-what-was-left-of-a-split.md) |
| 26. Found since 0.3.0 | A forked copy of `fleet/` overwrites the signer's memory, and a backup then follows the wrong branch | fixed | [531](../531-what-was-left-of-a-split.md) |
| 26. Found since 0.3.0 | `hold 3s --wait` of 0.3.0 exits with 8 at a newer shore | fixed | [530](../530-which-of-two-holds-came-first.md) |
| 26. Found since 0.3.0 | An old `fleet/` catches up but keeps its old roster. Left: nothing shows that if the only amendments are rotations | partly fixed | [checks](../checks.md#half-an-hour-against-each-change) |
| 26. Found since 0.3.0 | A hold seems confirmed by a lost order of the same number | fixed | [530](../530-which-of-two-holds-came-first.md#a-lost-order-with-the-same-number) |
| 26. Found since 0.3.0 | A local storm looks scattered, and recalls a good release | fixed | [checks](../checks.md#half-an-hour-against-each-change) |
| 26. Found since 0.3.0 | A `health` that is always slow keeps every boat out of the comparisons | fixed | [checks](../checks.md#half-an-hour-against-each-change) |
| 26. Found since 0.3.0 | A lone shore that no boat has answered exports as if it were current | fixed | [checks](../checks.md#half-an-hour-against-each-change) |
| 26. Found since 0.3.0 | A gateway passes on its oldest roll call, so a lone shore behind it signs no checkpoint | fixed | [checks](../checks.md#half-an-hour-against-each-change) |
| 26. Found since 0.3.0 | A token's rollback stays unsigned while only a boat on 0.3.0 is in range | fixed | [checks](../checks.md#half-an-hour-against-each-change) |
| 26. Found since 0.3.0 | A crash just after the alert `cloned` loses it | fixed | [checks](../checks.md#half-an-hour-against-each-change) |
| 26. Found since 0.3.0 | Another boat's record in a second place that answers late gives no duties | fixed | [checks](../checks.md#half-an-hour-against-each-change) |
| 26. Found since 0.3.0 | A crossing revives a rolled-back or withdrawn release, or a label that was taken away | fixed | [checks](../checks.md#half-an-hour-against-each-change) |
| 26. Found since 0.3.0 | A backup from elsewhere that had routes for alerts cannot be restored | fixed | [checks](../checks.md#half-an-hour-against-each-change) |
| 26. Found since 0.3.0 | Short runs count as too little time, so a release that restarts its boats is recalled late | fixed | [444](../444-the-ages-of-crashes.md) |
| 26. Found since 0.3.0 | A link to a model hub's cache folder ships its token, if that has no known form | fixed | [checks](../checks.md#half-an-hour-against-each-change) |
| 26. Found since 0.3.0 | `score: 0.93, error_rate: 0.07` gives no score | fixed | [460](../460-which-number-is-the-score.md) |
| 26. Found since 0.3.0 | With the radio down and no `interface`, frames leave by a wide route of another link. Left: a radio that has been down since the daemon started | partly fixed | [480](../480-a-station-stays-on-its-radio.md) |
| 26. Found since 0.3.0 | An older renewal of a dead schedule gives a whole new lease (from reading) | fixed | [402](../402-three-tests-that-passed-by-luck.md) |
| 26. Found since 0.3.0 | The forecast counts only a long, slow radio, or one that is dead at shore | fixed | [542](../542-what-shore-knows-of-radios.md) |
| 26. Found since 0.3.0 | `publish` runs a program's strings together, takes them for a key, and refuses Driftnet's own program | fixed |  |
| 26. Found since 0.3.0 | A further radio can slow a delivery, by a tenth as a rule and once by two thirds, if it is short, lossy or on few boats. Left: a lone relay's neighbours then hear up to 2.8 copies, and one fleet in 30 carried 2.04 on two equal radios | partly fixed | [660](../660-a-further-radio-must-not-slow-a-delivery.md), [661](../661-two-copies-over-all-radios.md) |
| 26. Found since 0.3.0 | Reports take the radio with the fewest hops however slow it is, which delays a recall by a minute or two. Left: a long radio that loses most frames | partly fixed | [660](../660-a-further-radio-must-not-slow-a-delivery.md) |
| 26. Found since 0.3.0 | A config release that breaks radio 1 passes its trial on radio 2, and cuts off a boat behind that has only radio 1 | fixed | [319](../319-a-trial-needs-a-control.md#several-radios) |
| 26. Found since 0.3.0 | A config release changes a further radio's kind. Left: a radio that only an earlier release added | partly fixed | [checks](../checks.md#several-radios-other-traffic-and-the-late-mends) |
| 26. Found since 0.3.0 | A capped first radio takes 0.313 of the air for 0.3, beside an uncapped second (swarm seed 700000101). Left: two dice of eight still reach 0.304 and 0.341 | partly fixed | [651](../651-many-probes-and-a-slow-visit.md) |
| 26. Found since 0.3.0 | Just after the gate or the daemon fails on an overloaded host, a packet can overtake two others | fixed | [641](../641-a-lease-that-ends-when-the-lanes-are-empty.md) |
| 26. Found since 0.3.0 | Other traffic is unprotected for the first half minute after a whole fleet starts | fixed | [630](../630-what-yielding-got-wrong.md) |
| 26. Found since 0.3.0 | With 10,000 boats and 300 rollbacks, a rollback by the API fails beside 50 polling clients | fixed | [621](../621-a-shore-with-a-long-past.md) |
| 26. Found since 0.3.0 | A good release is recalled on a track of one boat, against a baseline of one sample that the boat has carried over and calls the mean of many (swarm seed 3000000034). Left: a sample 2.5 standard errors high can still do it after minutes (1000710048) | partly fixed | [741](../741-a-baseline-of-one-sample.md) |
| 26. Found since 0.3.0 | `history --version` leaves out a boat that ran the version while it had fallen back to 0.3.0 | fixed | `a_version_that_a_boat_only_reported_lists_the_gap_in_which_it_did` |
| 26. Found since 0.3.0 | While every other staged boat is on hold, one captured boat recalls a good release (swarm seed 3956000425) | fixed | [620](../620-one-boat-among-held-ones.md) |
| 26. Found since 0.3.0 | `doctor` calls a boat unfit if it lacks a further radio that its config names, which the manual allows | fixed | [checks](../checks.md#several-radios-other-traffic-and-the-late-mends) |
| 26. Found since 0.3.0 | Gates go on holding other traffic for 80 s after a delivery has ended | fixed | [640](../640-a-period-played-back-in-the-rest.md#when-a-gate-holds) |
| 26. Found since 0.3.0 | A short queue on links stalls a delivery whose round trip takes minutes | fixed | [561](../561-a-short-queue-on-links.md#a-very-distant-link) |
| 26. Found since 0.3.0 | With gates, half of the drawn fleets lose more of their other traffic, or hold it longer, than the targets allow | partly fixed | [640](../640-a-period-played-back-in-the-rest.md#the-result) |
| 26. Found since 0.3.0 | On links, a boat whose download had stalled kept its reports back for a minute, so `publish` at a restored shore gave up | fixed | `on_links_a_download_holds_routine_reports_only_until_its_symbols_stop` |
| 26. Found since 0.3.0 | On two radios, 1,000 real daemons take 625 s on one machine, and about 500 on eleven, where the simulator takes 418 (late hosts are the likely cause; no punctual ones were to be had) | open | [730](../730-the-main-job-on-many-machines.md#the-host-or-the-product) |
| 26. Found since 0.3.0 | Beside traffic of 5%, a delivery adds 9 points to its loss in one minute, for a limit of 3, when shore is lost and boats restart forty at a time. Left: up to 3.9 points | partly fixed | [38.11](38.11-rival-schedules-fill-each-others-rests.md), [911](../911-rival-schedules-rest-together.md) |
| 26. Found since 0.3.0 | The first load or `stop` after a crash waits up to 2 s for a killed process to be reaped | fixed | [550](../550-a-load-waited-for-a-zombie.md) |
| 26. Found since 0.3.0 | On a slow radio, whole symbols take gated spells under the floor of a fifth of the air | fixed | [570](../570-room-for-other-traffic.md#what-a-check-found) |
| 26. Found since 0.3.0 | Two radios on one interface take each other's frames for other traffic, and fall to a fifth of the air | fixed | [592](../592-what-a-host-can-count.md#our-own-frames-taken-for-others) |
| 26. Found since 0.3.0 | With an MTU under 1,500, the fragments of symbols pass for other traffic. Left: on a host that has real traffic too, fragments of lost symbols add to the load (from reading) | partly fixed | [592](../592-what-a-host-can-count.md#our-own-frames-taken-for-others) |
| 26. Found since 0.3.0 | Other traffic in frames of 1,400 bytes loses 12 to 14 points to a delivery, where frames of 200 lose 3 | fixed | [630](../630-what-yielding-got-wrong.md) |
| 26. Found since 0.3.0 | Where other traffic takes a tenth of the air everywhere, the worst link delivers a third to a half of its symbols, and carries up to 3.3 copies | open | [700](../700-a-storm-of-reports.md#the-copies) |
| 26. Found since 0.3.0 | When a false schedule lapses, a boat with few chunks may start one just before shore does. Its boats then keep to it for 20 idle rounds, since it is older, and shore's neighbours are too busy receiving to hear of it | fixed |  |
| 26. Found since 0.3.0 | Regular heartbeats both ways over one hop count as relayed, so the fleet gets 35% of the air and not 60% | fixed | [630](../630-what-yielding-got-wrong.md) |
| 26. Found since 0.3.0 | One boat whose firewall drops Driftnet's port takes a delivery for other traffic, and slows the fleet to 45% | fixed | [630](../630-what-yielding-got-wrong.md) |
| 26. Found since 0.3.0 | On a channel, a delivery stays slow for minutes after an ordered cap has ended. Left: up to eight of the cap's long rounds, so a cap of 20% for a minute costs three at 2 Mbps | partly fixed | [650](../650-an-order-about-the-air.md#three-late-mends), [770](../770-what-an-order-leaves-behind.md) |
| 26. Found since 0.3.0 | On a channel, a pause of a minute in mid-delivery costs over three, and it or a short cap turns the fleet wary with no liar | fixed | [770](../770-what-an-order-leaves-behind.md) |
| 26. Found since 0.3.0 | Boats behind a lone relay miss an order about the air for minutes if one frame is lost | fixed | [770](../770-what-an-order-leaves-behind.md) |
| 26. Found since 0.3.0 | The dashboard, `rollout resume` and `--wait` say that a rollout from before `two-people on` will go on, and the simulator could not play one | fixed | `a_rollout_from_before_the_rule_waits_for_approval` |
| 26. Found since 0.3.0 | With a cap of 0.2, the forecast is the same with and without other traffic, which makes the delivery nearly three times as long | fixed | [650](../650-an-order-about-the-air.md#the-forecast) |
| 26. Found since 0.3.0 | `status` names a silent neighbour as the witness of a load over 0.2 that the station's own config states | fixed | [630](../630-what-yielding-got-wrong.md) |
| 26. Found since 0.3.0 | The gate lets the later fragments of an IPv4 datagram go in a spell | fixed | [641](../641-a-lease-that-ends-when-the-lanes-are-empty.md#fragments) |
| 26. Found since 0.3.0 | A sender whose kernel keeps dropping 1% of Driftnet's frames never sees its own host's heartbeat, and so makes no room for it | fixed | [642](../642-frames-and-bytes-together.md) |
| 26. Found since 0.3.0 | ARP alone makes a station yield while it is sending symbols, and the fleet falls to 35% of the air | fixed | [642](../642-frames-and-bytes-together.md) |
| 26. Found since 0.3.0 | Gateways on a quick backhaul start rival schedules, and their neighbours take them for liars and ignore their claims | fixed | [712](../712-gateways-were-taken-for-liars.md) |
| 26. Found since 0.3.0 | Shore finds no timetable for some fleets that have one, or doubts a true map, and they take over 900 s. Left: a timetable that slips in its first rounds still took 901 s | partly fixed | [711](../711-the-fleets-that-got-no-timetable.md) |
| 26. Found since 0.3.0 | Beside even traffic with no gates, a narrow fleet turns wary, and a link can carry just over two copies | open | [670](../670-a-timetable-from-shore.md#in-the-simulator) |
| 26. Found since 0.3.0 | When a fleet turns wary, a crowd can drown a lone relay's licence, and nobody serves the relay for over a minute | open | [663](../663-a-relays-licence-was-drowned.md) |
| 26. Found since 0.3.0 | On a line, about one run in thirty keeps a small release behind a large one for over two minutes | open | [670](../670-a-timetable-from-shore.md#a-small-release-on-a-line) |
| 26. Found since 0.3.0 | A shore that loses both of its places loses the rule of two people, with its tokens. The swarm's checker excuses that | limit | [691](../691-two-people.md) |
| 26. Found since 0.3.0 | In swarm seed 300000280 no boat gets the last release. The story is wrong: half of its roster is captured or a spare hull, and it gives no `vouch`. The seeds from 10000000000 give one | fixed | [740](../740-every-feature-together.md) |
| 26. Found since 0.3.0 | A greedy captured boat on capped links makes swarm seed 500000099 settle in 4,418 s, where it takes 288 s without | open | [740](../740-every-feature-together.md) |
| 26. Found since 0.3.0 | A boat whose disk fills during shore's hold steps back a version at its next start, if it has switched since the hold ended (swarm seed 5100000066) | fixed | [740](../740-every-feature-together.md), [33.10](33.10-a-crews-hold-ends-on-a-full-disk.md) |
| 26. Found since 0.3.0 | A sick release stays on its only canary if its rollout began before `two-people on`, and `status` says that the rollout runs by itself | fixed |  |
| 26. Found since 0.3.0 | Two captured boats recall a good release while most of the other boats are held (swarm seed 5100000072) | open | [740](../740-every-feature-together.md) |
| 26. Found since 0.3.0 | With a crowd behind a lone relay, a restarted shore can refuse stages for minutes, until three boats have answered its roll call (swarm seed 10000002073) | open | [740](../740-every-feature-together.md#what-else-the-seeds-showed) |
| 26. Found since 0.3.0 | Swarm seeds 10000000091 and 10000000162 fail where a checker asks for more than the manual promises, and 5100000481 settles late (not traced) | open | [740](../740-every-feature-together.md#what-else-the-seeds-showed) |
| 26. Found since 0.3.0 | A shore that is cut off, and hears from the boats of a revocation that it lacks, refuses every token and says that it has only just started | fixed | [27.13](27.13-a-cut-off-shore-refuses-every-token.md) |
| 26. Found since 0.3.0 | A boat that rebuilds its factory version from the air can log a disk error on a sound disk (outside check, `starts` seed 10012; not traced) | fixed | [33.11](33.11-a-mismatch-on-a-sound-disk.md) |
| 26. Found since 0.3.0 | A `may_switch` that had said yes long before, or an `activate` that could not be run, let a boat switch at any moment. Left: a disk that hangs in the swap itself | partly fixed | [690](../690-a-safe-moment.md) |
| 26. Found since 0.3.0 | On a slow radio a probe took a queue for latency, and a backlog then took up to six times as long | fixed | [720](../720-a-queue-that-passed-for-latency.md) |
| 26. Found since 0.3.0 | Boats that restarted together probed the radio in the midst of a schedule | fixed | [722](../722-restarts-looked-like-a-recall.md) |
| 26. Found since 0.3.0 | Restarts of staged boats looked like a recall, and kept pausing a delivery. Left: the pauses while a verdict awaits such a boat | partly fixed | [722](../722-restarts-looked-like-a-recall.md) |
| 26. Found since 0.3.0 | Beside traffic of 10% with no gates, a delivery can add 19 points to its loss in one minute | fixed | [700](../700-a-storm-of-reports.md) |
| 26. Found since 0.3.0 | Beside other traffic, staged boats take a slow first chunk for none, and the whole fleet searches for a model | fixed | [700](../700-a-storm-of-reports.md#the-changes) |
| 26. Found since 0.3.0 | Neighbours that win the same round may all go on sending, and other traffic then loses several times as much in that round | open | [700](../700-a-storm-of-reports.md#what-is-left) |
| 26. Found since 0.3.0 | Beside `even` traffic of 10% with no gates, the worst boat can lose 11 points, for a limit of 10 | open | [700](../700-a-storm-of-reports.md#the-result) |
| 26. Found since 0.3.0 | A config that sets a cap, sent during a delivery to boats whose shore has that cap already, was tried by no boat in four minutes (one run on a loaded machine; on an idle one, six boats tried it in that time) | open |  |
| 26. Found since 0.3.0 | Beside only 5% of other traffic with no gates, a narrow fleet can carry 2.8 copies on a link, and its worst boat can lose 13 points | open | [780](../780-the-figures-of-0.4.0.md) |
| 26. Found since 0.3.0 | Swarm seed 10001000119 never settles (not traced), and in 10001000458 the checker seems to count a hold that was refused | open | [780](../780-the-figures-of-0.4.0.md#the-other-evidence) |
| 26. Found since 0.3.0 | `rollout wait` exits with 1, and not with a code of its own, when an old image of shore has lost the rollout (outside check, `images` seed 10109) | open | [checks](../checks.md) |
| 26. Found since 0.3.0 | For about ten minutes after an order about the air, a liar can hold a fleet at the order's pace unnoticed (from reading) | open | [770](../770-what-an-order-leaves-behind.md#what-is-left) |
| 26. Found since 0.3.0 | A liar that fills a boat's table with made-up names can make it believe a latency of 3 s (from reading) | open | [721](../721-frames-that-take-seconds.md) |
| 26. Found since 0.3.0 | `status BOAT` gives no loss for each link, and no fresh progress during a delivery | open |  |
| 26. Found since 0.3.0 | On a busy machine, the rig's search for the callers among etcd members feeds on itself, and starves the run | fixed | [780](../780-the-figures-of-0.4.0.md#hunting-tests-that-fail-by-chance) |
| 27. An order meets stale state | A publisher widens an approved rollout | fixed | [27.1](27.1-a-publisher-widens-an-approved-rollout.md) |
| 27. An order meets stale state | A publisher resumes what the approver paused | fixed | [27.2](27.2-a-publisher-resumes-anothers-pause.md) |
| 27. An order meets stale state | A rollout that awaits approval is said to run by itself | fixed | [27.3](27.3-a-halted-rollout-runs-by-itself.md) |
| 27. An order meets stale state | `deliveries --wait` takes another order's confirmations for its own | fixed | [27.4](27.4-a-wait-takes-another-order-for-its-own.md) |
| 27. An order meets stale state | An import hides that its rollback is not saved | fixed | [27.5](27.5-an-import-hides-an-unsynced-rollback.md) |
| 27. An order meets stale state | An imported stage passes the rule of two people | fixed | [27.6](27.6-an-imported-stage-passes-the-rule.md) |
| 27. An order meets stale state | One order with a long list freezes the API | fixed | [27.7](27.7-a-long-list-freezes-the-api.md) |
| 27. An order meets stale state | A kept rollback vanishes if the signer fails once | fixed | [27.8](27.8-a-kept-rollback-vanishes.md) |
| 27. An order meets stale state | A signed rollback is refused after a start, in any fleet with an amendment | fixed | [27.9](27.9-a-signed-rollback-is-not-taken-for-one.md) |
| 27. An order meets stale state | A cut-off shore denies that a token exists, and does not revoke it | fixed | [27.10](27.10-a-cut-off-shore-denies-a-token.md) |
| 27. An order meets stale state | A valid token is called revoked by a shore that cannot tell | fixed | [27.11](27.11-a-valid-token-is-called-revoked.md) |
| 27. An order meets stale state | Beyond 64 watchers, shore closes the connection that brings a rollback | fixed | [27.12](27.12-watchers-close-a-rollbacks-handshake.md) |
| 27. An order meets stale state | A cut-off shore refuses a valid token's rollback after any revocation | fixed | [27.13](27.13-a-cut-off-shore-refuses-every-token.md) |
| 28. A restore or a rotation forgets an order | A restored shore drops a gate, and its advice stages 100%. Left, with the reason why it must be: the operator gives the plan again | partly fixed | [28.1](28.1-a-restore-drops-a-gate.md) |
| 28. A restore or a rotation forgets an order | A restore silently ends the rule of two people | fixed | [28.2](28.2-a-restore-ends-the-rule-of-two-people.md) |
| 28. A restore or a rotation forgets an order | A snapshot by an older shore erases what it does not know | fixed | [28.3](28.3-an-older-shore-erases-what-it-does-not-know.md) |
| 28. A restore or a rotation forgets an order | A spare on which a restore was rehearsed accepts a revoked token | fixed | [28.4](28.4-a-rehearsed-spare-accepts-a-revoked-token.md) |
| 28. A restore or a rotation forgets an order | A rotation at sea hides an old copy of shore | fixed | [28.5](28.5-a-rotation-hides-an-old-copy.md) |
| 28. A restore or a rotation forgets an order | A rotation silently voids a waiver or a retry | fixed | [28.6](28.6-a-rotation-voids-a-waiver.md) |
| 28. A restore or a rotation forgets an order | After a restore, a rotation revives an ended pause of deliveries, or ends a standing one | fixed | [28.7](28.7-a-rotation-revives-or-ends-a-pause.md) |
| 28. A restore or a rotation forgets an order | An ended pause cancels a later cap | fixed | [28.8](28.8-an-ended-pause-cancels-a-later-cap.md) |
| 28. A restore or a rotation forgets an order | A restart passes on a pause that has ended | partly fixed | [28.9](28.9-a-restart-revives-an-ended-pause.md) |
| 28. A restore or a rotation forgets an order | `backup` does not say that it may be old | fixed | [28.10](28.10-a-backup-does-not-say-that-it-may-be-old.md) |
| 28. A restore or a rotation forgets an order | A rotation that is imported on a boat withdraws a release with no warning | partly fixed | [28.11](28.11-a-rotation-on-a-boat-gives-no-warning.md) |
| 28. A restore or a rotation forgets an order | `token confirm` brings back a token that was revoked after the backup | partly fixed | [28.12](28.12-a-confirmed-token-was-revoked.md) |
| 29. A bounded list drops what is in use | Later versions erase a version's gate | fixed | [29.1](29.1-later-versions-erase-a-gate.md) |
| 29. A bounded list drops what is in use | Later releases erase an approval | fixed | [29.2](29.2-later-releases-erase-an-approval.md) |
| 29. A bounded list drops what is in use | With many tracks, a rotation drops the stage of a version in service | fixed | [29.20](29.20-a-rotation-drops-a-stage-in-service.md) |
| 29. A bounded list drops what is in use | After 2,000 separate holds, none can be ended | fixed | [29.21](29.21-no-hold-can-be-ended-at-the-limit.md) |
| 29. A bounded list drops what is in use | A trial with three metrics hides the sickness of the fleet's version | fixed | [29.40](29.40-a-trials-metrics-crowd-out-the-fleets.md) |
| 29. A bounded list drops what is in use | Eight trials on one boat hide the sickness of the fleet's version | fixed | [29.41](29.41-eight-trials-crowd-out-the-fleets-version.md) |
| 29. A bounded list drops what is in use | A watched metric after the first 256 is not judged | fixed | [29.42](29.42-a-metric-after-the-first-256.md) |
| 29. A bounded list drops what is in use | `import --stopped` promises a build that cannot happen | fixed | [29.60](29.60-a-preload-that-cannot-be-built.md) |
| 29. A bounded list drops what is in use | With over 64 groups of boats, each on its own old version, stations forget a release that is in service (from reading) | open | [890](../890-the-table-of-bounds.md) |
| 29. A bounded list drops what is in use | A control has room for six baselines, so a late fall of a seventh version in use may only raise an alert | open | [890](../890-the-table-of-bounds.md) |
| 29. A bounded list drops what is in use | A rotation loses the labels and exclusions of a ninth version in service (from reading) | open | [890](../890-the-table-of-bounds.md) |
| 30. Staged is not loaded | Canaries that die as they switch are still said to wait | fixed | [30.1](30.1-dead-canaries-are-said-to-wait.md), [820](../820-staged-is-not-loaded.md) |
| 30. Staged is not loaded | A release that crashes its boats escapes while they wait for the next | fixed | [30.2](30.2-crashes-escape-while-boats-wait.md) |
| 30. Staged is not loaded | Crashes on the old version recall the release that the canaries then load | fixed | [30.3](30.3-old-crashes-recall-the-new-release.md) |
| 30. Staged is not loaded | Canaries that sail off recall a release that no boat has loaded | fixed | [30.4](30.4-absent-canaries-recall-an-unloaded-release.md) |
| 30. Staged is not loaded | A stage of eight passes on one boat while seven are held | fixed | [30.5](30.5-a-stage-passes-on-one-boat.md) |
| 30. Staged is not loaded | A sick fix is not recalled if its predecessor was rolled back while it waited | fixed | [30.6](30.6-a-revert-closes-an-empty-baseline.md) |
| 30. Staged is not loaded | Another metric is averaged into the score | fixed | [30.7](30.7-a-metric-is-averaged-into-the-score.md) |
| 30. Staged is not loaded | The holdback runs out while no boat runs the version | fixed | [30.8](30.8-the-holdback-runs-out-unused.md) |
| 30. Staged is not loaded | A boat whose disk is too full to build the next version blames its crashes on that version (from reading) | open | [30.9](30.9-three-faults-of-the-first-fix.md) |
| 30. Staged is not loaded | The first fix blamed a build on the running version, drew boats at the yes, and excused boats on 0.4.0 | fixed | [30.9](30.9-three-faults-of-the-first-fix.md) |
| 31. A pause stops no boat | Pausing a rollout stops no staged boat. Left: an export carries the pause only in a second file, since `import` of 0.4.0 would refuse it in the first | partly fixed | [31.1](31.1-a-pause-stops-no-boat.md), [860](../860-a-pause-that-travels.md), [972](../972-no-bundle-can-hold-a-pause.md) |
| 32. `health`, and the protocol loop | One camera's or class's score hides another's. Left: parts of an unknown kind whose numbers follow their scores and have gaps, which no reader can tell from a metric | partly fixed | [32.1](32.1-one-subjects-score-hides-anothers.md), [976](../976-parts-come-in-families.md) |
| 32. `health`, and the protocol loop | A long report from `health` freezes a boat past a rollback | fixed | [32.2](32.2-a-long-report-freezes-a-boat.md) |
| 32. `health`, and the protocol loop | A gate's socket on a hung mount keeps a boat from reverting | fixed | [32.3](32.3-a-gate-on-a-hung-mount.md) |
| 33. What a boat cannot know | One failed reload lets a boat switch without asking `may_switch` | fixed | [33.1](33.1-a-failed-reload-skips-the-question.md), [830](../830-what-the-detector-has.md) |
| 33. What a boat cannot know | A boat that imported its stage asks only every 22 seconds | fixed | [33.2](33.2-a-no-lengthens-the-next-wait.md) |
| 33. What a boat cannot know | A held boat waits unseen on the factory model | fixed | [33.3](33.3-a-held-boat-waits-unseen.md) |
| 33. What a boat cannot know | A hold lets through a version that is only being checked | fixed | [33.4](33.4-a-hold-lets-a-check-through.md) |
| 33. What a boat cannot know | The manual's `may_switch` says yes when it cannot see the flag | fixed | [33.5](33.5-the-manuals-may-switch-fails-open.md) |
| 33. What a boat cannot know | A read-only disk and a reboot bring back a rolled-back version | partly fixed | [33.6](33.6-a-read-only-disk-forgets-a-rollback.md), [831](../831-a-boot-on-disks-that-take-no-write.md) |
| 33. What a boat cannot know | A boat from the factory's image runs a track that its label forbids | fixed | [33.7](33.7-an-image-lacks-the-boats-labels.md) |
| 33. What a boat cannot know | Two boats from one preloaded image run a rolled-back release | fixed | [33.8](33.8-sisters-vouch-for-each-other.md), [832](../832-preloaded-stages-lie-apart.md) |
| 33. What a boat cannot know | A kill in a revert stops a sound detector | partly fixed | [33.9](33.9-the-deputy-stops-a-sound-detector.md), [833](../833-a-load-that-outlives-its-daemon.md) |
| 33. What a boat cannot know | A crew's hold that ends on a full disk returns after a reboot | fixed | [33.10](33.10-a-crews-hold-ends-on-a-full-disk.md) |
| 34. A pause or a delivery starves something else | In a pause of deliveries, a boat with no model cannot fetch a delta | open |  |
| 34. A pause or a delivery starves something else | A pause of deliveries keeps a boat from a staged version that it holds | open |  |
| 34. A pause or a delivery starves something else | A sound config fails its trial while a model is being delivered | open |  |
| 34. A pause or a delivery starves something else | The fix for a wrong publication takes the wrong model as its base, and drags it along | open |  |
| 34. A pause or a delivery starves something else | A boat that is enrolled after a rollout with `--never` keeps the factory model, with no alert | open |  |
| 35. The history | Asked about the fleet, it gives another answer than asked about the boat | fixed | [35.1](35.1-the-fleets-answer-differs-from-the-boats.md), [840](../840-a-history-with-no-short-cuts.md) |
| 35. The history | A brief wrong clock moves times that were recorded rightly | fixed | [35.2](35.2-a-wrong-clock-moves-what-was-recorded-rightly.md) |
| 35. The history | `--version` leaves out a revoked boat, an unheard one, and one that could not revert | fixed | [35.3](35.3-the-history-of-a-version-leaves-boats-out.md) |
| 35. The history | An old data folder hides a version | fixed | [35.4](35.4-an-old-data-folder-hides-a-version.md) |
| 35. The history | Questions and backups read one place, and tell nobody of damage | partly fixed | [35.5](35.5-readers-use-one-place-and-tell-nobody-of-damage.md), [841](../841-sums-beside-the-old-tables.md) |
| 35. The history | A flipped bit names a version that never existed | fixed | [35.6](35.6-a-flipped-bit-names-a-version-that-never-was.md) |
| 35. The history | A crash, or another program's read, makes it unreadable | fixed | [35.7](35.7-a-crash-or-another-reader-locks-the-history.md) |
| 35. The history | Replacing the shores in turn loses a boat's history | fixed | [35.8](35.8-replacing-the-shores-loses-the-history.md) |
| 35. The history | A restored shore never gets a boat's history back | fixed | [35.9](35.9-a-restored-shore-never-gets-the-history-back.md) |
| 35. The history | It is certain of a detector whose `health` has failed, and makes up a reload | fixed | [35.10](35.10-health-and-loads-are-told-wrongly.md) |
| 35. The history | `--until DATE` leaves out that day, and ordinary times are refused | fixed | [35.11](35.11-dates-and-zones-are-misread.md) |
| 35. The history | One boat can fill both of shore's places | fixed | [35.12](35.12-one-boat-can-fill-shores-places.md) |
| 36. What misleads | A shore that has slept shows old reports as fresh | fixed | [36.10](36.10-a-suspension-makes-old-reports-fresh.md), [881](../881-what-a-suspension-counts-for.md) |
| 36. What misleads | An approver is told of a holdback that does not exist | fixed | [36.11](36.11-an-approver-is-told-of-a-holdback-that-does-not-exist.md) |
| 36. What misleads | The dashboard offers orders that shore then refuses | fixed | [36.12](36.12-the-dashboard-offers-what-shore-refuses.md) |
| 36. What misleads | The dashboard's words knew too little of approvals, waits and pauses | fixed | [36.13](36.13-the-dashboard-knows-too-little-of-approvals-and-waits.md) |
| 36. What misleads | A later rollback takes back an all-clear | fixed | [36.20](36.20-a-later-rollback-takes-back-an-all-clear.md) |
| 37. Lists and models that are misread | A label in another letter case escapes `--never` | fixed | [37.1](37.1-labels-in-two-letter-cases.md) |
| 37. Lists and models that are misread | `enrol --csv` misreads titles, spaces and ditto marks | fixed | [37.2](37.2-a-sheet-of-boats-is-misread.md) |
| 37. Lists and models that are misread | An interrupted download from a model hub is signed | fixed | [37.3](37.3-an-interrupted-download-is-signed.md) |
| 37. Lists and models that are misread | A truncated tar archive is signed | fixed | [37.4](37.4-a-truncated-archive-is-signed.md) |
| 37. Lists and models that are misread | `publish` signs a key that is in 7z, encrypted, or packed and then in base64 | fixed | [37.5](37.5-keys-that-were-packed-or-encrypted.md) |
| 37. Lists and models that are misread | `publish` signs a truncated TensorRT engine, or scattered NaN in a TFLite file | fixed | [37.6](37.6-tensorrt-and-tflite-damage.md) |
| 38. Vessel control | A radio that is slower than its stated rate drowns vessel control. Left: control can still lose up to twice its limit | partly fixed | [38.1](38.1-a-slow-radio-drowns-vessel-control.md), [920](../920-the-true-rate.md) |
| 38. Vessel control | An urgent message from a separate computer is lost far more often than an ordinary one | open |  |
| 38. Vessel control | A gate counts as working while it holds nothing, or after its daemon has died | open |  |
| 38. Vessel control | On an interface with no Ethernet header, Driftnet yields to its own frames | open |  |
| 38. Vessel control | The gate drops part of a burst, and reorders a TCP connection that its program has closed | open |  |
| 38. Vessel control | The gate lets traffic past the radio's own `tc` rules | open |  |
| 38. Vessel control | An urgent message comes again after newer ones | open |  |
| 38. Vessel control | A boat whose radios swap names misses a rollback, and passes `doctor` | open |  |
| 38. Vessel control | Reverse path filtering deafens a boat that passes `doctor` | open |  |
| 38. Vessel control | A radio that is down at the start sends frames into a tunnel | open |  |
| 38. Vessel control | A fall in the radio's rate breaks a cap. Three of 40 swarm seeds from 200001000 break a cap with a wrong rate | open | [38.2](38.2-a-fall-in-the-rate-breaks-a-cap.md) |
| 38. Vessel control | Senders that defer to each other fill the rests, and the worst boat loses 27 points | partly fixed | [38.10](38.10-senders-that-defer-fill-the-rests.md), [910](../910-listeners-find-senders-in-the-rests.md) |
| 38. Vessel control | A boat that restarts beside other traffic pleads too soon, and turns the fleet wary | fixed | [38.35](38.35-a-restarted-boat-pleads-too-soon.md), [951](../951-restarts-beside-other-traffic.md) |
| 38. Vessel control | Under a cap and beside other traffic, a fall in the radio's rate stalls the delivery with no alert. Release 0.4.0 went on | open | [38.36](38.36-a-fall-in-the-rate-stalls-short-rests.md) |
| 38. Vessel control | A fall to a quarter of the rate in mid-delivery drowns a hidden boat's control for up to 80 s | open | [38.37](38.37-a-sharp-fall-in-the-rate-is-found-late.md) |
| 38. Vessel control | A boat's slow radio raises no alert while the boat downloads | open | [38.38](38.38-a-boats-slow-radio-is-reported-late.md) |
| 38. Vessel control | Under a cap, a boat on 0.4.0 that returns in mid-delivery gets nothing meanwhile | open | [38.39](38.39-an-older-boat-cannot-end-short-rests.md) |
| 38. Vessel control | Beside other traffic, a delivery on physical air takes 40 to 50% longer than on 0.4.0, and with gates the worst boat can lose 14 points (neither is fully traced) | open | [900](../900-where-the-time-goes-beside-control.md#why-physical-air-and-the-sea-got-slower) |
| 39. Tests that see too little | An independent audit found 15 eased tests, four promises that were narrowed after a failing run, and ten checks that cannot fail or that CI ignores | open |  |
| 39. Tests that see too little | Eight of 3,000 fresh swarm seeds fail by faults of the lab | open |  |
| 40. Found since 0.4.0 | `guard` passes a version that was rolled back while it read | fixed | [40.1](40.1-the-guard-goes-by-old-answers.md) |
| 40. Found since 0.4.0 | The scrub empties the cache under a load, so a sound release is recalled or a boat has no model | fixed | [40.2](40.2-the-scrub-empties-the-cache.md) |
| 40. Found since 0.4.0 | A build that ends the daemon keeps the boat from its sound model | fixed | [40.3](40.3-a-build-that-ends-the-daemon.md) |
| 40. Found since 0.4.0 | A revert that waits for a hanging load is late on a slow disk | open | [40.4](40.4-a-revert-waits-too-long-for-a-hanging-load.md) |
| 40. Found since 0.4.0 | `publish` asks about a sound `.tgz` that is padded with zeros, and calls it damaged | fixed | [37.4](37.4-a-truncated-archive-is-signed.md) |
| 40. Found since 0.4.0 | After a rotation, a paused version that falls sick is not recalled | fixed | [40.10](40.10-a-paused-version-is-not-recalled-after-a-rotation.md), [970](../970-a-baseline-outlasts-its-stage.md) |
| 40. Found since 0.4.0 | A boat drops a kept config whose stage a rotation has voided, at a restart or with a new data folder | partly fixed | [40.11](40.11-a-config-whose-stage-is-voided.md) |
| 40. Found since 0.4.0 | A gateway that reaches only a follower hides a sick release | fixed | [40.20](40.20-a-gateway-at-a-follower-hides-a-sick-release.md), [880](../880-reports-round-a-cut.md) |
| 40. Found since 0.4.0 | One broken link between two shores silences the boats of both followers. Left: where the station between them runs 0.4.0 | partly fixed | [40.21](40.21-one-broken-link-silences-two-shores.md) |
| 40. Found since 0.4.0 | A notification names only ten boats | fixed | [40.22](40.22-a-notification-names-only-ten-boats.md) |
| 40. Found since 0.4.0 | The detector that a failed config started runs on with a rolled-back model | fixed | [40.30](40.30-a-failed-configs-detector-runs-on.md), [975](../975-when-to-stop-an-outgoing-detector.md) |
| 40. Found since 0.4.0 | A hold that is heard in a look back sends a boat back to the config that made it deaf | fixed | [40.31](40.31-a-hold-in-a-look-back.md) |
| 40. Found since 0.4.0 | A boat that was away gives up on a config before the program that it needs has arrived | fixed | [40.32](40.32-a-config-fails-before-its-program-arrives.md) |
| 40. Found since 0.4.0 | A whole export cannot be built on an island, and `export` does not say so | open | [40.33](40.33-an-export-that-leads-from-no-model.md) |
| 40. Found since 0.4.0 | A backup silently lacks the program of `notify.command` | open | [40.34](40.34-a-backup-lacks-the-program-that-notifies.md) |
| 40. Found since 0.4.0 | The pause that travels missed a superseded version, kept stale receipts, and lost the orders of a shore on 0.4.0 | fixed | [40.40](40.40-gaps-in-the-pause.md) |
| 40. Found since 0.4.0 | A rotation ends a pause that shore's log has lost, or revives one whose end it has lost | fixed | [40.41](40.41-a-rotation-and-a-pause-that-shore-lacks.md), [971](../971-a-voided-pause-waits-for-shores-word.md) |
| 40. Found since 0.4.0 | A plain score is refused after a log that has another score and then a line such as `device=cuda`, which is taken for a title. Release 0.4.0 read it | fixed | [40.35](40.35-a-setting-is-taken-for-a-title.md) |
| 40. Found since 0.4.0 | A second try starts the outgoing service, and the boat forgets it | fixed | [40.36](40.36-a-second-try-starts-a-forgotten-service.md) |
| 40. Found since 0.4.0 | The `stop` of outgoing commands ends a service that the boat still needs, so it has no model or reverts late | partly fixed | [40.37](40.37-an-outgoing-stop-ends-a-shared-service.md) |
| 40. Found since 0.4.0 | A part whose name ends in -ed or -ing hides another's score | fixed | [40.38](40.38-a-class-is-taken-for-a-state.md) |
| 40. Found since 0.4.0 | A score is refused if a metric beside it goes from exactly 0 to exactly 1. Release 0.4.0 read it | open | [40.39](40.39-a-perfect-metric-is-taken-for-a-part.md) |
| 40. Found since 0.4.0 | In swarm seeds 10000000406 and 10002000044, shore ends an order about deliveries minutes early, and 800000116 settles late (none is traced) | open |  |
| 40. Found since 0.4.0 | A rotation loses a pause that stops no boat in reach | fixed | [40.42](40.42-a-pause-that-stops-no-boat-in-reach.md), [973](../973-an-order-in-doubt.md) |
| 40. Found since 0.4.0 | A backup's resume ends a later pause, or is missing from exports | fixed | [40.43](40.43-a-backups-resume-ends-a-later-pause.md), [973](../973-an-order-in-doubt.md) |
| 40. Found since 0.4.0 | A boat that missed a pause loads the version if it returns after a rotation at sea, and before shore | open | [40.44](40.44-a-boat-that-returns-before-shore.md) |
| 40. Found since 0.4.0 | A repeated stage ends the alert, although boats on 0.4.0 cannot be judged. Left: a minority of such boats goes unjudged | partly fixed | [40.45](40.45-a-repeated-stage-ends-the-alert-for-old-boats.md) |
| 40. Found since 0.4.0 | After a rotation and a new shore, boats that run a sick version count as its controls | open | [40.46](40.46-boats-on-a-sick-version-count-as-its-controls.md) |
| 40. Found since 0.4.0 | A boat that missed a tiny release and its pause can switch on its return, before it hears the pause | open | [40.47](40.47-a-returning-boat-switches-before-it-hears-the-pause.md) |
| 40. Found since 0.4.0 | Among 1,000 real daemons beside 10% of other traffic, shore called a healthy stage overdue for four minutes, and did not hear from 13 boats for 40 (one run; not traced) | open | [901](../901-the-main-job-beside-control-on-real-daemons.md) |
