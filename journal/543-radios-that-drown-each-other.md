# 543. Radios that drown each other

## The problem

The gain of a second radio assumes that a boat hears on one while it sends on the other. Two radios in one box often
cannot, and each still passes `doctor` alone.

## What `doctor` measures

It takes the station that hears a radio best, and tries three things while the other radios send:

| Fault | How it shows | The limit |
|---|---|---|
| The neighbour is drowned | Fewer of a train's 40 frames arrive | Half as many as alone |
| The radios take turns | The train takes longer | 1.5 times |
| This station is deafened | Answers stop coming | Under 4 of 12 askings, and three times as many alone |

The limits are guesses, which no real radio has tested. The third fault is the likeliest, and the hardest to see. Probes
go only outwards, and a daemon answers with one small frame a second, so that a replay cannot make it take the air. We
kept that, and count answers. So `doctor` finds a radio that is deaf, but not one that has lost a little range.

The simplest test would keep the other radios busy throughout, for over ten seconds. One of them may steer the boat, so they
send only for the length of two trains, and for 130 ms around each question. At first they began with the question,
and a test of a deaf radio passed: the answer was back before their first frame was on the air. They now begin four frames early.

Where a fifth of the frames are lost, 64% of the askings are answered, and a sound radio gets fewer than four once in 150
tests. It is then asked again with the others silent, so that a poor path is not blamed on them.
