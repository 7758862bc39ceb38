# 33.7: a boat from the factory's image ran a track that its label forbids

**Found by** an independent check that followed the factory's recipe to the letter.

**Seen.** A boat with the label `ice` loaded the model of a track that is `--never ice`, and kept it. With a preloaded image, two such
boats ran a rolled-back version of that track while shore gave the all-clear.

**Cause.** Labels lay only in `data/`. The image's copy was older than the boat, and had the label without the boat.

**Fix.** `enrol` puts all of the root's records into `identity/chain`, which every start merges with the data folder. The later declaration of a
label counts, wherever it lies.

**Not taken.** To give every `data/` the first model of every track would put a forbidden model, and a `current` for it, on each boat.
A boat fetches a first model that its image lacks.

**Test.** `a_boat_knows_its_labels_before_it_has_heard_anyone`.

**Cost.** A label adds a bit for each boat of the fleet to an identity. Identities that 0.4.0 made do not gain their labels, so give such a
boat an image that is preloaded with an export from after its enrolment.
