use driftnet_base::{MAX_DATAGRAM, Time, millis};
use super::Config;
use crate::Context;

#[derive(Default)]
pub(super) struct Pace {
    until: Time,
}

impl Pace {
    pub fn wait(&mut self, cx: &Context, config: &Config) -> Option<Time> {
        let airtime = cx.radio.airtime(MAX_DATAGRAM);
        let [cycle, rest] = [config.cycle, config.rest].map(|it| airtime.mul_f64(it).as_micros() as u64);
        let at = self.until.max(cx.now);
        let phase = at.0 % cycle;
        if phase < rest { return Some(Time(at.0 - phase + rest)) }
        let early = (at - cx.now).saturating_sub(airtime.mul_f64(config.early).max(millis(2)));
        (early.as_micros() > 0).then(|| cx.now + early)
    }

    pub fn sent(&mut self, cx: &Context, config: &Config) {
        self.until = self.until.max(cx.now) + cx.radio.airtime(MAX_DATAGRAM).mul_f64(config.pace);
    }
}
