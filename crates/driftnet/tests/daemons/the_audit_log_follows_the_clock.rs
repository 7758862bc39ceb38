//! A computer may start with its clock far out, and have it put right later.

use std::{fs, process::Command, time::UNIX_EPOCH};

use crate::harbour::{DRIFTNET, Harbour};

/// While the file `behind` exists, the wall clock is a year slow.
const CLOCK: &str = r#"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int is_behind = clock == CLOCK_REALTIME && !access("behind", F_OK), result = syscall(SYS_clock_gettime, clock, time);
    time->tv_sec -= is_behind * 365 * 86400;
    return result;
}"#;

#[test]
fn an_entry_has_the_time_of_the_clock_as_it_is_now() {
    let mut harbour = Harbour::new(&["ada"]);
    fs::write(harbour.path("clock.c"), CLOCK).unwrap();
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "clock.c", "-o", "clock.so"]).current_dir(harbour.path(""));
    assert!(cc.status().unwrap().success());
    fs::write(harbour.path("shore/behind"), "").unwrap();
    let mut driftnet = Command::new(DRIFTNET);
    driftnet.env("LD_PRELOAD", harbour.path("clock.so"));
    harbour.start_with("shore", driftnet);
    let days_out = |version| {
        harbour.publish(version);
        let status = harbour.status("shore");
        let entry = status["fleet"]["audit"].as_array().unwrap().iter().find(|it| it["version"] == version);
        let now = UNIX_EPOCH.elapsed().unwrap().as_secs();
        (now + 3600 - entry.unwrap()["unix_s"].as_u64().unwrap()) / 86400
    };
    assert_eq!(days_out(2), 365);
    fs::remove_file(harbour.path("shore/behind")).unwrap();
    assert_eq!(days_out(3), 0);
}
