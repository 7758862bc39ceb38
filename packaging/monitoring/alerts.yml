# Prometheus alert rules for a shore station that is scraped as the job `driftnet-shore`. See docs/monitoring.md.
groups:
  - name: driftnet
    rules:
      - alert: DriftnetShoreDown
        expr: up{job="driftnet-shore"} == 0 or absent(up{job="driftnet-shore"})
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Shore does not answer, so nothing would recall a sick release.
      - alert: DriftnetShoreHearsNoBoat
        # One of several shores may have no boats of its own, and get its reports from the others.
        expr: >-
          driftnet_boats_in_range{job="driftnet-shore"} + driftnet_gateways == 0
          unless (
            max_over_time(driftnet_boats_in_range[7d]) + max_over_time(driftnet_gateways[7d]) == 0
            and driftnet_shores_reachable > 1
            and on (job) (driftnet_boats_in_range + driftnet_gateways > 0)
          )
        for: 10m
        labels: { severity: page }
        annotations:
          summary: Shore has no boat in range, and no gateway. Run `driftnet doctor` there.
      # The next stage ends shore's own alert, perhaps before any scrape has seen it.
      - alert: DriftnetRecalled
        expr: sum without (reason) (driftnet_alerts{reason="recalled"}) > 0 or delta(driftnet_last_recall_timestamp_seconds[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: A release was recalled. `driftnet status --audit` says why.
      - alert: DriftnetSecondShore
        expr: driftnet_alerts{reason="second_shore"} > 0
        labels: { severity: page }
        annotations:
          summary: A second shore is running. Stop one, and rotate the rollout key if the other is not yours.
      - alert: DriftnetShoreCannotGoOn
        expr: driftnet_alerts{reason=~"no_rollout_key|signer_fails|cannot_recall|cannot_save|stuck|hears_no_boat"} > 0
        labels: { severity: page }
        annotations:
          summary: "Shore cannot go on: `{{ $labels.reason }}`. `driftnet status` says what to do."
      - alert: DriftnetOtherAlert
        expr: driftnet_alerts{reason!~"recalled|second_shore|no_rollout_key|signer_fails|cannot_recall|cannot_save|stuck|hears_no_boat"} > 0
        labels: { severity: ticket }
        annotations:
          summary: "Shore has raised the alert `{{ $labels.reason }}`. `driftnet status` says more."
      - alert: DriftnetVerdictInDoubt
        expr: driftnet_trial_verdict{verdict="alert"} > 0
        labels: { severity: page }
        annotations:
          summary: Shore cannot decide whether a release is healthy. Promote it or abort it.
      - alert: DriftnetBoatCouldNotRevert
        expr: driftnet_fleet_waiting{reason="stop_failed"} > 0
        labels: { severity: page }
        annotations:
          summary: A boat may still run a rolled-back version. `driftnet status --boats` names it.
      - alert: DriftnetBoatUnreverted
        # A plain `for` would begin again whenever shore restarts.
        expr: last_over_time(driftnet_fleet_unreverted[10m]) > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: A boat has not said that it left a rolled-back version. `driftnet status` names it.
      - alert: DriftnetBoatStopped
        expr: driftnet_fleet_waiting{reason="stopped"} > 0
        labels: { severity: page }
        annotations:
          summary: A boat found no fallback after a rollback, and runs no model. `driftnet status --boats` names it.
      - alert: DriftnetBoatHasNoModel
        # Shore has waited five minutes already.
        expr: driftnet_fleet_unconfirmed > 0
        labels: { severity: page }
        annotations:
          summary: A boat's detector confirms no model. `driftnet status --boats` names it.
      - alert: DriftnetBoatCannotLoad
        expr: driftnet_fleet_refusing > 0 or on (job) driftnet_fleet_waiting{reason="load_failed"} > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: A boat's detector will not load the version on trial. `driftnet status --boats` names it.
      - alert: DriftnetBoatInTrouble
        expr: driftnet_fleet_trouble{reason!="command_failed"} > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "A boat reports `{{ $labels.reason }}`. `driftnet status` names it."
      # The share is a guess. Fit it to how much of your fleet is usually out of range.
      - alert: DriftnetFleetOutOfContact
        expr: driftnet_fleet_silent / driftnet_fleet_boats > 0.25
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: Over a quarter of the fleet is out of contact.
