# 40.21: one broken link between two shores silences the boats of both followers

**Seen.** By an independent check of clients and connectors. Three shores each had boats of their own, with no radio between the
groups. The link between the leader and one follower was cut. A sick release then went to the boats of the third shore, whose links
were all sound, and was not recalled in 150 seconds. That shore no longer heard the boats in its own range.

**Cause.** The cut follower saw no leader, and took charge. The leader's lists reached it through the third shore. It took them for
proof that the radio joined the two, stood by, and attracted no reports. The third shore did the same, because one of its peers did.
A gateway that reached two parted shores had the same effect.

**Fix.** A shore that stands by, and any shore beside it, [goes on taking reports while the backhaul has a way to a shore that
judges](../880-reports-round-a-cut.md). A third shore or a gateway passes them on.

**Tests.** `any_one_link_between_shores_may_be_broken` and `a_gateway_may_be_the_only_way_between_shores`, in
`reports_find_a_way_to_the_leader`.

**Cost.** While a gateway is the only way between two shores, its link carries the reports of both sides. If the station in
between runs 0.4.0, the fault remains.
