# A stage that repeated a share was healthy at once

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** 25% was signed again, with a soak of an hour and a metric that no boat prints. It was healthy within
seconds.

**Cause.** A logged verdict was matched to its stage by the share alone.

**Fix.** A finding names the time at which its stage was signed. An older entry, which names none, belongs to the first
stage of its share.

**Tests.** `a_stage_does_not_inherit_the_verdict_of_another_with_its_share`, in `parts`.

**Cost.** One more field in the entry.
