# B18: a notification that was not delivered counted as delivered

**How it showed.** A webhook's 300, 302 or 304 ended the tries. `test-notify` passed a command that shore's sandbox would not let work, as the documents' own example with `mail` was.

**Cause.** `curl --fail` fails only from 400 up. The test ran in the operator's process.

**Fix.** The status must be 2xx. A shore that runs sends the test itself; otherwise the command says that it has not shown that. The example uses `msmtp`, which needs no privilege.

**Tests.** `only_a_status_of_2xx_counts_as_delivered` and `a_test_fails_if_shore_itself_cannot_use_the_route`.

**Cost.** A change to `[notify]` can be tested in earnest only after shore's restart.

**An independent check** had a running shore try 204, 301, 302 and 307 with a `Location`, 404, and a connection that closes with no answer. Only 204 counted.
