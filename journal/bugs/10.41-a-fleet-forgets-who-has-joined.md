# 10.41: a grown fleet forgot that its shores had joined

**Found by** an independent check of several shores.

**Seen.** A lone shore with a token grew to three. It later restarted while the other two daemons were down. It had
etcd, and still refused the token.

**Cause.** [A log that was filled from a disk](../281-when-a-token-is-trusted.md) is trusted once most shores have
joined it. A shore with nothing to add wrote nothing, so only the others' memory knew that it had joined.

**Fix.** Each shore writes one batch to a log that it joins, even an empty one. The format is the same, so 0.2.0 reads
it.

**Test.** `a_shore_that_restarts_alone_knows_that_the_others_have_joined_the_log`.

**Cost.** One write for each shore in the life of a log.
