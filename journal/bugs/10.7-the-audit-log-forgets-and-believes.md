# 10.7: the audit log dropped old entries, and took a name on trust

**Found by** an audit of the manual against the promises.

**Seen.** Shore removed all but its newest 100,000 entries. A local order was entered under any name that its caller's environment gave, even `token ci`.

**Cause.** `disk.audit_volumes` was 200 by default, and verified and unverified names had one form.

**Fix.** By default no volume is removed. A caller's own word is put in quotes if it begins as a token's name does.

**What is left.** A local name is still the caller's word. The socket's credentials show only the station's user or root, and either can read the rollout key and rewrite the log. Tokens are the way to verified names.

**Tests.** `by_default_no_volume_is_ever_removed` and `a_local_order_cannot_be_put_down_to_a_token`.

**Cost.** `data/audit/` and its copy in the second place grow for as long as the fleet gives orders.
