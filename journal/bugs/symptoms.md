# How the known faults show

[The table of bugs](README.md) lists faults by their causes. This page lists the ones that are still real by what an
operator would see, case by case. [The manual's limits](../../docs/limits.md) have only the few that change how you run a
fleet, and [the changelog](../../CHANGELOG.md#while-older-releases-are-in-the-fleet) has those that need an older release.

The figures are from the simulator, and many were measured on earlier builds. When you mend a fault, delete it here.

## Hearing of a rollback

- A boat forgets a rollback if both `data/` and [`second/`](../../docs/disk.md#the-second-place) are wiped or restored from an old
  image, or if it reboots while neither can be written. It can then run the rolled-back version until it hears a station
  that has the rollback, though not a version that was on trial if it can load an older one and its disks still fail. Keep the two folders on separate disks.
- A daemon that crashes three times in a row during a revert loads its fallback without first listening for rollbacks,
  and the revert may be late.
- A boat whose transmitter is broken, and which has missed a key rotation, learns no rollback until it has overheard that
  rotation. That can take an hour, so repair the transmitter, or `import` the rollback on the boat. Such a boat also learns
  old rollbacks late on an island that gets them only by `import`, or through a gateway on 0.2.0.
- A boat that steps back first runs the sick version for six to ten minutes in all. It does not step back from a version
  that crashes it within a minute.

## Reverting

- A revert cannot finish in 30 seconds if the [disk is too slow](../../docs/disk.md#speed) or no fallback loads. The boat then
  stops its detector and keeps trying. A running `check` delays the next try, so keep `check` short.
- If `stop` fails too, the bad model keeps running, and shore sends the notification `could_not_revert`. Turn the
  detector off by other means.
- On a read-only disk, a detector that restarts can run the bad model again for up to 26 seconds. Have it run
  [`driftnet guard`](../../docs/detectors.md#the-order-at-boot) first.
- If you withdraw the config that gave the boats their only commands, release another at once. Until then they only move `current`.
- A boat can briefly stop a healthy detector if a rollback coincides with a restart, a restore, or a full or hung disk.
  It then loads its model again by itself.

## A boat's disks and restarts

- The detector has no model for up to 20 seconds after a boat starts.
- After a disk fault, a restore, a failed load or a crash during a load, a boat can run an older model than you expect,
  until it catches up by itself. A corrupt fallback stays corrupt while no station in reach can repair it.
- A file can be corrupted between its verification and its load. The boat reads the model again after each load, and
  so finds that within seconds.
- A boat that is upgraded from 0.2.0 believes its `data/` at that first start, even if it is a copy of another boat's.
- The room that a boat reserves for rollbacks does not work on ZFS, or on btrfs if a snapshot shares the files. Do not
  let such a disk fill up.

## Judging a release

**A sick release can pass** in the cases below.

- A storm hides its sickness for the whole soak. Use stages, and keep the [holdback](../../docs/rollouts.md#the-last-stage).
- It follows a sick release that every boat runs, and has the same sickness. Roll the earlier release back before the
  first soak of the later one ends.
- It kills one canary in a stage of five, and shore cannot draw another, or the soak is too short to show the silence.
- It is sick only in a metric that you named after the boats had switched. Name every metric from the start.
- It harms only a handful of boats. Check an island's boats when they return.

**Shore only waits or raises an alert** in the cases below. Look at the boats and their logs, and roll back by hand if
the release is to blame.

- The release harms only two boats, or no more than a twentieth of the fleet.
- It goes straight to every boat in a storm. If the storm is hours old, or the boats have started since it began, the
  release can even pass.
- One island gets worse after the last soak, as it would in a storm. So do scattered boats that are under half of the
  fleet, if they are under 16. More must get worse at one age, or report positions while six boats are held back.
- Nearly all boats get worse after the last soak, and fewer than two were held back. In a fleet of under 20 boats, use
  `--hold-back`.
- The release crashes boats in the last stage, power cuts were already restarting them, and fewer than two boats are left
  on the old version.
- The canaries go silent, or only pinned ones crash, and a gate or a pause keeps shore from drawing more boats.
- The boats that the canaries should be compared with are all cut off.
- The release silences its boats, and no neighbours report that, or none heard which version they were loading.
- The boats have no baseline, because `health` did not work on the old version.
- Over six stages of versions in use want a baseline of the same controls.
- The release's `check` keeps `health` from running.

**Shore can recall a good release** in the cases below. Publish it again under a higher number.

- The boats of a stage crash for an unrelated reason, no other boats do, and no further stage is planned. Three hard
  reboots of each are enough, so do not power-cycle them.
- A storm lies for three minutes over half of a fleet of up to 30 boats, or over most canaries of a fleet with no positions.
- Something that is not local, such as a fault of one make of camera, harms a twentieth of the fleet and spares the holdback.
- A storm comes during the soak of a release that went straight to every boat, or during the last soak in a fleet of a
  few boats.
- A track has only one boat, whose scores are noisy, and releases follow each other within a minute.
- A severe storm affects neighbouring boats very differently. Up to one such storm in 15 causes a recall.
- Several boats sail out of their neighbours' range within a minute of being staged, or during the last stage, and shore
  has no report from them for two minutes.
- Captured boats report bad health once they are staged. That takes about 24 neighbours among 900 boats, three canaries
  among 100 boats, over a twentieth of the fleet, or two boats that make up most of a stage which shore cannot widen.
  Revoke them.

**A verdict can be slow** in the cases below.

- In a tiny fleet, one absent or lying canary can hold up the rollout until you promote it.
- Where reports are slow, a stage takes a minute or more, however short its soak is.
- A recall takes a minute or two longer during a download.
- If over a tenth of a stage is cut off, shore waits 25 minutes for those boats. An alert for silent boats can take as long.

## Publishing

- `publish` finds only [the listed kinds of secret](../../docs/models.md#secrets). It asks about an archive that it
  cannot search, but not about one in a format that it does not know.
- `publish` misses some damage, such as scattered NaN in a TensorRT engine or an HDF5 file. Give
  the boats a `check` that loads the model.
- Every shore knows the last 128 large files of each track, and `publish` asks if one of them was rolled back. Older
  files are known only beside the release key, and at the shore that took them.

## Slow deliveries

As long as `status` shows more and more boats holding the release, wait. If the release is urgent,
[carry it to the boats](../../docs/runbook.md#carrying-a-release-to-an-island).

- If a tenth of the boats restart each minute, a delivery on a shared channel takes about a third longer.
- A backlog of several whole models or large deltas can take two hours on a 1 Mbps radio or under a cap.
- At about 100 kbps under a cap, even a small model can take hours, and a rollback can take a minute or more to leave a crowd.
- On a channel, a small release now and then waits for over two minutes behind a large one on another track.
- `publish` cannot size chunks for the fleet's depth with `--records`, or just after shore starts. At 60 hops, delivery
  then takes a fifth longer.
- A delivery on a channel takes four times as long or more if frames are delayed by over three seconds, and can stall if
  the radio is about a hundred times slower than `radio.rate`. Lower `rate` to the true figure.
- If a further radio is short, very lossy or on few boats, a relay that no other boat can replace may send a delta on both radios.
  Its neighbours then hear up to three copies.
- A further radio that has a long range and loses most frames draws the boats' reports, and can delay a verdict by a minute.
- A boat that only relays a track soon drops the old deltas of an export, so import that on a boat that runs the track.

## The cap on airtime

Driftnet can exceed [its cap](../../docs/radio.md#leaving-air-for-vessel-control) in the cases below.

| Case | Cap | Most air used |
|---|--:|--:|
| Many boats that hold a release regain their radio at once, and have no GNSS | 30% | 34% |
| Two parts of a fleet meet during a delivery, and their computers' clocks disagree | 50% | 85% |
| On links, a rollback goes to 200 neighbours at 100 kbps, or eight go to over 300 at 2 Mbps | 20% | 32% |

## Losing shore

Shore [survives the loss](../../docs/runbook.md#the-shore-station-is-lost) of either `data/` or `second/`. If both are lost, so is
everything since the last backup that no boat has heard. Back up after each release, enrolment and rotation.

- An order that exits with 6 is on one disk at most, and is lost with that disk unless a boat has heard it. `rollback`
  warns if no neighbour has confirmed it within six seconds.
- If `second/` has no room for a model, a shore that loses `data/` may be unable to rebuild a version that no boat has. It
  then raises `bytes_lost`. Keep each release's bundle, so that you can import it again.
- With `data/` dead and `second/` full, shore can save about 250 rollbacks, and then raises `cannot_save`. Later ones
  still go out, but a restart may lose them.
- A restored shore publishes and stages nothing until it has heard over half of the boats. `status` says so, but there is
  no alert. It misses a release if all the boats that heard it are among the rest.
- A restored shore may not list an absent boat that runs a version which 0.2.0 withdrew after the backup.
- [An old copy of shore](../../docs/disk.md#an-old-copy-of-shore) is found out only by a boat that heard the lost orders and runs a
  release later than 0.3.0. If all such boats stay away until the copy has taken as many orders as it lost, it never is.
- A copy from before any such boat had answered shore does not wait for boats, and nor do several shores that are put back
  together with etcd. Until they hear one, they accept a revoked token and can use a version number twice. A shore that is
  resumed from an image of its memory can do so too, for about ten seconds with boats in range.
- A frozen shore that wakes after you have replaced it can repeat a hold that no boat had heard. Switch it off for good first.
- Shore can sign no rollback while its [external signer](../../docs/keys.md#at-shore) is failing. Keep another way to reach the
  key, for `rollback --key`.

## Several shores

- A fleet can have 16 shores. They share their keys, so if one is stolen you must replace them all.
- A shore that is cut off from etcd cannot pause a rollout, although it can roll the version back.
- A shore that hears the others only by radio gets no reports. If the others then fail, it takes two minutes to start
  judging.
- A shore that is cut off from etcd, the other shores and the boats accepts a token that was revoked elsewhere.
- If a shore is lost before `publish` returns, the version number may be used up. Publish again under the next.
- If an etcd member returns on an old disk, the shores notice only once they hear a shore or a boat that knows a lost order.
- If the first shore refills an empty etcd, and has been off since it last ran 0.2.0, the shores take its old records as
  current.
- If [two shores were not set up together](../../docs/runbook.md#two-shores-are-running), the one that does not lead recalls only
  what it staged itself, and hears only the boats that are nearer to it.
- etcd keeps the whole audit log, and a shore reads all of it at each start.

## Changing keys

- A rotation undoes any release that came after its export. `import` warns of that, but a boat that never heard
  of the release cannot. Import at shore, and [follow the runbook](../../docs/runbook.md#a-key-is-lost-or-stolen).
- A version keeps the labels and the exclusions of a stage that a rotation voids, even a thief's. Check them in `status`, and
  publish the version again if the labels are wrong.
- If a rotation drops a track and you found another of the same name, each station that had the first needs a restart.
- A rotation keeps at most 5,000 releases and 2,000 stages, so you may have to stage a version again.
- An old copy of `fleet/` on another computer can [split the fleet](../../docs/runbook.md#the-fleet-has-split) until you reunite it. Shore
  alerts only while such a boat is in range of an upgraded one on shore's side.
- `publish` can use a withdrawn number again if 0.2.0 signed the rotation. So can `publish --records`, if the rotation's
  export lacked the release and the list of releases that `publish` keeps beside the release key is lost.
  Give `--version` after such a rotation.
- If a rotation withdrew a release that came after its export, and you publish with a key outside `fleet/`, a much later
  `rotate` can refuse a complete export. Add `--withdraw-forgotten`.
- `rotate root release` replaces a track's key in an HSM with a file, if 0.2.0 made that key's file and it has left `fleet/`.
- Two fleets that 0.3.0 or an earlier release made with the same root key take each other's records.

## Tracks

- A fleet can add 15 tracks and 64 labels. Neither can be renamed or deleted, and a track keeps the labels that it was
  declared with.
- A track's first model is blamed if its detector is down for over ten minutes as it arrives, or if the outage fails its
  `check`. Use `driftnet retry`.
- A track has one rollout at a time. Give two kinds of hardware a track each if their models change separately.
- Nothing ties the versions of two tracks together. Put files that must change together in one model.
- A boat that gains a label gets a release for that label only when you repeat `stage VERSION --percent 100`.
- Tracks share the radio, so two releases of similar size arrive one after the other.
- Tracks share the disk, so reverting two 600 MB models in 30 seconds needs a disk that reads about 70 MB/s.

## Upgrades at sea

- A [trial](../../docs/upgrading.md#what-a-boat-does) shows that a boat still relays for one of its neighbours, and not that it does
  for all. Roll back a release after which boats go silent.
- A release that knocks the detector out for over a day is tried again each day. A config whose detector takes the
  boat down just after `activate` goes on doing so. Roll either back by hand.
- A boat that loses its data folder runs its packaged program for a while, if its second place had no room for the
  released one.
- After crashes, a boat can fall past its last good release. A corrupt program gives way to an older one until it is repaired.
- A boat that is on hold still [looks back](../../docs/upgrading.md#after-the-trial) to its older program and config.
- If a boat restarts with a corrupt config on a disk that takes no writes, shore can send `no_model`, although the detector runs.
- If you stop the daemon three times in a row while it loads a model with
  [remembered commands](../../docs/detectors.md#changing-the-commands), it can put off the next load.
- A change that every station must make at the same moment, such as a new port, cannot be rolled out.
- A cap on airtime lengthens a trial, so a boat on a failing trial may hear a rollback later.
- The launcher does not protect against a signed program that damages the data folder.

## Holds and clocks

- A boat that was off can keep to a hold or a pause for too long, until it next hears from shore.
- A holdback lasts longer by the time for which every shore is down, and begins again if a lone shore loses `data/`.
- A boat that falls back to version 0.3.0, or to a config without `may_switch`, switches at any moment. `status` names it.
- If the last stage is signed while `may_switch` says no, its turns pass meanwhile, and the boats then switch together. Only
  the holdback is left to compare them with.
- A rotation ends an order about deliveries for the seconds until shore has signed it again.
- On a channel, a delivery can stay slow for two or three minutes after an ordered cap has ended, and for longer on a slower radio.
- Bundles do not carry holds, orders about deliveries or logs. Any station that relays a log can read or drop it.

## Status and warnings

- If a boat's first report after a start is delayed, shore shows it as newer than it is.
- Shore now and then calls a sound boat unhealthy, for example if its computer is so busy that `health` times out.
- The forecast is too optimistic while a boat with very poor reception has not yet reported, and beside other traffic
  under a low cap.
- A link that drops most of what is sent, and so is far slower than `radio.rate`, may raise no alert. `driftnet doctor` on the
  boat measures the rate.
- A radio that falls back to a lower rate during a capped delivery on a silent channel [breaks the cap](38.2-a-fall-in-the-rate-breaks-a-cap.md).
- `doctor` cannot [rule out flooding](../../docs/radio.md#testing-it) on a radio of over 6 Mbps.
- Several shores can send one boat's trouble under two ids. An id names no fleet, so drop repeats for each fleet separately.

## Large fleets

- A fleet can enrol 65,000 boats over its whole life.
- Each `revoke` or rotation of the root key adds about 35 bytes per boat to every station's records, so revoke several
  boats in one command.
- With thousands of boats per shore, routine reports wait for up to five minutes, although urgent ones do not. With
  10,000 boats, the dashboard's map refreshes every ten seconds.
- Clients that poll the API take turns, so with 10,000 boats and dozens of them, each waits for some seconds. A rollback does not.
- Beyond 63 hops from a shore, reports take minutes.

## Captured boats

You would see late releases, late reports or a busy radio. [The threat model](../../docs/threat-model.md) covers the usual attacks,
stolen keys, floods of requests and other users of a station's computer. In the worst cases that are known, a captured
boat can:

- Make a delivery take two or three times as long, or over an hour under a cap on a slow radio. Several captured boats
  can block a narrow passage with noise.
- Claim that there is heavy traffic, which makes a delivery on a silent channel take up to five times as long. Stations
  with `radio.other_traffic = 0` ignore that.
- Delay a boat that needs a whole model or a backlog of releases, by an hour or more.
- Delay a boat that is getting no chunks by 15 seconds or more, each time that it replays one of that boat's requests.
- Delay reports by minutes per hop, and under a cap delay a recall by 5 to 20 minutes. A rollback by hand is not
  delayed.
- Pose as shore, which slows a rollout and leaves shore with old reports of some boats.
- Make honest boats exceed a cap by a tenth, or spend a quarter of the air on repeating rollbacks. It can do the latter
  even after it is revoked.
