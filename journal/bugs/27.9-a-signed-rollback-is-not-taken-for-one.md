# 27.9: a signed rollback is refused after a start, in any fleet with an amendment

**Seen.** By a review of the design, and then by an independent check. With one boat of six in range of a restarted shore,
`rollback --key` by the API waited a minute and was refused. The same order without the key passed at once.

**Cause.** A bundle counted as a rollback only if every record in it was one, and every bundle begins with the amendments.

**Fix.** Any rollback that shore lacks makes a part a rollback, whatever comes with it, and it then takes [the path of any
other](27.8-a-kept-rollback-vanishes.md). A part with nothing new waits for no boat. A bundle with new amendments no
longer waits in the server, where its rollback could not be kept.

**Test.** `a_signed_rollback_takes_the_same_path_whatever_comes_with_it`.

**Cost.** The signed manifests beside such a rollback enter after one boat's answer, and not three. If the rollback has to
be kept, the rest of the file must be imported again, and the answer says so.
