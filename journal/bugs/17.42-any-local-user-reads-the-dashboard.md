# Any user of shore's computer can read the dashboard

**Found by** a review of the manual.

**How it showed.** Any local user could fetch the boats' positions and the audit log from port 7474.

**Cause.** Loopback was taken for the owner.

**Fix.** With no token, only root and shore's own user may look. The kernel's table of sockets says whose the far end
is. Anyone else needs the full address or a token.

**What else was tried or considered.** Asking everyone for the token is simpler, but would break the owner's own
scripts, and protects nothing that they cannot read from the disk. The metrics stay open, since Prometheus runs as
another user, and `web.listen` may serve them to other computers anyway.

**Test.** `another_user_needs_the_full_address_to_read_the_dashboard`.

**Cost.** A browser that runs as another user needs the address from `driftnet dashboard` again after each restart of
shore, or a token.
