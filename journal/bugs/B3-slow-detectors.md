# B3: detectors that were slow to come up got a proven version recalled

**How it showed.** An eighth of the fleet restarted with detectors a minute late, and all 1,000 boats ended on the factory model. Wedged detectors did the same to a fallback.

**Cause.** A boat reported `refused` for a version that it had run for weeks, and shore counted that as a fall in the soak.

**Fix.** Only a version that has never loaded on the boat is refused. The sibling, a `health` that fails while the detector starts, is only doubt for 5 minutes after a restart on a version that the boat has soaked.

**Test.** `detectors_that_are_slow_to_come_up_recall_no_proven_version`, and the rows with slow detectors in `the_table_has_the_stories_of_old_evidence`.

**Cost.** A late sickness on boats that have just restarted is recalled up to 5 minutes later.

**An independent check** restarted nine canaries of 30 with slow detectors in a storm over the whole fleet, 100 times. Nothing was recalled.
