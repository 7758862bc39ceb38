# 267. Counts that rescue a boat

## The problem

A release that takes the computer down also takes down the count of its crashes. Yet a launcher cannot tell such a
release from a bad battery, and to leave a good config may strand a boat as surely as to keep a bad one.

## The choice

A start costs one strike, saved beforehand, and a crash that the launcher sees costs another. Six set the newest slot
aside. That is three crashes, as before, or six power cuts, as for a trial.

To be set aside is no verdict. If shore answers, the slot gets ordinary trials. If not, the launcher takes it back after
two minutes, then eight, and so on up to a day. If the packaged program fails too, all slots come back at once. We
considered waiting only for shore, but the slot that was left may be the one that reaches it.

Wherever it could be, a fix was put in the daemon, and says only what the launcher of 0.2.0 understands: `Forget` excuses
a trial, and a `Try` with no limit on contact returns to an older release. Those fixes reach boats at sea. The strikes
cannot. The wait before a slot is taken back begins again at each start.

A look back does not leave out a program together with a config that gives the detectors' commands, since an older
program would then confirm a revert with no command. So it cannot rescue a boat that each of the two makes deaf.

## Left open

No attempt was made on these: a trial passes a boat that no longer relays, a new track's first model has no stage, and
a boat does not step back from a version that crashes it within a minute.
