# 620. One boat among held ones

## The problem

In swarm seed 3956000425 no boat ended on the last version. The story has a cap on airtime, so we had filed it with the cap's stalls. That was wrong: every boat held the
release within five seconds. Shore had recalled it, because "1 of 1 staged boats went from 0.950 to 0.000".

The stage was for all eight boats. Seven were on hold, and the eighth was captured and ignored its hold. A held boat leaves every count, so the verdict saw a stage of one,
in which one fall is most of the boats. The same boat had recalled the release before in the same way. One captured boat could thus recall any release during a fleet's mission.

## The choice

| Option | Why it was or was not taken |
|---|---|
| Distrust a boat that moves during its hold | A captured boat can wait to be the one that is let go. |
| Count held boats as staged and well | A fleet with most boats on hold would then recall nothing, however sick the others are. |
| Ask for three falls, as where boats have moved on to a newer version | Two sick boats would keep their model until the holds ended. |
| **Ask for two falls if the stage has a second boat, even one on hold** | Taken. The plain rule already asks that of a stage of two, and the limits already said that it takes two captured boats. |

**Cost.** A release that is truly sick on the only boat that is free now raises an alert, and is recalled when a second boat falls.
