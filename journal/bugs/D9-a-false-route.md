# D9: a false route kept a model from a boat

**How it showed.** A captured boat said that it was one hop from every model. A boat whose deltas were gone, five hops from shore, had not got the model after two hours.

**Cause.** A boat that had given the liar up went on advertising the short route through it, for want of another. So the boats on the true route went on pointing at that boat, and never offered their own.
Honest boats on the way to the liar broke promises too, and then looked no better than it.

**Fix.** A route through a next hop that has been given up is advertised as 16 hops long. The liar's other neighbours take that as half a broken promise. Next hops are ranked by how many they have broken.

**Test.** `a_false_way_to_a_model_is_passed_by`. Over ten seeds the slowest now takes 798 s, against 157 s with no lie. When the liar claims two hops, one seed of ten takes 39 minutes.

**Cost.** No format changed. After a fade has broken an honest boat's promise, its neighbours prefer other routes for a quarter of an hour.

**Under changing names** a liar was never given up, since a new name had broken no promise. Route adverts now have a [proof](../../docs/internals/wire.md#proofs): their sender's signature, with a serial number against replays.
The tests are `nor_does_one_that_keeps_changing_its_name` and `nor_one_that_speaks_in_its_neighbours_names`. It costs a new message, of about 190 bytes in each such frame, and two signature checks. There are none without a search.

**A neighbour that claimed every model** was left only after 200 s. The three minutes are for fades, and a next hop that is heard to say that it has the model is in none, so two are now enough.
The test is `a_neighbour_that_says_it_has_every_model_and_sends_none_is_soon_left_for_all_of_them`.

**One run took 1,830 s** (seed 28, with `route = 2`). A trace showed why. Only an advert of 16 hops that names the liar warns its other neighbours. But a boat that doubted the liar at once took another neighbour's route through it,
and so never sent one. Each neighbour then spent its own 330 s on the liar, and the boats behind it blamed it and went back to the liar.
A boat that has just come to doubt its next hop now takes no other route through that hop for 16 s. On the 63 seeds of 100 in which a boat needs the model, the mean fell from 599 s to 441, and the worst from 1,830 s to 809.
One took over 700 s, where 26 had. The test is `its_neighbours_seldom_find_it_out_one_after_another`. It costs up to 16 s where a fade broke the promise, and the only other route leads through the same boat.

**Not chosen.** Having every station fetch the model once a route has failed: any captured boat could then make the whole fleet fetch 600 MB.

**An independent check** restarted the boat beside the liar five minutes in, on five new seeds for each of the two lies. It held: every run settled within the test's 30 minutes. On one of those seeds no boat needed the model.

**An independent check** of the 16 s played 120 fresh seeds. None took over 500 s, where 31 had taken over 700.
