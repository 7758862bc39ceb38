# 38.1: a radio under its stated rate drowned vessel control (partly fixed)

**Found by** an independent check of the air, with radios at 1 Mbps whose config said 2.

**How it showed.** On 40 real daemons, control lost 21 points more, and 80 at the worst boat. Among 1,000 simulated boats it lost 32,
and the delivery took 5,719 s. Nothing warned.

**Cause.** Spells counted symbols by `radio.rate`, and the probe measures nothing beside other traffic. Symbols that took twice as long
filled the rests. The sensed load, the floor, pulls and the shares for talk went by the same wrong rate.

**Fix.** Listeners time each sender's symbols, and all of those follow the result ([920](../920-the-true-rate.md)). A sender that has not
been timed sends half of its symbols. A station that finds its radio far too slow tells shore, which raises `slow_radio`.

**Still open.** Among 150 boats, the worst minute loses 3.5 points at half the rate, and 3.2 to 6.3 at a quarter, for a limit of 3. With a true config it lost 2.9 and 3.4.
[The entry](../920-the-true-rate.md#with-spills) says what is known of that.

**Test.** `spells_follow_the_true_rate`, in `sim`, and the unit tests in `crates/node/src/air/rate`. `not_even_in_the_worst_minute_of_a_wide_fleet` is expected to fail.

**Cost.** Marks take 0.5% of a sender's air, or 1.5% where a spell holds one symbol. A sender's first turn loses about half a second.
Among listeners that all run 0.4.0, a sender beside other traffic stays at half of its pace. There is one new message, and one new statement.
