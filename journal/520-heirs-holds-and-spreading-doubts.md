# Heirs, holds and spreading doubts

These mend five finds of [the half-hour checks](checks.md#half-an-hour-against-each-change).

## An heir is left out of the all-clear

**The problem.** A hull that is enrolled again without a track's label keeps that detector's model. We call it an heir. It stops the detector at a rollback, but
no label or stage names its new number, so shore did not wait for it. If it was out of range, shore gave the all-clear while it ran the version.

| Option | Why it was or was not taken |
|---|---|
| Count every boat that was enrolled after the version | Each new boat on the dock would hold up every all-clear, on tracks that it never had. |
| Have the heir report as a boat of the track | It names no model, so it could never be cleared, and shore would page for a boat with no model. |
| A new kind of report | A shore on 0.3.0 would refuse it. |
| **The relay's usual word, with the version that the detector may have in `last_ran`** | Taken. An older shore reads it as before. |

The heir says so at each start of its own and of shore's, and after every rollback. Shore enters that in its log once, as a declaration of its own. Our first version had a new kind of entry, which the commands of 0.3.0 could not have read. From then on the
boat counts for every staged version that is forbidden, whoever the stages named, until it names a model of its own. Only an heir's word clears it. The
plain word of a relay does not, since a boat that has fallen back to 0.3.0 knows nothing of its duty. A `stop` that fails is reported, which it was not before.

**Cost.** An absent heir is listed even for a version that was published after it was enrolled. It cannot be sure what it runs, and neither can shore. An heir that loses both
places stays listed until it gets the label or is revoked. A boat that was given a sister's data folder is an heir too.

**What is left.** Shore cannot list an heir that it has never heard. The hull's old name is listed then, even if it is revoked.

## The heir of a clone

**The problem.** We had relied on the old name staying listed. But a clone's twin keeps that name, and clears it after `resolve-clone`. Shore then gave the all-clear
while the other hull ran the version out of range. The same held with the label, and on the default track, whenever the stages named the old boat and not the new.

| Option | Why it was or was not taken |
|---|---|
| Wait for every boat that was enrolled after the alert | It misses a hull that gets an identity which was enrolled earlier, such as the one that it should have had. It also never ends. |
| Wait for every boat that will speak, and for those enrolled while the alert stood | Taken first, since a relay spoke only after the rollback of a stage for all. After a narrow stage it missed a name that was enrolled before the alert or after `resolve-clone`. |
| Have shore poll the relays that it waits for | A list has few places for polls, and relays on 0.3.0 would fill them for good. |
| **Wait for every boat, and have relays speak after every rollback** | Taken, only for versions that the cloned name could get and that existed at `resolve-clone`. It needs less state than the first rule did. |

The state works this out from the entries that it already had, so the log has nothing new.

**Cost.** Any absent boat holds up the all-clear of such a version. A relay speaks only after shore's next list, which in a quiet fleet can be ten minutes away.
On real daemons, a relay in range was cleared about 80 s after the rollback in one run, and after 90 to 125 s in another. A relay on 0.3.0 has nothing to say
after the rollback of a narrow stage, and stays listed until it is upgraded. And each rollback on a track with labels now costs every relay a short report of the lowest priority, which it repeats ever more seldom.

**What is left.** An unheard heir that has fallen back to 0.3.0 clears itself as a plain relay.

## An old copy moves a held boat

A start loads the newest version that the boat's marks call loaded, and a hold bars only moves forward. An old `data/` brings marks from before the boat fell back, and so does an
old second place with a higher serial number. We first looked for a rule to rank the two places' marks. There is none, since the copies may have forked.

Each hold is saved with the version that it began on. So a start now passes over every newer version, whatever the marks say, and the return to one waits for the hold. The
version in the second place's `HeldOn` would not do, because an old copy of that can be too low.

The end of a hold is saved up to two seconds late, and a boat can load and lose power in that time. So a hold with only four seconds left sends no boat back.

At first only the daemon had this rule, so `guard` passed the newer version and `recover` linked it. `highest_start.rs` now has it for all three. We did not save
the version in a file of its own for the commands to read, since an old copy would bring back that file too. `guard` leaves the rule to a running daemon that has chosen
the version, which may know of an end that no disk would take.

## A doubt that spreads

One doubt was one notification, and shore entered no new verdict while its kind stayed the same. So after one worse boat, a fall of the whole fleet told nobody. A doubt now has
four steps: no boat worse, some, a tenth, and most. Shore enters it, and the notification goes out, when it first reaches a step. We rejected "twice as many as last time", which
can page ten times in a fleet of 900.

## A clone that comes and goes between two looks

Shore forgot a cloned boat's reports when the boat left the log's set of clones, and compared that set once a second. A clone that was resolved within that second was never seen in
it. The reports of the hull that had gone then still counted, on every track, and that run of shore could never enter the clone again. The state now counts the resolutions.

## `recover` on a track that the boat only relays

It linked the track's first version. It now refuses, as `guard` does, whether or not the folder was a sister's.
