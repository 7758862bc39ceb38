# Which number is the score

`health` printed `score: 0.20, gpu: 97%`. The parser took the last number that had a label, so the boats reported 0.97, and a
sick release went to all of them. The same held for any labelled number from 0 to 1 after the score, on its line or a later one.

| Option | What came of it |
|---|---|
| Read only the three forms of the manual | `score: 0.93` and `mean recall: 0.93` have always been read. Fleets that print them would lose their score at an upgrade. |
| Let the name `score` win wherever it stands | The manual lets log lines come first. `epoch 3 score: 0.5` and then `0.93` would give 0.5, and `best score: 0.97` and then `recall: 0.2` would give 0.97, which is the same fault again. |
| Read the ending as before, and then look for rivals | Chosen. The table is at the top of `health_output/score.rs`. |

The manual's forms keep their meaning, unless the report itself names two scores. A looser form is read only if nothing else
could be meant. One old ruling is reversed: `score=0.1`, `latency_ms=41` and `0.93`, each on a line, gave 0.93 and is now refused.

The first version told whose score a line gives by the words before it, back to the last one with a digit, so as to skip
times. That took `F1 score: 0.97` for a later reading of `score: 0.20`. Only a word that begins with a digit ends the search now.

Lines that differ only in their numbers count as a log, in which the last reading wins. So `camera 1 score: 0.2` and
`camera 2 score: 0.97` give 0.97. Nothing in the text tells them from `frame 1` and `frame 2`.

**A part's score.** `score=0.20` and then `class=buoy score=0.97` gave 0.97, as did nested YAML that ended in `status: ok`. The
test for a part ran for one ending only, and saw only whether the other score began its line. Each score now has a setting: the
line that it is indented under, the words before it, and pairs such as `class=buoy`. A later score replaces an earlier one only
if their settings agree apart from numbers, or it has none. A title that is not indented, such as `Buoys:` or `[buoys]`, is a setting too.
We first refused a closing JSON object if it had a word for a value and an earlier one had none. An independent check passed that with
`"status": "ok"` in the first and with `"class": 3` in the second, and it refused honest logs. So an object, or a line of pairs, is now a part's if
it has a name such as `class` or `camera`. Other objects stay a log, since `"state": "cold"` and then `"state": "warm"` is a use that the manual allows.
For the same reason `front score=0.2` and then `rear score=0.97` gives 0.97: it has the form of `warm-up score=` and `final score=`.

**Measurements of errors.** A field with `error` in its name put the score in doubt unless it was 0, so `error_rate: 0.07` cost a
boat its score. Trouble is told in words, counts and codes, so a number that is not whole now counts as a measurement.

**JSON.** The supervisor kept the last 4,096 bytes, so a long object lost its start. It now keeps 256 KiB. Python's bare `NaN` in
another member no longer spoils the object, and any other defect is named as the JSON's.

**The cost.** A boat whose output is refused has no score, and after three minutes of that it reloads its model. `doctor` and
`status` quote the two values. We take that over a wrong score, which ends with a sick fleet.
