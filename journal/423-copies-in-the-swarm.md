# Copies in the swarm

**The problem.** No simulation had ever given a boat another's disk, so each fault of [the data folder](422-the-service-record.md) and of
[clones](421-a-clone-stays-until-the-operator-ends-it.md) was found by hand, one story at a time.

**What is drawn.** A third of the mixed seeds copy data folders, and a quarter have a clone. Both have dice of their own, and so cross with tracks,
holds, weather and several shores. A copy is skipped if the sister lacks one of the boat's tracks, since the boat would have no model there through no fault of its own.

**A clone has no history of its own.** The checkers read one boat's lines at a time, and two hulls under one name would have broken each of them. So the clone
runs the shipped code on a further hull, which the director counts as destroyed. A frame for that name goes to the hull that spoke last, as a daemon sends it.
What is checked is shore's word: it names no boat that has no clone, and once it has named one, it keeps the alert and believes no good news in that name. A test
alters a real history in each of those ways, and the checker objects. A copied folder needs no new checker, since a version with no stage and a
track with no label were already breaches.

**What it found.** Of the first 120 mixed seeds, 50 copied a folder and 34 had a clone, and none broke a promise. One was already known to settle late.
In seed 3000000034, as it was drawn before the swarm had holds, shore recalled a good release from noise alone. One boat ran that track, and its mean score went from 0.969 to
0.932, with noise of 0.02 in each sample. That is a fault of the verdict, and this change does not mend it.

**What is left.** Shore's status is sampled every five seconds, and only on the default track. The swarm never gives `resolve-clone`.
