# E1: a relay that nobody named as a parent never sent

**Seen.** A crowd's short way to shore led through a boat with a full disk, and it lacked 45 MB after 50 minutes, though it had a sound way too.
On an island of two crowds the release took up to four times as long as with shore in touch.

**Cause.** A boat in a crowd was a delegate only by rank, or if one further from shore named it. That assumes that chunks flow away from shore.

**Fix.** A boat is also a delegate while it is a *bridge*: by their own lists, the delegates around it fall into groups that do not hear each other.
It steps in by lot, with odds that double every four seconds, and says so at once, so few of those that could do. Of two, the one of lower rank stays.

**Tests.** `behind_a_boat_whose_disk_is_full`, `on_an_island_of_two_crowds`, and a unit test in `delegates.rs`. The two first cases take 830 and 805 s.

**Cost.** None that shows: `kestrel-channel` takes 812 s, for 826. A liar's false list can draw a few more delegates, until one of them lists the liar.
Two crowds that touch at a single pair of boats, neither of them a delegate, are still not bridged.

**Tried before.** Letting any boat with something to give volunteer. A volunteer's needs and neighbours cannot be followed, and the cases still took 1,124 to 1,649 s.

**An independent check** broke it. A gap counted as bridged by any delegate that *lists* both sides, whether or not it can pass a chunk on (`has_a_gap`).
With a second boat with a full disk beside the sound relay, 20 MB took 680 to 1,089 s on 4 seeds of 8, for 390. A liar there that lists everybody did the same on both seeds tried.

**The second fix.** A boat also steps in, by the same lot, for neighbours that [plead](../../docs/internals/transfer.md#the-floor) for chunks which it holds, and stays while it wins rounds. That needs no list to be true.
The lot begins anew with each boat that steps in, so a liar's pleas draw only a few. If all else fails, the floor itself feeds the crowd.
`behind_a_bridge_whose_disk_is_full_too` and `behind_a_liar_that_seems_to_be_a_bridge` hold on their 24 seeds. [E11](E11-a-slow-marina.md)'s siblings mend the first too.
