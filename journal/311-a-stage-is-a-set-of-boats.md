# A stage is a set of boats

Four bugs came from treating a stage as a share of a fleet that never changes. Shore counted revoked boats, compared the
shares of two different fleets, and looked at the labels again when nobody had asked it to.

The plain cure is to order stages by their sets and drop the percentage. But every station ranks a release's stages by
that number, to find the one whose rules count, and so do the stations on 0.2.0. A later stage with a smaller percentage
would not be taken for the newest.

So the boats decide, and the percentage is a rank that never falls:

| Question | Answer |
|---|---|
| How many boats are staged? | Those of the signed sets that are enrolled now. A revoked boat stays in the sets, so that they are nested. |
| Does a smaller percentage widen the stage? | Yes, if it is more boats. It is signed with the earlier percentage. |
| How far can an extra draw go? | To all the boats that are not excluded, and never to the whole fleet. |
| Whom does the end of a holdback add? | The held-back boats that still have the labels. |

**What is left.** After a labelled stage of 100%, boats that gain the label can be staged only all at once. The verdict
takes a stage of 100% for the last, so a share of the newcomers would need a second kind of last stage.
