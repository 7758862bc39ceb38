//! The one gate for all that needs shore's state to be current.

use driftnet_base::Time;

use super::Shore;
use crate::findings::Unproven;

impl Shore {
    pub(crate) fn may_be_old(&self, now: Time) -> Option<Unproven> {
        let cut_off = self.shores(now).into_iter().next().and_then(|here| here.log_error);
        let restored = self.is_behind().then_some(Unproven::Restored);
        cut_off.map(|why| Unproven::CutOff { why }).or(restored)
    }
}
