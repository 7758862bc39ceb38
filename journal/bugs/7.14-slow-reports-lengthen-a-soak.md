# Slow reports lengthen a short soak (open)

**Found by** the outside check ([finding A](../checks.md)).

**How it shows.** Where reports arrive 100 s apart, a stage with a soak of 10 s takes 90 s or more.

**Why it stays.** A stage is healthy only once nearly all its boats have shown it, so it cannot pass before their reports
arrive. To pass on fewer would bring back [bug 5.8](5.8-a-stage-passes-without-its-boats.md). Nothing was tried to hurry the
reports.

**Test.** `slow_reports_do_not_lengthen_a_short_soak`, in `verdict`, is expected to fail.
