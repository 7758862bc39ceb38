# B4: one low score recalled a good release

**How it showed.** A cold detector scored 0.70 once and 0.90 ever after, and shore rolled the release back after 25 s.

**Cause.** One score could add twice the limit, and took six good ones to clear, which outlasted shore's 20 s.

**Fix.** One score adds two thirds of the limit at most. A boat stops accusing as soon as its score is clearly back. Shore asks six accusers to say so again, and the same boats must stay low for the 20 s, by their own clocks too.

**Test.** `one_low_score_is_no_fall`, `a_boat_whose_latest_score_is_good_accuses_nobody`, `accusers_that_do_not_say_so_again_put_off_a_recall_by_four_minutes`.

**Cost.** One more sample before any fall. Tried first: ending a fall on any one good score. Noise then let 31 small sick islands in 100 through, against 18, so a shallow fall takes two. [The costs of the whole design](B-old-evidence.md).

**An independent check** gave 12 boats three cold scores and a storm, 100 times; and on real daemons made the first score after every load 0.4. No good version was recalled.
