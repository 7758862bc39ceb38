# Journal

The journal has one file for each design decision: the problem and how we knew of it, the options with their numbers, and what we got wrong. Each entry tells of its own
time, so its figures may be from older code. [The results](../docs/results.md) have the figures that still apply, and [the targets](targets.md) say how far each aim has come.

## The decisions that still hold

Start here. Each of these entries explains a part of today's design, although later entries may have refined it.

| Subject | Decisions |
|---|---|
| **The job** | [what is timed](01-the-main-job.md) · [plain UDP](03-why-udp.md) |
| **Records and keys** | [signed records that only grow](05-the-records.md) · [changing keys at sea](20-keys.md) · [keys outside Driftnet](222-keys-outside-driftnet.md) · [mending a split fleet](434-crossing-between-branches.md) · [tracks and labels](170-tracks-and-labels.md) |
| **A boat's safety** | [the store](04-the-store.md) · [two places](90-one-type-for-both-places.md) · [corruption](22-rot.md) · [what the detector has loaded](260-the-record-of-the-detectors.md) · [a deputy keeps the deadline](261-a-deputy-keeps-the-deadline.md) · [the launcher](213-the-launcher.md) · [a safe moment](690-a-safe-moment.md) |
| **Deltas** | [deltas](06-deltas.md) · [tensors](28-tensors.md) · [fitted weights](146-fitted-recipes.md) |
| **Deliveries** | [a schedule on a channel](12-the-beat.md) · [delegates in a crowd](58-delegates.md) · [a timetable from shore](670-a-timetable-from-shore.md) · [a queue that passed for latency](720-a-queue-that-passed-for-latency.md) · [frames that take seconds](721-frames-that-take-seconds.md) · [restarts looked like a recall](722-restarts-looked-like-a-recall.md) · [harsh air and links again](723-harsh-air-and-links-measured-again.md) · [standing feeds on links](132-standing-feeds.md) · [wrong symbols](26-wrong-symbols.md) · [stripes on several radios](601-stripes.md) · [a sender on a late host](731-a-sender-on-a-late-host.md) |
| **Sharing the air** | [one account for each radio](560-one-account-with-a-limit-that-varies.md) · [room for other traffic](570-room-for-other-traffic.md) · [the kernel keeps the gate's deadline](591-the-kernel-keeps-the-deadline.md) · [an order about the air](650-an-order-about-the-air.md) · [what an order leaves behind](770-what-an-order-leaves-behind.md) |
| **The verdict** | [the reports' way to shore](17-the-way-home.md) · [canaries drawn by lot](72-the-verdict-by-lots.md) · [the plain rule for small fleets](74-the-plain-rule.md) · [healthy must be shown](270-healthy-is-shown.md) · [each version's own evidence](312-a-boat-remembers-each-version.md) · [stepping back](77-stepping-back.md) |
| **Shore** | [state from an ordered log](85-state-from-an-ordered-log.md) · [a shared log in etcd](163-the-shared-log.md) · [one proof of being current](302-one-gate-for-being-current.md) · [the fleet is shore's witness](400-the-fleet-is-shores-witness.md) · [what exit code 0 means](322-exit-0-means-both-places.md) · [a hold is a length of time](410-a-hold-is-a-length-of-time.md) · [two people](691-two-people.md) · [the history](680-the-history.md) |
| **The code and its formats** | [four layers](540-four-layers-for-the-program.md) · [one server for socket and API](218-two-ways-into-one-server.md) · [old data always opens](89-old-data-always-opens.md) |
| **Testing** | [the simulator](07-the-simulator.md) · [the rig](10-the-rig.md) · [the swarm](24-the-swarm.md) · [drawn fleets and the yardstick](56-fleets-and-the-yardstick.md) · [the outside check](103-one-outside-check.md) · [a steady CI](551-a-steady-ci.md) · [the figures of 0.4.0](780-the-figures-of-0.4.0.md) · [where 1,000 real daemons spend their time](730-the-main-job-on-many-machines.md) · [faults and power cuts on many machines](732-faults-and-power-cuts-on-many-machines.md) · [the tests that changed for 0.4.0](762-are-the-tests-of-0.4.0-as-strict.md) |
| **The manual** | [what an operator reads](760-a-manual-for-a-newcomer.md) · [one release's figures](761-the-figures-of-the-manual.md) |

The sections below list every entry by the time at which it was written, including the designs that were later replaced.

## Since release 0.4.0

[One table](bugs/README.md) lists every bug with its state, and leads to each bug's own file.

| Subject | Entries |
|---|---|
| **Orders** | [an order follows the log](800-an-order-follows-the-log.md) · [a pause that travels](860-a-pause-that-travels.md) |
| **Bounds** | [what a bound may drop](801-what-a-bound-may-drop.md) · [the table of bounds](890-the-table-of-bounds.md) |
| **Restores and rotations** | [a postscript beside the checkpoint](810-a-postscript-beside-the-checkpoint.md) · [snapshots of an earlier release](811-snapshots-of-an-earlier-release.md) · [what a restore still cannot know](812-what-a-restore-still-cannot-know.md) · [a baseline outlasts its stage](970-a-baseline-outlasts-its-stage.md) · [a voided pause waits for shore's word](971-a-voided-pause-waits-for-shores-word.md) · [no bundle can hold a pause](972-no-bundle-can-hold-a-pause.md) · [an order in doubt](973-an-order-in-doubt.md) |
| **The verdict** | [staged is not loaded](820-staged-is-not-loaded.md) · [whose score it is](870-whose-score-it-is.md) · [reports round a cut](880-reports-round-a-cut.md) · [parts come in families](976-parts-come-in-families.md) |
| **What a boat runs** | [what the detector has](830-what-the-detector-has.md) · [a boot on disks that take no write](831-a-boot-on-disks-that-take-no-write.md) · [preloaded stages lie apart](832-preloaded-stages-lie-apart.md) · [a load that outlives its daemon](833-a-load-that-outlives-its-daemon.md) · [what the loop may wait for](871-what-the-loop-may-wait-for.md) · [what a suspension counts for](881-what-a-suspension-counts-for.md) · [when to stop an outgoing detector](975-when-to-stop-an-outgoing-detector.md) |
| **The history** | [no short cuts](840-a-history-with-no-short-cuts.md) · [sums beside the old tables](841-sums-beside-the-old-tables.md) |
| **Beside vessel control** | [where the time goes](900-where-the-time-goes-beside-control.md) · [on real daemons](901-the-main-job-beside-control-on-real-daemons.md) · [listeners find senders in the rests](910-listeners-find-senders-in-the-rests.md) · [rival schedules rest together](911-rival-schedules-rest-together.md) · [the true rate](920-the-true-rate.md) · [one set of rests](930-one-set-of-rests.md) · [symbols in halves](940-symbols-in-halves.md) · [rounds on poor links](950-rounds-on-poor-links.md) · [restarts](951-restarts-beside-other-traffic.md) |
| **New designs beside other traffic, none of which won** | [three sets of senders, and what stands in the way of twice the limit](960-three-sets-of-senders.md) · [covering turns](961-covering-turns.md) · [a share for each sender](962-a-share-for-each-sender.md) · [a higher share in fades](963-a-higher-share-in-fades.md) |
| **Checking** | [CI gives the daemons the machine](850-ci-gives-the-daemons-the-machine.md) · [a second reading of the changed tests](891-a-second-reading-of-the-changed-tests.md) |

## From release 0.2.0 to 0.4.0

| Subject | Entries |
|---|---|
| **The program's shape** | [four layers](540-four-layers-for-the-program.md) · [a socket for each radio](541-a-socket-for-each-radio.md) · [what shore knows of radios](542-what-shore-knows-of-radios.md) · [radios that drown each other](543-radios-that-drown-each-other.md) |
| **The history** | [what each boat ran when](680-the-history.md) |
| **The gate** | [when it opens](590-when-the-gate-opens.md) · [the kernel keeps the deadline](591-the-kernel-keeps-the-deadline.md) · [what a host can count](592-what-a-host-can-count.md) · [a period played back in the rest](640-a-period-played-back-in-the-rest.md) · [a lease that ends when the lanes are empty](641-a-lease-that-ends-when-the-lanes-are-empty.md) · [frames and bytes together](642-frames-and-bytes-together.md) |
| **What a boat runs** | [the record of the detectors](260-the-record-of-the-detectors.md) · [a deputy keeps the deadline](261-a-deputy-keeps-the-deadline.md) · [absent is not unknown](265-absent-is-not-unknown.md) · [summaries of rollbacks](266-summaries-of-rollbacks-return.md) · [counts that rescue a boat](267-counts-that-rescue-a-boat.md) · [what an older program leaves, and what it must be left](318-what-an-older-program-leaves.md) · [a trial needs a control](319-a-trial-needs-a-control.md) · [fixes that cost more than their bugs](320-fixes-that-cost-more-than-their-bugs.md) · [a hold names a version](326-a-hold-names-a-version.md) · [`health` beside a `check`](327-health-beside-a-check.md) · [a summary spreads as a rollback does](358-a-summary-spreads-as-a-rollback-does.md) · [a hold belongs to the boat](420-a-hold-belongs-to-the-boat.md) · [a clone stays](421-a-clone-stays-until-the-operator-ends-it.md) · [the service record](422-the-service-record.md) · [heirs, holds and spreading doubts](520-heirs-holds-and-spreading-doubts.md) · [copies in the swarm](423-copies-in-the-swarm.md) · [a load waited for a zombie](550-a-load-waited-for-a-zombie.md) |
| **The verdict** | [healthy must be shown](270-healthy-is-shown.md) · [evidence names its release](271-evidence-names-its-release.md) · [a second opinion](272-a-held-stage-gets-a-second-opinion.md) · [falls beside steady neighbours](306-falls-beside-steady-neighbours.md) · [a fresh lot confirms a fault](307-a-fresh-lot-confirms-a-fault.md) · [small fleets, and what stays open](308-small-fleets-and-what-stays-open.md) · [a pause belongs to a version](310-a-pause-belongs-to-a-version.md) · [a stage is a set of boats](311-a-stage-is-a-set-of-boats.md) · [a boat remembers each version](312-a-boat-remembers-each-version.md) · [mates are measured from one baseline](332-mates-are-measured-from-one-baseline.md) · [stories with a past](333-stories-with-a-past.md) · [what the stories with a past find](334-what-the-stories-with-a-past-find.md) · [a fleet with a past](348-a-fleet-with-a-past.md) · [stories that draw more](440-stories-that-draw-more.md) · [no sample is chosen by its value](441-no-sample-is-chosen-by-its-value.md) · [a late sickness of some boats](442-a-late-sickness-of-some-boats.md) · [five smaller faults](443-five-smaller-faults-of-the-verdict.md) · [which number is the score](460-which-number-is-the-score.md) · [the ages of crashes](444-the-ages-of-crashes.md) · [the boats around a fall](521-the-boats-around-a-fall.md) · [a safe moment](690-a-safe-moment.md) · [one boat among held ones](620-one-boat-among-held-ones.md) · [a baseline of one sample](741-a-baseline-of-one-sample.md) |
| **What shore has confirmed** | [a hold is a length of time](410-a-hold-is-a-length-of-time.md) · [which of two holds came first](530-which-of-two-holds-came-first.md) · [the parts of shore](532-the-parts-of-shore.md) · [shores meet only the last release](411-shores-meet-only-the-last-release.md) · [an all-clear](258-an-all-clear-needs-the-boats-own-word.md) · [duties from the log](275-duties-come-from-the-log.md) · [one queue of orders](276-one-queue-of-orders.md) · [a late entry goes last](280-a-late-entry-goes-last.md) · [trusting a token](281-when-a-token-is-trusted.md) · [earning the lead](282-earning-the-lead.md) · [one clock](283-one-clock-for-all-shores.md) · [one gate for being current](302-one-gate-for-being-current.md) · [when a restore has caught up](303-when-a-restore-has-caught-up.md) · [a seal on the shared log](304-a-seal-on-the-shared-log.md) · [a shore answers for what it staged](305-a-shore-answers-for-what-it-staged.md) · [exit code 0 means that both places have the order](322-exit-0-means-both-places.md) · [which models shore's second place keeps](323-models-in-the-second-place.md) · [shore remembers each release and rollback that it took](325-shore-remembers-what-it-took.md) · [when the shores' word is proof](340-the-shores-word.md) · [where shore's disks are](341-where-shores-disks-are.md) · [one home for a version's settings](344-one-home-for-a-versions-settings.md) · [who answers for a rollback](345-who-answers-for-a-rollback.md) · [a restore overrules](370-a-restore-overrules-what-did-not-know-of-it.md) · [the bookmark](371-a-bookmark-outside-both-places.md) · [what the page may say](470-what-the-page-may-say.md) · [a shore with a long past](621-a-shore-with-a-long-past.md) · [two people](691-two-people.md) |
| **An old shore** | [the fleet is shore's witness](400-the-fleet-is-shores-witness.md) · [two faults of a long life](401-two-faults-of-a-long-life.md) · [three tests that passed by luck](402-three-tests-that-passed-by-luck.md) |
| **On the air and the backhaul** | [what crosses a slow backhaul, and in what order](314-what-crosses-a-slow-backhaul.md) · [the search for a model crosses the backhaul](315-the-search-crosses-the-backhaul.md) · [a release is remembered while it is some boat's newest](316-releases-in-service.md) · [a capped boat visits a schedule that keeps another cap](329-a-capped-boat-visits-other-schedules.md) · [one account for the radio (undone)](330-one-account-for-the-radio.md) · [one account for the radio, again](354-one-account-for-the-radio-again.md) · [a station stays on its radio](480-a-station-stays-on-its-radio.md) · [the radio apart from the station](490-the-radio-apart-from-the-station.md) · [several radios for a station](600-several-radios-for-a-station.md) · [stripes](601-stripes.md) · [a further radio must not slow a delivery](660-a-further-radio-must-not-slow-a-delivery.md) · [two copies over all radios](661-two-copies-over-all-radios.md) · [where the seconds go on several radios](662-where-the-seconds-go-on-several-radios.md) · [a relay's licence was drowned](663-a-relays-licence-was-drowned.md) · [a timetable from shore](670-a-timetable-from-shore.md) · [why a slow backhaul was quicker](671-why-a-slow-backhaul-was-quicker.md) · [the main job with the timetable](672-the-main-job-with-the-timetable.md) · [a storm of reports](700-a-storm-of-reports.md) · [where the simulated time goes](710-where-the-simulated-time-goes.md) · [the fleets that got no timetable](711-the-fleets-that-got-no-timetable.md) · [gateways were taken for liars](712-gateways-were-taken-for-liars.md) · [the main job against two old versions](713-the-main-job-against-two-old-versions.md) |
| **The root** | [voided stages](430-shore-signs-voided-stages-again.md) · [a split is prevented, or noticed](431-a-split-is-prevented-and-noticed.md) · [a random number in a fleet's identity](432-a-random-number-in-the-fleets-identity.md) · [a trial's limits](433-a-trial-is-timed-by-the-radio-it-runs-on.md) · [crossing between branches](434-crossing-between-branches.md) · [what was left of a split](531-what-was-left-of-a-split.md) |
| **Models** | [what `fit` measures](290-what-fit-measures.md) · [frozen weights](291-frozen-weights-under-factors.md) · [files in the log](292-files-in-the-log.md) · [withdrawn releases](285-what-a-rotation-leaves-of-a-withdrawn-release.md) · [secrets](461-secrets-and-what-is-left-out.md) · [ruined weights](462-ruined-weights.md) |
| **Checking** | [the changed tests](300-are-the-changed-tests-as-strict.md) · [what the fixes cost the main job](301-what-the-fixes-cost-the-main-job.md) · [what the later fixes cost the main job](335-what-the-later-fixes-cost.md) · [are the later changed tests as strict?](336-are-the-later-changed-tests-as-strict.md) · [sixteen contradictions](346-sixteen-contradictions.md) · [the old demands](362-the-old-demands.md) · [what the third fixes cost the main job](363-what-the-third-fixes-cost.md) · [are those changed tests as strict?](364-are-the-third-changed-tests-as-strict.md) · [the cost on real daemons](390-what-the-fixes-cost-on-real-daemons.md) · [tests that assumed an order](391-tests-that-assumed-an-order.md) · [are the last changed tests as strict?](392-are-the-last-changed-tests-as-strict.md) · [what all the fixes cost](393-what-all-the-fixes-cost.md) · [the tests that changed after 0.3.0](510-are-the-changed-tests-as-strict.md) · [a steady CI, and the tests that it changed](551-a-steady-ci.md) · [the outside check learns daily work](750-the-outside-check-learns-daily-work.md) · [every feature together](740-every-feature-together.md) |
| **The cap, and links** | [one account, with a limit that varies](560-one-account-with-a-limit-that-varies.md) · [a short queue on links](561-a-short-queue-on-links.md) · [the cap's slow cases](562-the-caps-slow-cases.md) |
| **The lab's air** | [degrees, and boats out of reach](500-degrees-and-boats-out-of-reach.md) · [other traffic](501-other-traffic-in-the-lab.md) · [against ns-3](502-other-traffic-against-ns-3.md) · [room for other traffic](570-room-for-other-traffic.md) · [what yielding got wrong](630-what-yielding-got-wrong.md) · [rounds for the worst link](631-rounds-for-the-worst-link.md) |
| **Orders and the cap** | [an order about the air](650-an-order-about-the-air.md) · [what an order leaves behind](770-what-an-order-leaves-behind.md) · [many probes, and a slow visit](651-many-probes-and-a-slow-visit.md) |

## Release 0.2.0

| Subject | Entries |
|---|---|
| **Elections on a channel** | [stale lists](112-lists-in-beacons.md) · [delegates that settle sooner](113-delegates-settle-sooner.md) · [better bids](114-searching-for-better-bids.md) · [a phase behind lone relays](115-the-phase.md) · [the header, slots and margin](116-header-slots-and-margin.md) · [the figures](117-the-channels-figures.md) · [every second of a run](182-every-second-of-a-run.md) · [a quiet start](183-a-quiet-start.md) · [what did not shorten a round](185-what-did-not-shorten-a-round.md) · [the later figures](186-the-channels-figures-again.md) |
| **Depth, rate and trouble on a channel** | [a lease for any depth](122-a-lease-for-any-depth.md) · [timers for a fast radio](123-timers-for-a-fast-radio.md) · [a fleet that turns wary](124-a-fleet-that-turns-wary.md) · [reboots](125-boats-that-reboot.md) · [a backlog as one queue](126-a-backlog-as-one-queue.md) · [the cap](127-the-cap-is-still-in-many-places.md) · [slips and reboots](184-slips-and-reboots.md) · [the cap as durations](197-the-cap-as-durations.md) · [one margin](198-one-margin-for-every-cap.md) · [what a captured boat costs](199-where-a-captured-boat-costs-time.md) · [a recall over the cap](212-a-recall-can-exceed-a-cap.md) · [its true cause](200-pulls-and-not-the-recall.md) |
| **Harsh air** | [where it loses time](190-where-harsh-air-loses-time.md) · [false alarms](191-false-alarms.md) · [pleas that recruited a crowd](192-pleas-recruited-a-crowd.md) · [plans in parts](193-plans-in-parts.md) · [senders on real air](194-senders-on-real-air.md) · [the figures](195-the-figures-on-harsh-air.md) |
| **Links and the disk** | [standing feeds](132-standing-feeds.md) · [who feeds a relay](133-who-feeds-a-relay.md) · [a link's true rate](134-a-links-true-rate.md) · [a common rest](135-a-common-rest.md) · [the figures](136-where-links-stand.md) · [group commit](140-group-commit.md) · [from the socket to the disk](141-from-socket-to-disk.md) · [publishing a large delta](142-publishing-large-deltas.md) · [a manifest in a swarm](202-a-manifest-in-a-swarm.md) · [where the time goes](203-where-the-time-goes-on-links.md) · [narrow places](204-narrow-places-on-links.md) · [fast links](205-fast-links.md) · [the later figures](206-links-measured-again.md) |
| **Fitted models** | [recipes for fitted weights](146-fitted-recipes.md) · [rounding to a budget](147-rounding.md) · [pairing and formats](148-pairing-and-formats.md) · [varints](226-fitting-varints.md) |
| **Large fleets** | [a cheaper simulator](154-a-cheaper-simulator.md) · [a budget for reports](155-a-budget-for-reports.md) · [ten thousand boats](156-ten-thousand-boats.md) · [the dashboard](157-the-dashboard-of-a-large-fleet.md) · [why links are slow to simulate](209-why-a-large-fleet-on-links-is-slow-to-simulate.md) · [pacing reports](210-shore-paces-its-reports.md) · [why honest boats flooded](211-why-honest-boats-flooded.md) |
| **Several shores and tracks** | [who is a shore](162-who-is-a-shore.md) · [the shared log](163-the-shared-log.md) · [the backhaul](164-seeding-and-reports-on-the-backhaul.md) · [tracks and labels](170-tracks-and-labels.md) · [tracks in the lab](171-tracks-in-the-lab.md) · [what tracks cost](216-what-tracks-cost.md) |
| **Upgrades at sea** | [the launcher](213-the-launcher.md) · [a good upgrade in a deep fleet](214-a-good-upgrade-in-a-deep-fleet.md) · [looking back](215-looking-back.md) |
| **The API, keys and holds** | [two ways into one server](218-two-ways-into-one-server.md) · [a token names its shore](219-a-token-names-its-shore.md) · [lost answers](220-tokens-and-lost-answers-among-shores.md) · [publishing from elsewhere](221-publishing-from-elsewhere.md) · [outside keys](222-keys-outside-driftnet.md) · [a slow signer](223-shore-and-its-signer.md) · [holds and logs](224-holds-and-logs-from-shore.md) · [a hold beside a stage](225-a-hold-and-a-stage-arrive-together.md) |
| **The verdict** | [by lots](72-the-verdict-by-lots.md) · [making the comparison fair](73-what-a-boat-reports-for-the-verdict.md) · [the plain rule](74-the-plain-rule.md) · [mending it](75-mending-the-verdict.md) · [shore keeps no state for it](80-shore-keeps-no-verdict-state.md) · [an alert must last](81-an-alert-must-last.md) · [the old stories, retold](82-the-old-stories-on-the-new-verdict.md) · [why a short soak is slow](110-why-a-short-soak-is-slow.md) · [reports beside a download](111-reports-beside-a-download.md) · [a sickness of some boats](178-a-sickness-of-some-boats.md) · [groups that were not neighbours](180-groups-that-were-not-neighbours.md) · [health on shore's beat](228-health-on-shores-beat.md) · [canaries that die unseen](229-canaries-that-die-unseen.md) · [two hasty verdicts](232-two-hasty-verdicts.md) |
| **A boat's health** | [reporting measurements](76-a-boat-reports-measurements.md) · [stepping back](77-stepping-back.md) · [reading what `health` prints](78-reading-what-health-prints.md) |
| **Shore's state** | [notes that name their fields](84-notes-that-name-their-fields.md) · [an ordered log](85-state-from-an-ordered-log.md) · [a stage that a pause can overtake](86-a-stage-that-a-pause-can-overtake.md) |
| **Stored data** | [a track apart from its node](88-a-track-apart-from-its-node.md) · [old data always opens](89-old-data-always-opens.md) · [one type for both places](90-one-type-for-both-places.md) · [a boat starts with what it has](91-a-boat-starts-with-what-it-has.md) · [untangling activation](227-untangling-activation.md) |
| **On the air** | [amendments and lists of any size](92-amendments-and-lists-of-any-size.md) · [one way for rollbacks](93-one-way-for-rollbacks.md) · [witnesses at a start](94-witnesses-at-a-start.md) · [a link slower than its rate](95-a-link-slower-than-its-rate.md) |
| **What the operator sees** | [a forecast is a range](87-a-forecast-is-a-range.md) · [one overview](97-one-overview.md) · [unreverted boats](98-unreverted-until-it-says-otherwise.md) · [notifications](99-notifications-without-curl.md) · [the manual](106-the-manual.md) · [a shorter manual](231-a-shorter-manual.md) |
| **What the operator gives** | [shares and durations](83-shares-and-durations.md) · [what `publish` signs](100-what-publish-signs.md) · [repeats and varints](101-repeats-and-varints.md) · [hooks and defaults](102-hooks-and-defaults.md) |
| **Checking** | [bounds on the worst run](96-bounds-on-the-worst-run.md) · [one outside check](103-one-outside-check.md) · [what the user is owed](104-what-the-user-is-owed.md) · [what the redesign costs at scale](109-what-the-redesign-costs-at-scale.md) · [other inputs of each kind](105-other-inputs-of-each-kind.md) · [are the tests as strict?](107-are-the-tests-as-strict.md) · [checks side by side](108-checks-side-by-side.md) · [later changes to tests](179-are-the-changed-tests-as-strict.md) · [what the flood test measures](181-what-the-flood-test-measures.md) · [the latest changes to tests](230-are-the-changed-tests-as-strict.md) |
| **Finishing** | [the transfer's last knots](234-what-was-left-of-two-knots.md) · [a crowd on simulated links](237-a-crowd-on-simulated-links.md) · [tidying the boat](249-tidying-the-boat.md) · [folders for shore](252-folders-for-shore.md) · [the manual](253-the-manual-in-plain-sentences.md) · [a starved relay](233-the-relay-was-starved.md) · [stops that look needless](247-needless-stops.md) · [a forgotten fallback](248-a-forgotten-fallback.md) · [the audit log outlasts every shore](250-the-audit-log-outlasts-every-shore.md) · [four small faults](251-four-small-faults-of-the-commands.md) |
| **The evidence** | [all of it](257-the-evidence.md) · [the channel's figures](235-the-channels-final-figures.md) · [links and 10,000 boats](238-links-and-large-fleets-at-full-size.md) · [the main job on real daemons](241-the-main-job-on-real-daemons.md) · [3,000 daemons](244-three-thousand-daemons.md) · [the known wrong answers](254-the-known-wrong-answers.md) · [the changed tests](255-are-the-changed-tests-as-strict.md) · [what the mixed swarm found](256-what-the-mixed-swarm-found.md) |

## Up to release 0.1.0

These entries use some names that have since changed, which [the old words](words.md) translates. [bugs/](bugs) has a file for each bug that the independent checks found, with its cause, fix and test.

| Subject | Entries |
|---|---|
| **The job** | [the number](01-the-main-job.md) · [two radios](02-two-radios.md) · [why UDP](03-why-udp.md) · [the baseline](08-the-baseline.md) |
| **Safety** | [the store](04-the-store.md) · [the records](05-the-records.md) · [keys](20-keys.md) · [parcels and holds](21-by-hand.md) · [rot](22-rot.md) · [a bounded disk](23-a-bounded-disk.md) · [a long history](35-a-long-history.md) · [what still grew](46-bounds.md) · [an unkind detector](48-an-unkind-detector.md) · [a slow or failing disk](49-the-disk.md) |
| **Speed** | [links](11-links.md) · [the beat](12-the-beat.md) · [blends](13-blends.md) · [where the time goes](14-where-the-time-goes.md) · [who matters in an election](39-followings.md) · [bad weather](40-bad-weather.md) · [delegates](58-delegates.md) · [rests under a cap](59-rests.md) · [positions](62-positions.md) · [what the election got wrong](66-what-the-election-got-wrong.md) · [a cheaper cap, and slow radios](67-a-cheaper-cap-and-slow-radios.md) · [spells, a slow start, and guests](69-spells-and-guests.md) · [elections in fades, and with wide sense](71-elections-in-fades-and-wide-sense.md) · [deltas](06-deltas.md) · [tensors](28-tensors.md) |
| **Rollouts** | [the reports' way home](17-the-way-home.md) · [the verdict](18-the-verdict.md) · [shore alone](19-shore-alone.md) · [musters and shouts](34-musters-and-shouts.md) · [a quorum](44-a-quorum.md) · [silence, restarts and doubt](50-silence-restarts-and-doubt.md) · [alerts, and lies about reports](51-alerts-and-lies-about-reports.md) |
| **Trouble** | [rare chunks and stale islands](25-starvation-and-islands.md) · [boats far behind](65-boats-far-behind.md) · [wrong symbols](26-wrong-symbols.md) · [liars](27-liars.md) · [fifty captured boats](41-noise.md) · [the floor under noise](42-the-floor-under-noise.md) · [what their words achieve](43-deceit.md) · [records under attack](52-records-under-attack.md) · [bounds on hearsay](53-bounds-on-hearsay.md) · [every bug, and how it was found](bugs.md) · [a search for attacks](63-a-search-for-attacks.md) · [signed talk again](68-signed-talk-again.md) |
| **Shape** | [the reshaping](54-the-reshaping.md) · [one egress](55-one-egress.md) |
| **Measuring** | [every run of the independent checks](checks.md) · [the results as they then stood](results-to-0.1.0.md) · [the simulator](07-the-simulator.md) · [what a run costs](57-what-a-run-costs.md) · [the rig](10-the-rig.md) · [real processes](15-real-processes.md) · [many machines](37-many-machines.md) · [what real processes lost](47-what-real-processes-lost.md) · [peers and sweeps](16-peers-and-sweeps.md) · [networks that we did not write](38-foreign-networks.md) · [the swarm](24-the-swarm.md) · [a wider swarm](64-a-wider-swarm.md) · [settled, strictly](33-strictly-settled.md) · [backlogs](45-backlogs.md) · [drawn fleets and the yardstick](56-fleets-and-the-yardstick.md) |
| **Using it** | [the daemon](09-the-daemon.md) · [the dashboard](29-the-dashboard.md) · [the doctor](30-the-doctor.md) · [the cap](31-the-cap.md) · [the package](32-the-package.md) · [the drill](36-the-drill.md) · [running unattended](60-running-unattended.md) · [pipelines and forecasts](61-pipelines-and-forecasts.md) · [the fleet as a pipe](70-the-fleet-as-a-pipe.md) · [libraries](libraries.md) |
