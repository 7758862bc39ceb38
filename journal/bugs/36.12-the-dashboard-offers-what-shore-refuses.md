# 36.12: the dashboard offers orders that shore then refuses

**Seen.** By an independent check of the dashboard, in a browser. A publisher, a holder of the role `approve`, and anyone at a cut-off
shore were shown buttons that were refused after the confirmation.

**Cause.** One picture serves every caller, and the page knew only whether its caller might give any order at all.

**Fix.** Each offer carries the role from the table of orders, and those whom the rule of two people bars, as the rule's own functions
say. Each answer names the caller's roles and token in headers, and the page leaves out the rest. A cut-off shore offers no order about
deliveries. A picture for each caller would have been simpler to read, but a large fleet's is too dear to make more than once a second.

**Tests.** `each_person_is_offered_only_what_shore_would_obey` and
`a_notice_moves_no_button_and_a_cut_off_shore_offers_no_order_about_deliveries`, in `the_dashboard_agrees_with_shore`.

**Cost.** Under the rule, a viewer can read the names of the tokens that count as a publisher. The address from `driftnet dashboard` no
longer offers a waiver or all the air, which it could never order.
