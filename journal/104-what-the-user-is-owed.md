# 104. What the user is owed of a boot and of a stop

## The problem

An earlier study found two weaknesses in the independent checks.

- The recorder excused a load of a rolled-back model if the boat had lost both places and was "alone". It called every load at boot alone, because `recover` has no radio.
  Three of five such loads had informed neighbours in range. The excuse described the program, and not the sea.
- The outside check's rule for `stop` had been widened five times, each time to admit what the program did. It ended with three timers and a model of the second place's notes.
  The recorder's rule was looser still: it passed any stop of a rolled-back version, and any stop in a boat's doubt, without counting either.

## A boat is alone only if the air says so

The relay knows who was in range of whom, and the record knows who had each rollback. A forgotten rollback is now excused only if no station that had it was in range.

| The load | It is not excused if an informed station was in range |
|---|---|
| At boot, by the detector itself | At that moment |
| By the daemon | For 10 s of the daemon's wait, or all of a shorter wait |

The old rule asked for contact throughout the wait, so a neighbour that came into range a second after the start did not count. Ten seconds is two hellos or more.
The old rule also took two cuts for separate islands, though the relay joins them.

## The rule for a stop

Two things are owed: a boat keeps a sound model running if it can, and is off a rolled-back one in 30 s. The new rule reads what the detector really had, and what really stood in the boat's way.

1. A rolled-back or corrupt model may be stopped only if something kept the boat from replacing it: a failing disk or detector, no sound fallback, or a restart or pause that took its time.
2. Any other stop is needless, and is counted. It is excused only if the boat could not know what its detector had, and could not wait: its load had failed, it had nowhere to note the time, or only a third of the 30 s was left.

I first tried a rule with no number at all. It could not fail a boat that stops a sound model one second into its doubt, which both old rules did fail. So one number stays, and it is a share of the promise.

Every story of the two old test files is in `test_stories.py` with the same outcome, in the new record's words. The new rule is stricter than the recorder's everywhere.
It passes three things that the old outside check failed, all of them among [that check's known false alarms](checks.md#the-outside-checks-false-alarms). Each is a stop that repeats a justified one, or names
a rolled-back version that the detector may have had (c, g, and b in part).

## What the new rules found

On real daemons with detectors that load at boot (seed 9018), two loads of a rolled-back model now fail. The recorder would have excused both. The manual forbids such detectors, and this is the reason.
The rule for a stop failed two stops, in seeds 9015 and 9031. Most runs also show one to nine needless stops that are excused, which nobody had counted before.
