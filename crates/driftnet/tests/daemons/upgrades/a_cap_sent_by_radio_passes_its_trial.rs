use std::{thread, time::Duration};

use rustix::process::Signal;

use super::CONFIG;
use crate::harbour::Harbour;

/// Shore is as slow to be heard as it can be under the cap, which is too slow for a trial with no cap.
#[test]
fn its_trial_has_the_time_that_the_new_cap_needs() {
    let harbour = Harbour::launched(&["auk"]);
    harbour.publish_config(2, "[radio]\nshare = 0.3\nrate = '2Mbps'\n");
    harbour.stage_on(CONFIG, 2);
    harbour.wait_for("auk", "switching", 2);
    harbour.signal("shore", Signal::STOP);
    thread::sleep(Duration::from_secs(20));
    harbour.signal("shore", Signal::CONT);
    harbour.wait_on("auk", CONFIG, 2);
    assert_eq!(harbour.count("auk", "went_back", 2), 0);
}
