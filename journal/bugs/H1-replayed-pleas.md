# H1, H2: a replayed plea cancelled the floor

**Seen.** By an independent check, on the node's bench. A holder serves a boat that has named it for 15 s. Every ten seconds a liar said that boat's first plea again, which named nobody, and no symbol was ever sent.

**Cause (H1).** The serial numbers that keep old proofs out were in one list of 256, with a place for each start. The liar signed 300 frames as if from as many starts of its own, and so pushed the starved boat's out.

**Fix.** Each licensed station has a list of its own.

**Test.** `a_replayed_plea_cancels_no_other`.

**Cost.** Up to 256 bytes for each station that has been heard to plead, offer or search.

**Cause (H2).** Starts have no order. So a holder that did not hear a boat's earlier start believed a recording of it, each frame once, and each put the floor off by 15 s or more. That needs no key, but the boat must have starved in both starts.

**Fix.** A serial number ends in the tag of its signer's missing-report list, which shore renews every ten minutes at the least. A start that shows the holder's own list ends all the others that the holder has heard, until one of those does the same.
So a recorded start costs one wait, and a liar still has one provider.

**Tests.** `nor_does_a_recording_of_an_earlier_start_once_shore_has_signed_another_list` and `a_boats_proofs_show_its_list`.

**Cost.** None on the air, and older programs read such a number as before.

**Still open.** Where no list has come since the recording, as on an island, it is believed as before. It ends with the recording, unless that spans over 32 starts. `nor_does_a_whole_recording_of_an_earlier_start` is expected to fail.

**Not chosen.** Keeping to the start that was heard first: the recording would come first, and one frame a minute would shut the boat out.

**Tried.** Serving every start. It was built in its plainest form: a plea that names another holder, or none, does not cancel one that named this holder. A recording then has nothing to cancel.
But a liar that names each holder in turn keeps them all. In a crowd of 100 it drew 35 and 41 turns of the floor in five minutes, where it drew none. Beside false claims, 4 MB in six fleets of 40 took 4.2 times as long as peace, for 3.3, and 7.0 at worst, for 4.2.
That harm needs no recording and no island, so the change was dropped.

**Why a holder cannot have both.** Without a list, it hears the same bytes from a boat beside a recording of its earlier start as from a liar that signs as two starts. A challenge of its own does not help, since the liar answers each holder's under another start.
Only an order of starts that all holders agree on would, and a boat that has lost its disk cannot keep one.

**An independent check** put the stations back in one list, and the test failed. It found no way round the fix by reading.

**H2's fix was attacked** on the bench, for two minutes each time. The boat was served beside recordings of up to six starts, and not of twelve, since each costs a wait. Nor was it served if it was always one list behind the holder.
