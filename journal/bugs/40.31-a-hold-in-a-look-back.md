# 40.31: a hold that is heard in a look back sends a boat back to the config that made it deaf

**Seen.** By an independent check of the operator's tools, on real daemons. A kept config's radio path failed, and a hold
was ordered for the silent boat. The boat looked back, reached shore, and confirmed the hold on its old config. Two
minutes later it started the deaf config again, with no trial, and missed a model's rollback. By default its next look
back is four hours later.

**Cause.** The launcher drops what a look back has left out only when the daemon asks for a trial, and not when shore
answers. The hold takes the look back's version for the held one, so no trial is asked for. By reading, anything else that
keeps the boat from asking does the same, such as the loss of the track's label.

**Fix.** A daemon that is still looking back after half of its time, with no trial pending, asks shore for an answer. On
getting one, it tells the launcher to forget the slots that are left out, whatever has kept it from a trial. They pass
their trials again once the hold ends.

**What else was considered.** A new message by which the daemon tells the launcher of shore's answer would be plainer, but
the launcher is in the package, and no release at sea replaces it. Asking from the start would change every look back, and
the usual one asks for its trial within seconds.

**Test.** `and_stays_back_if_a_hold_then_keeps_it_from_another_trial`.

**Cost.** A boat that was only out of range, and hears a hold in the two minutes of a look back, stays on its older
program or config until the hold ends. A boat that loses contact again before shore's answer still returns to the slots
that it left out.
