//! Every fixed time of a station's position and proofs.

use std::time::Duration;

use driftnet_base::seconds;

/// How long a position counts. Receivers give a fix each second, and this rides out a few lost ones, in which a survey
/// boat goes some tens of metres.
pub(super) const FIX_LIFETIME: Duration = seconds(10);

// Proofs.

/// How long a fleet stays wary after a first alarm. The time is short because, in fades, some honest boat nearly always
/// starves as a release begins.
pub(super) const FIRST_WARY_TIME: Duration = seconds(120);
/// How long a fleet stays wary if the alarm comes back once the signing has stopped: as long as a large release takes.
pub(super) const WARY_TIME: Duration = seconds(900);
/// The mean time between licences that are sent on request, since anyone can ask for one.
pub(super) const LICENCE_INTERVAL: Duration = seconds(12);
/// How long that allowance can be saved up.
pub(super) const LICENCE_BURST: Duration = seconds(60);
