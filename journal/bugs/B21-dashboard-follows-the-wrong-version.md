# B21: the dashboard followed the wrong version

**How it showed.** Publishing a newer version hid "you must decide". Rolling back a release that was never staged took away the button for the one in its rollout.
After a rollback, the page said "Back on" a version that no boat had run.

**Cause.** The page took the newest live release for its subject, and every version below a rolled-back one for its fallback.

**Fix.** A version on trial that looks sick or alerts is the subject, whatever is newer. A fallback is a version that was staged, below one that was staged too, and not one in a rollout.

**Tests.** The last three of `the_dashboard_tells_the_truth`.

**Cost.** None.
