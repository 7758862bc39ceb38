# 17.54: made-up names delay reports and recalls (open)

**Found by** independent checks of the reports' way to shore. [V50](V50-made-up-names-delay-a-recall.md) and [D7](D7-an-alarm-held-back.md) have the stories, and the attempt with larger savings that failed.

**Cause.** A share is divided among names, and a hello proves no name. To count only proven names would put a signature and a licence in every hello, which would about treble it in every fleet. That was not built.

**Now.** On capped links the story settles 240 to 410 s after the rollout begins, on four seeds. It took 220 to 320 s before [reports were spread out](../354-one-account-for-the-radio-again.md), since the names stretch that wait too.

**Tests.** `nor_do_the_names_that_it_makes_up` and `nor_are_dozens_of_reports_held_back` are expected to fail.
