# 40.31: a hold that is heard in a look back sends a boat back to the config that made it deaf

**Seen.** By an independent check of the operator's tools, on real daemons. A kept config's radio path failed, and a hold
was ordered for the silent boat. The boat looked back, reached shore, and confirmed the hold on its old config. Two
minutes later it started the deaf config again, with no trial, and missed a model's rollback. By default its next look
back is four hours later.

**Cause.** The launcher drops what a look back has left out only when the daemon asks for a trial, and not when shore
answers. The hold takes the look back's version for the held one, so no trial is asked for. By reading, anything else that
keeps the boat from asking does the same, such as the loss of the track's label.

**What could fix it.** A daemon that is still looking back after half of its time, with no trial pending, could ask shore
for an answer, and on getting one tell the launcher to forget the slots that are left out. The packaged launchers know
that message already, and a look back that asks for a trial would be unchanged. This has not been tried.

**Test.** `a_hold_in_a_look_back_sends_a_boat_back_to_its_deaf_config` in `verify/open-bugs`, which is expected to fail.
