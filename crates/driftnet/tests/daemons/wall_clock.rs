//! Runs the program with a wall clock that is wrong. Its monotonic clock stays right.

use std::{fs, process::Command};

use crate::harbour::{DRIFTNET, Harbour};

const SHIFTED_CLOCK: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atoll(getenv("CLOCK_LEAD"));
    return result;
}"#;

impl Harbour {
    pub fn start_with_clock_ahead(&mut self, station: &str, lead_s: i64) {
        let library = self.path("shifted.so");
        if !library.exists() {
            fs::write(self.path("shifted.c"), SHIFTED_CLOCK).unwrap();
            let built = Command::new("cc")
                .args(["-shared", "-fPIC", "-o"])
                .arg(&library)
                .arg(self.path("shifted.c"))
                .status();
            assert!(built.unwrap().success());
        }
        let mut driftnet = Command::new(DRIFTNET);
        driftnet.env("LD_PRELOAD", library).env("CLOCK_LEAD", lead_s.to_string());
        self.start_with(station, driftnet);
    }
}
