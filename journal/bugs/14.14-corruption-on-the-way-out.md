# 14.14: the API serves a corrupt model, and a corrupt delta that `export` finds stays so

**Seen.** By the second independent checks of the connectors and of the record.

**Cause.** Shore left the check of a model to the receiver, which curl cannot make. What the check of a delta found was
told only to the caller.

**Fix.** Shore checks the model before it sends it, and has its scrub read the version at once in either case. `backup`
reads the disk by itself, and still tells the daemon nothing.

**Test.** `what_is_corrupt_is_refused_and_then_repaired`.

**Cost.** A remote `publish` or `fit` has shore read the base twice.
