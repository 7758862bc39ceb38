# I11: a lucky spell that stood on some boats recalled a good release

**How it showed.** Every boat scored 0.1 higher for ten or eleven minutes, until the first stage. Up to 11 good releases in 1,000 were recalled, and 29 in 12,000 over all such runs among 12 and 30 boats.

**Cause.** [I1's fix](I1-a-storm-that-is-over.md) lets such a spell stand after two five-minute means, and boats do not take those together. So some kept the high baseline and stayed unhealthy, and the rest gave it up.
Now and then the first were mostly canaries. A recall never asked whether they had lost more than the other boats.

**Fix.** If the other boats score a drop less than before the first stage, and the accusers have not lost a drop more than they, it is a storm. It takes three other boats, and goes by the medians. It excuses no refusal and no restarts.
None of the 12,000 is then recalled. Of 6,000 drops of 0.05 in the same weather, the same number were recalled as before, and the rest held.

**Tests.** `canaries_that_have_lost_no_more_than_the_other_boats_recall_nothing`, and two rows of the table.

**Cost.** Those good releases are held with an alert, as in [T1](T1-a-lucky-spell.md). In such weather a release whose `health` fails only now and then, and that scores as well as the old, is held too, and not recalled.
