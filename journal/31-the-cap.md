# A cap on the air

**The problem.** The radio also steers the boat. A release holds 92% of the air on `channel`, and 98% on `links`.

The lab's radio now measures what another user would find: the share of any ten seconds in which a station's radio is busy,
at the worst station. Overlapping frames count once. All figures are from the simulator, one run each.

| Option | |
|---|---|
| A token bucket at each sender | Holds for one sender. A listener has several, and the beat would take the dropped slots for loss. |
| Listeners complain when it is too busy | They cannot see lost or colliding frames, and a complaint is one more thing to forge. |
| A duty cycle on a common clock | Would hold by construction and waste least. But pull has no common clock, and must work without one. |
| **Tell the protocol that the radio is slower** | Chosen. All pacing already goes by `airtime`. In a beat, hidden senders then use nearly the same part of each slot, and overlap. |

That alone was not enough. Two gaps were foreseen, and each of the others was found by a run that broke the cap:

| Radio | Broke it | Cause | Change |
|---|---|---|---|
| links | foreseen | several providers to one boat | one download at a time |
| channel | foreseen | pulls keep no common time | each leaves room for two more |
| links | 13% for 0.1 | the tail of one download under the next | strictly one |
| links | 29% for 0.25, among 200 neighbours | all of them make offers to the same boats | offers are spaced by the crowd's size; this also took 3 MB on cove from 207 s to 160 s |
| channel | 25% for 0.2, for minutes | about two senders' worth: hidden senders do not always overlap | the margin went from 1.5 by 1.8 to 2.4 |
| channel | 36% for 0.3, on the archipelago | pulls in range of each other no longer contend, so they add up | a puller rests for the symbols that it hears: 19% |

My wrong guess was that the beat's slots would line senders up well enough for a margin of 1.5. The margin of 2.4 is the
price: a cap of 0.5 on a channel is 4.7 times slower, and usually uses a quarter of the air.
[docs/radio.md](../docs/radio.md#leaving-air-for-vessel-control) has the table.

At the end, under a cap of 0.2 on `channel`: archipelago 15%, open-water 14%, anchorage 12%, isles 12%, sparse 15%, straits 11%,
cove at 50% loss 14%, and bay, with two releases over 85 minutes, 20.0%, which leaves nothing to spare. On `links`: isles 14%,
straits 15%, cove at 50% loss 15%, and the archipelago 22% for 0.3.

**Where it does not hold.** With `sense = 2`, senders defer to each other and so never overlap: 28% for 0.2. Records do not
wait for the cap, and on `links` with 200 neighbours one manifest took a radio to 25% for 0.2. With earlier margins a cap of
0.1 failed on both radios in that crowd, so the least is 0.2. The cap has not been measured in the rig.

With no cap, the histories and reports of bay-links and bay-channel were byte for byte the same before and after.
