//! The verdict on a release, as pure functions of signed stages, signed reports and the time.
