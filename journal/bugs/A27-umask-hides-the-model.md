# A27: a umask of 077 hid the model from the detector

**Seen.** Enrolled under that umask, the daemon's group could read no version. With the daemon under it, no later one. The doctor said `ok`.

**Cause.** Files were given their mode outright, and folders were left to the umask.

**Fix.** A station's folder, and each folder that the store makes, is open to its group. The doctor warns of older ones that are not.

**Test.** `no_umask_hides_the_model_from_the_detectors_group`. **Cost.** None: keys keep their own mode.

**An independent check** made a fleet and boats, with and without `--link`, from a model three folders deep under umask 077. The group could reach every file of the model.
