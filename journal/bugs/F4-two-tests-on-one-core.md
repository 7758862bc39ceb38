# F4: two tests failed one time in five on one core

**`nothing_is_left_running_however_the_rig_is_ended`** found the rig's folder not empty. The rig signalled a stand-in detector only if its parent was
the daemon, and its parent has long been a supervisor. So it outlived a killed daemon by a moment, and wrote in the folder as that was being removed.
Nor was it paused with its boat. The rig now signals a daemon's whole family, and waits for it to end. The test is unchanged.

**`a_webhook_is_called_until_it_takes_word_of_a_boat_that_could_not_revert`** read `/fleet` once, and that is a snapshot up to a second old. It now waits for the same words.

**Cost.** None in the boat's program.

## Earlier fixes that had no test

Nine of the ten now have one, named in [the list of earlier bugs](../bugs.md). So have two rules that had lost theirs: that a schedule takes two beacons, and that under a cap a winner
takes its turn while it answers a pull. Each test was seen to fail with its fix taken out.

The tenth moved the rig's encoding off the radio's thread. It changes only how long the rig takes on a wall clock, and a test of that would fail on a busy machine.
