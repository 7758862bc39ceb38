//! Among several shores a release goes by way of the shared log, which checks its key once more.

use std::{
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use crate::{
    api::paced_relay,
    several_shores_share_one_log::{Coast, SHORES},
};

#[test]
fn one_that_crosses_a_rotation_is_refused_and_leaves_no_trace() {
    let coast = Coast::running();
    let harbour = &coast.harbour;
    harbour.write_model_with_head(2, 1_000_000);
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records root");
    let ((tell, halfway), (go_on, wait)) = (mpsc::channel(), mpsc::channel::<()>());
    let wait = Arc::new(Mutex::new(wait));
    let url = paced_relay(harbour.api_address("shore"), move |sent| {
        if sent > 400_000 {
            _ = (tell.send(()), wait.lock().unwrap().recv());
        }
    });
    let (ci, line) = (harbour.holder("ci", "release"), "publish model2 --key fleet/release.key");
    thread::scope(|scope| {
        scope.spawn(|| ci.at(&url).refused(line, "rotated while"));
        halfway.recv().unwrap();
        // Shore must have begun to read the bundle.
        thread::sleep(Duration::from_secs(5));
        harbour.at_shore("import fleet/amendments");
        drop(go_on);
    });
    for shore in SHORES {
        assert!(!harbour.ok(&format!("status --audit --config {shore}/driftnet.toml")).contains("published"));
        assert_eq!(harbour.status(shore)["releases"].as_array().unwrap().len(), 1);
    }
    assert!(ci.ok(line).contains("Signed version 2."));
}
