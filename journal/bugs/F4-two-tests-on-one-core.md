# F4: two tests failed one time in five on one core

**`nothing_is_left_running_however_the_rig_is_ended`** found the rig's folder not empty. The rig signalled a stand-in detector only if its parent was
the daemon, and its parent has long been a supervisor. So it outlived a killed daemon by a moment, and wrote in the folder as that was being removed.
Nor was it paused with its boat. The rig now signals a daemon's whole family, and waits for it to end. The test is unchanged.

**`a_webhook_is_called_until_it_takes_word_of_a_boat_that_could_not_revert`** read `/fleet` once, and that is a snapshot up to a second old. It now waits for the same words.

**Cost.** None in the boat's program.
