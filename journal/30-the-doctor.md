# How the doctor finds a radio that floods

**The problem.** On a mesh layer that repeats broadcasts, a release would jam the fleet. From above, such a mesh is built to
look exactly like one hop.

| Sign | Why it is not enough |
|---|---|
| A lower TTL | Flooding happens below IP. |
| Frames that come twice, or come back | batman-adv and 802.11s drop the copies. Used, for radios that do not. |
| Everyone is a neighbour | So they are in harbour. |
| The interface's driver | Names batman-adv, and says nothing of a closed radio. Used. |
| **A large frame takes an airtime longer for each radio that sends it** | Needs a station two hops away, and a frame that outlasts the jitter. Used. |

The last is pathchar's idea. The doctor sends small and large probes, and each daemon keeps the least delay of each size. The
clocks' offset and the latency cancel in the difference. That is compared between stations, not with the data sheet, because
the cable to a radio stores and forwards too. A train of 40 frames gives the true rate on the way.

An echo for each probe would have been simpler, but on a shared channel the echoes would be what was measured, and a
replayed probe would make every boat in range speak. So daemons take notes, and answer once a second at most.

The tests put real daemons behind a relay that plays four radios at 300 kbps: sound, half as fast as configured, flooding
with copies, and flooding without. The doctor tells them apart. The relay has no loss or jitter, the thresholds for those
are reasoned and not measured, and the batman-adv check has never met one.

## Later: on Linux's own wireless stack

An independent check ran Driftnet over `mac80211_hwsim`, and found what the relay could not. Releases and rollbacks worked, but:

| Found | Cause | Now |
|---|---|---|
| The batman-adv check never fired | It guessed that `bat0`'s uevent has a `DEVTYPE`. It has none. | The doctor asks for the link's kind. |
| 802.11s with forwarding on passed | Timing cannot see a flood where all are in range. The recipe's `mesh_fwding=0` was also lost at each join. | The doctor asks for the setting, and the recipe gives it when joining. |
| No carrier, and an MTU of 1,400, passed | Probes were the only evidence, and the kernel hides fragments. | Both are problems, found before any probe. |
| 68% loss passed | Loss was printed and never graded. | Over 35% warns and over 50% is a problem, at the station that hears best. The limits are reasoned, not measured. |
| A full send buffer was logged as an interface that is down | Every error had one message. | It has its own. |

The rule that was wrong: the doctor inferred from probes what the kernel would simply have told it. It now runs `ip -json` and `iw`, which whoever
set up the radio already has, and warns if it cannot. A netlink library would spare those programs, at the price of more dependencies in the boat's
binary for three questions.

[The test](../verify/wireless) boots Debian's kernel in QEMU, since a container cannot load modules, and runs the commands in docs/radio.md themselves.

| The guest's clock | Verdict |
|---|---|
| The host's | A busy host would eat the daemons' timeouts and the doctor's timing. Not tried. |
| KVM | The same, and not every machine has it. Not tried. |
| **Counted in instructions (`-icount`), skipping idle time** | Every limit is virtual. A run took about two and a half minutes of one core, on a busy machine. |

On each of the three stacks 1 MB crossed three hops in 12 or 13 virtual seconds, and a rollback took a second at most. With the earlier program the
same test passed those steps, and failed all four of its questions to the doctor. The simulated radios have no airtime or loss, so none of this measures speed.
