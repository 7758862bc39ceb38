# 35.9: a restored shore never gets a boat's history back

**Found by** an independent check of the operator's tools.

**Seen.** A shore that lacked 30 releases of a boat's journal got none of them, and none of its new entries.

**Cause.** The boat went back 16 entries and sent several pieces. A list has one answer for each boat, that of the last piece, and the boat went further back only on an answer to the first.

**Fix.** After shore says that it lacks entries, the boat sends one piece and waits up to two minutes for the answer.

**Not taken.** To go back at every refusal would do so for each piece that the air loses. An answer that names shore's last entry does not fit a list, whose bytes must not change.

**Priority.** These pieces leave only while no release moves nearby, at the fleet's usual pace of one a second. They are not made to linger at each hop as heartbeats do, since shore dates their entries by when they come.

**Test.** `a_boat_goes_back_as_far_as_shore_needs_though_a_list_answers_only_its_last_piece`.

**Cost.** One more list's wait after a lost piece. A boat on 0.4.0 can still go round in that circle.
