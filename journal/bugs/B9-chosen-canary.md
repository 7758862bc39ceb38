# B9: a captured boat chose to be the canary

**How it showed.** One captured boat of 20 was the only canary of every release, said that it was unhealthy, and so had each recalled.

**Cause.** Canaries are drawn at even steps along a tour of the mesh. A boat sets its place on the tour by the neighbour that it names, and the places that are drawn came from
the manifest's name, which every boat knows.

**Fix.** The lots come from the rollout key and the manifest's name. A boat can still move along the tour, but every place is as likely to be drawn as any other.

**Test.** `a_captured_boat_cannot_make_itself_the_canary`.

**Cost.** None. The draw is as repeatable as before, until the rollout key is rotated.

**An independent check** had the captured boat name no neighbour, itself, a boat that does not exist, and shore, for 60 releases each. It was in a stage of 5% 18 times of 240. It held.
