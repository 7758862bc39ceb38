# An uneven storm recalls a good release (open)

**Found by** the lab's named stories.

**How it shows.** A severe storm costs neighbouring boats very different amounts, and now and then the drawn boats are the
ones that it costs most.

**Why it stays.** The reports are then those of a release that does worse in bad weather. The lots bound how often that
happens by chance, and only a higher bar would lower it. [Entry 308](../308-small-fleets-and-what-stays-open.md) tried
dividing by each group's spread, which left 4 recalls in 300.

**Test.** `no_uneven_storm_recalls_a_good_release`, in `parts`, is expected to fail. Its stories also have a captured relay.
