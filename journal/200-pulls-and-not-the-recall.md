# It was the pulls, and not the recall

**The problem.** `even_as_their_alarms_have_a_release_recalled` was over its cap of 0.2 on 2 seeds of 36, at up to 21.2%. [An earlier look](212-a-recall-can-exceed-a-cap.md) blamed the rollback's burst beside the reports.

**That guess failed on these seeds.** We held all reports back for ten seconds after a rollback. The usual run's peak fell from 15.1% to 14.9%, and both bad seeds were exactly as bad as before. The rule was not kept.

We then listed the frames in each worst window. Both were about two minutes after the publish, and 48 minutes before the rollout. In the worse, one radio sensed seven boats that were answering pulls at once, and their symbols were most of what it sensed.
Pulls had room for seven senders and no talk, and for a little under seven once they went by [`Radio::rest`](197-the-cap-as-durations.md).

**The change.** A pulled symbol is followed by four rests, and not three. A delta under 70 kB should take up to a third longer under a cap, and nothing changes without one.
The worst of the first 27 seeds is then 17.2%, and the two bad ones reach 14.6% at most.
