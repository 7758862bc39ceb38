# I3: a storm that eased and returned recalled a good release

**How it showed.** The canaries switched in a storm. It eased, the operator promoted to 100%, and it returned. Only the later boats fell, and shore recalled.

**Cause.** It came with [the usual score](B-passing-weather.md). Such a fall is excused if it is to about the canaries' baseline, but they now reported their usual score in place of that.

**Fix.** If most canaries are well and yet below the baseline that they report, shore goes by their scores. It asks for fresh ones, and until those come, or for four minutes, it excuses any fall of a score.

**Tests.** `a_storm_that_eases_and_returns_recalls_no_good_release`, `nor_while_the_canaries_last_word_is_from_the_lull`. That a sick release is still recalled: `a_fall_that_the_canaries_do_not_share_is_recalled_for_in_that_lull`.

**Cost.** Such a recall comes about two minutes later, or four if the canaries are silent.
