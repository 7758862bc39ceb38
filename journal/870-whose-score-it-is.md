# Whose score it is

[Entry 460](460-which-number-is-the-score.md) patched the reading of `health` three times, and `front score=0.2` followed by
`rear score=0.97` still gave 0.97. Each patch had added a way to recognise a part of the model. Whatever was not recognised
counted as a later reading, so every unforeseen form gave a wrong score, and gave it silently.

| Option | What came of it |
|---|---|
| Take the lowest score | A warm-up's 0 would hide every fall. Not built. |
| Refuse any two differing scores | The manual lets log lines come first, and a running score is an ordinary log. Not built. |
| Turn the default round | Chosen. Every word of a line and of its headings names the subject, unless it is known not to. |

The words that are known to name nothing are times, log levels, counts such as `frame 3`, and measurements. A gap in that list
now costs a refusal, which `status` and `doctor` quote. JSON objects are first rewritten as lines of pairs, so the separate rule
for JSON is gone, and with it the limit of 16 objects. The rule covers every metric, since a rollout can watch `recall` too.

**A last reading with no subject wins.** It has one of the manual's forms, which must work after any log. Nothing earlier could
change the answer, so it is read even if the output was over 256 KiB. A reading with a subject is refused then.

**Four honest logs are now refused,** and moved from `a_log_may_speak_of_other_scores` to a test of refusals. They end in
`final score=0.93`, or in an object with a word that the earlier one lacks, such as `"state": "warm"`. Nothing in their text
tells them from `rear score=0.93` or `"side": "rear"`.

**What it could not see,** until [976](976-parts-come-in-families.md) narrowed that. A whole number after the score is taken for a metric, unless its name is on a list that has
`camera`, `class` and `id`. So `score=0.2 lens=1` and then `score=0.97 lens=2` gives 0.97, as `found=1` and `found=2` must. A line of
prose above a score is taken for a log line, unless it looks like a title or is two words such as `Rear camera`.
