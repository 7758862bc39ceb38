# I8: weather that cleared in two steps, and worsened again, recalled a good release

**How it showed.** In [weather drawn at random](B-passing-weather.md#an-independent-check). A storm eased before the canaries switched, cleared after, and returned just after the last stage. Ten minutes later only the canaries were unhealthy, and shore recalled.

**Cause.** It came with the fix of [T1](T1-a-lucky-spell.md). The later boats' baselines rose twice, and the second rise began their five minutes again. So they gave up both, while the canaries' one rise stood.

**Fix.** The time runs from the first rise.

**Test.** `a_second_rise_does_not_put_off_the_standing_of_the_first`.

**Cost.** A lucky spell on top of another rise can stand sooner, and then holds the rollout.

**An independent check** tried 15 timings of two rises and a fall. None recalled a good release.
