# Preloaded stages lie apart

**The problem.** A preloaded boat switched once any neighbour agreed with it. Boats from one image always agree, and are switched on
together, so a whole batch ran a release that had been rolled back since the image was made ([33.8](bugs/33.8-sisters-vouch-for-each-other.md)).

| Option | Result |
|---|---|
| Mark the folder, and switch only on a list of shore's | A marked boat would still pass the stage on, to a sister from an image with no preload. A boat that joins an island of the true fleet would wait for ever. |
| A message by which a marked boat says that it vouches for nothing | The same sister learns the stage, and then vouches back. It also needs a new kind on the air. |
| Leave the stages out | The boat would have no goal. It would build nothing, and clear the older deltas away. |
| Keep the stages in a file of their own, which only says what to build | Taken. Nothing can pass them on, since they are not among the records. Any station that has the stage has it from the fleet, and so do boats on 0.4.0. |

A stopped boat that has heard any stage is in service, and takes an export as before. A crew may be carrying it to an island.

**Cost.** A new boat that meets only boats which have never heard of the release stays on the factory model, where it once switched.
Release 0.4.0 ignores the file, so an image that is preloaded by this program and runs the older one builds nothing ahead.
