# Exit code 0 means that both places have the order

## The problem

A station confirmed an order once either of its places had synced it. So one disk could hold the only copy of a
[confirmed release or rollback](bugs/16.20-one-disk-confirms-an-order.md), for a moment or for as long as the other failed.

## The options

| Option | For | Against |
|---|---|---|
| Refuse the order | Nothing is in force with one copy | A dead card would stop every rollback and pause. |
| Let each command poll the status, as `publish` did | No change to the daemon | The API and every new command must repeat it. |
| Let the control server wait until both places are idle | It had such a loop | Under steady orders they may never be idle together. |
| Let the node answer each save when both places have | One rule for every caller | The answer waits for the slower disk. |

We built only the last. It changes the answer and not the effect, so a rollback goes on the air as soon as it did.

We added no kind of reply, because a boat's packaged commands must understand a daemon that came by radio. Such a command
begins its message with "synced nowhere", and then gives the daemon's reason, which names the place that has the order.

## Where the rule stops

- A boat's second place keeps no manifests, stages or deltas, so an order does not wait there for those.
- Among several shores, an order that a majority of etcd has is confirmed by that. A release also waits for this shore's
  second place. With no other shore up it exits with 0 and warns, since two disks have it.
- `token create` prints the token and then exits with 6, since the token works and cannot be shown again. The API's route
  answers 507 without it.
- `logs` carries on, since its result is the log and not the request.
- The crew's hold has a file of its own, and keeps its own rule.

## What we left

A shore with two empty places did not start. [341](341-where-shores-disks-are.md) mends that.

One of several shores still enters a manifest before another shore holds the delta, for the reasons in
[275](275-duties-come-from-the-log.md).
