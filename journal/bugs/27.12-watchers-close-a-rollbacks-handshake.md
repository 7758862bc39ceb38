# 27.12: beyond 64 watchers, shore closes the connection that brings a rollback

**Seen.** By an independent check at the limits. Beside 80 copies of `status --watch`, ten rollbacks in a row failed over
a link with a round trip of 600 ms.

**Cause.** When every client had one connection, shore closed the one that had shown no token yet, which is the handshake
under way.

**Fix.** Shore closes the connection that has been idle longest. If none is idle, it goes by the owners as before, and
among equals closes a poll before a handshake.

**What else was tried or considered.** Idle alone is not enough. A command asks several questions before its order, and
its connection is idle for a round trip after each. With 99 watchers, 64 connections turn over in about that time. So
after any request but a poll, a connection counts as idle only five seconds later.

**Test.** `an_idle_connection_goes_first_and_then_a_poll_but_no_handshake_and_no_step_of_a_command`.

**Cost.** A stranger who floods the port now closes idle connections of token holders, who must connect again.
