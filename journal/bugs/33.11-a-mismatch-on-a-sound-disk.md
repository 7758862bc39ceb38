# 33.12: a boat logged "the bytes do not match the manifest" on a sound disk

**Found by** the outside check, on seed 10012, and twice by an independent check on a channel that was yielding to other traffic.

**Seen.** Each time the boat had lost its data folder, and was fetching its factory version again. It logged a `disk_error` 70 to 80 seconds after its start.

**Cause.** It was no race in the store. The scrub's first round begins a minute after a start, and checks the factory version's parity even
while that version is missing. The check then rightly says that the model is not there, and that answer passed for an error of the disk.
Only a slow fetch lasts into the first round, which is why a yielding channel showed it.

**A wrong guess.** The boat of seed 10012 had its model five seconds later, which is the wait after a failed swap. So the first suspect was a folder
that vanished between its verification and the swap. The 70 seconds pointed to the scrub.

**Fix.** That answer casts doubt on the model, as it does at shore, and is no error.

**Test.** `a_factory_version_that_is_still_being_fetched_is_no_error_of_the_disks`.

**Cost.** None.
