# 38.1: a radio under its stated rate drowned vessel control

**Found by** an independent check of the air, with radios at 1 Mbps whose config said 2.

**How it showed.** On 40 real daemons, control lost 21 points more, and 80 at the worst boat. Among 1,000 simulated boats it lost 32,
and the delivery took 5,719 s. Nothing warned.

**Cause.** Spells counted symbols by `radio.rate`, and the probe measures nothing beside other traffic. Symbols that took twice as long
filled the rests. The sensed load, the floor, pulls and the shares for talk went by the same wrong rate.

**Fix.** Listeners time each sender's symbols, and all of those follow the result ([920](../920-the-true-rate.md)). A sender that has not
been timed sends half of its symbols. A station that finds its radio far too slow tells shore, which raises `slow_radio`.

**Test.** `spells_follow_the_true_rate`, in `sim`, and the unit tests in `crates/node/src/air/rate`.

**Cost.** Marks take 0.5% of a sender's air, or 1.5% where a spell holds one symbol. A sender's first turn loses about half a second.
Among listeners that all run 0.4.0, a sender beside other traffic stays at half of its pace. There is one new message, and one new statement.
