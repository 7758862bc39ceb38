# One lost list held up every boat behind a relay

**Found by** CI, on the new dice of [6.40](6.40-one-power-cut-delays-a-switch.md).

**How it showed.** Twelve boats held a staged release, and none loaded it until shore's next list, 10 s after the stage. The
story's power cuts then began with nine boats on the old version, so shore rightly recalled nothing.

**Cause.** A boat awaits the list that was signed with its stage. Each station sends that once, and only a hello shows a loss.

**Fix.** A boat that has one neighbour nearer to shore, and none abreast, says hello after 2 s of that wait and after 4 s.
The first boat then loads at 5.7 s for 10.7, and on the other such seed of twelve at 3.4 s for 10.2.

**Test.** `or_only_one`, in `sim`, unchanged. It still needs every boat to switch within 10 s, and on that other seed one does not.

**Cost.** Two early hellos for each such wait, and none under a cap.
