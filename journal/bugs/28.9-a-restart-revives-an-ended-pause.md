# 28.9: a restart passes on a pause that has ended

**Found by** an independent check of how the air is shared.

**Seen.** A boat on an island restarted after its pause had run out, and told the order to a boat that had been off. That one was paused for
the whole length.

**Cause.** An edition has the time that was left when shore signed it, and the hearer counted all of that from now.

**Fix.** The message also has the time that is left at the teller. The first plan was to take the lesser, but one captured boat beside shore
could then end a pause for the whole fleet by speaking first. So the longest that any neighbour names counts, up to what the edition gives,
and a station corrects a neighbour that is over 15 seconds short.

**What is left.** A teller on 0.4.0 names no time, and a boat that was itself switched off has counted none of that time.

**Tests.** `an_order_is_passed_on_with_the_time_that_it_has_left`, `a_liar_ends_a_pause_only_until_another_neighbour_tells_of_it`.

**Cost.** Up to four bytes in the message. A captured boat that is another's only neighbour can shorten that one's pause, as it could always
withhold it.
