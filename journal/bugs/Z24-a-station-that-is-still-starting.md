# Z24: a station that was starting was said not to run

**Seen.** By an independent check, in four runs on a machine with ten times more work than cores. A start took 4 to 8 s. Commands in that time were refused with "is not running; start it".

**Cause.** The control socket opens once the data folder has been read. Until then a command cannot tell a station that is starting from none.

**Fix.** The command now says just that: "is not running, or is still starting". It is still refused, with no effect, and must be given again.

**Not chosen.** To look at the station's lock. That could make the start fail to take it, and says nothing of the time before.

**Test.** `bad_input_loses_nothing` holds the words.

**Cost.** None.

**An independent check** read the fix and found no fault.

**A later check** hung the first read of the records, at a real shore and aboard. Each of seven commands that need the station was refused in those words. `recover` was refused too, and `guard` still answered.
