//! What a station tells its gate, and the answer. Each part is `pause ‖ notice`. Whatever the notices say, the gate must never
//! hold traffic for longer than it promises.

use std::time::Duration;

use driftnet_base::{Rests, Time, millis};
use driftnet_gate::{
    Gate, LONGEST_HOLD,
    notice::{Answer, Notice},
};

use crate::{joined, parts};

const START: Time = Time(1_000_000);

pub fn run(input: &[u8]) {
    let (mut gate, mut now) = (Gate::new(1), START);
    for part in parts(input) {
        let [pause, datagram @ ..] = part else { continue };
        let _ = serde_json::from_slice::<Answer>(datagram);
        if let Ok(notice) = serde_json::from_slice::<Notice>(datagram) {
            gate.handle_rests(now, notice.rests());
        }
        for _ in 0..20 {
            let closure = gate.poll_closure(now);
            assert!(closure.is_none_or(|it| it.ends() <= now + LONGEST_HOLD));
            assert!(gate.poll_timeout() > now, "the gate would spin");
            now = gate.poll_timeout().min(now + Duration::from_millis((*pause).into()));
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let rests = |period| Rests { first: START, length: millis(40), period, until: START + 9 * period };
    let notices = [Some(rests(millis(200))), Some(rests(millis(900))), None].map(|it| Notice::new(7474, it));
    let datagrams = notices.iter().map(|notice| serde_json::to_vec(notice).unwrap());
    let answer = serde_json::to_vec(&Answer { works_until_us: 1 }).unwrap();
    vec![joined(datagrams.chain([answer]).map(|datagram| [vec![50], datagram].concat()))]
}
