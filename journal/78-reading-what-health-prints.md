# Reading what `health` prints

## The problem

The daemon took the last word of the output as a number. `0,93`, which `printf` and `awk` write in many locales, was a failure
at every sample, and so was `93%` or JSON. The command had exited 0, so no reason reached shore, and a good version was recalled.

## The choice

One parser reads the end of the output, for the daemon and for `doctor`. It takes a form only if it has one meaning. `1,234`
could be two numbers and `41ms` has a unit that the drop may not share, so both are refused and quoted. We considered a field in
the report for each metric's cause, and chose the diagnosis that status already shows: an unreadable metric is a failure of
`health` with exit status 0, and costs no bytes while all is well.

`accuracy = 0.93` was a score before, by its last word, and would have become a metric named `accuracy`. It is now both.

A command that has never been readable on a boat is no fault of any version. The first rule only forgave the first three minutes
after a start, which would have blamed a release that was staged in them.

A long error now loses its start and not its end, in the supervisor and again in the report.
