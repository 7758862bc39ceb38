# A hold belongs to the boat

**The problem.** A boat confirmed a hold of a day on every track, and sailed out of range. The fleet then added a track, and a
crew carried an export to the boat's neighbour. The held boat loaded version 2 of the new track, in three runs of three. Each track
had its own copy of the hold, and could get it only from one of shore's lists. A shore that was restored without the order would
have done the same to a boat in range.

**Options.**

| Option | Why it was or was not taken |
|---|---|
| Copy the default track's hold to a new track | An order for the default track alone replaces that copy. It would then spread to tracks that it never named, or hide the hold on the boat. |
| Have bundles carry holds | The boat already has the hold, and the track can come by radio too. |
| One hold for the boat, and none for a track | `hold --track` is documented, and each track's reports confirm a number of their own. |
| **The boat keeps the latest order for every track, and gives it to each track that has no later one** | Taken. |

The order is learnt from the tracks' own copies, so a hold that 0.3.0 saved counts too. It is also saved in
[the service record](422-the-service-record.md), for when every track has since had an order of its own.

**A wrong first idea** was to rank the two orders as the two copies of a hold are ranked, by whether their key is in force and
then by number. After two rotations neither key is in force, and a thief's high number would have come back. Numbers are now compared
only under one key.

**Cost.** None in availability: a held boat still loads a new track's first version. A boat that misses the end of its hold, because
shore replaced that order on each of its tracks, holds a later track until it next hears shore or the hold runs out.

**Tests.** `a_hold_binds_the_whole_boat.rs`.
