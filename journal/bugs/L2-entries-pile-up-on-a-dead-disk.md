# L2: audit entries piled up on a disk that takes no writes

**Seen.** With shore's data folder read-only, one boat that wavered added 600 entries an hour. None could be archived, so all stayed in memory and in the second place,
and each look at the fleet went through them all.

**Cause.** The five seconds between two entries about one thing were meant for a disk that archives them.

**Fix.** After 50 entries in a row that the log did not take, such entries are ten minutes apart. An order, an alert, a sick verdict and the first word of a doubt that alerts never wait.

**Test.** `a_wavering_boat_piles_up_few_entries_on_a_disk_that_takes_no_writes`.

**Cost.** On such a disk the log can be ten minutes late to say that a version is healthy, or which boats have no fallback. The latter is shown and notified from the reports, as before.
No entry is dropped, so they still add up, by a few hundred a day at most for each thing that wavers, while `cannot_save` stands.

**An independent check** read what else waits for an entry. Shore acts on a verdict only once it is in the log, so on such a disk a promotion, or more boats for a doubt, can be ten minutes late too. A recall is not.
