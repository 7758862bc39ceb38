use std::fs;

use serde_json::Value;

use crate::harbour::{Harbour, noise};

const DRY_RUN: &str = "publish model2 --version 2 --dry-run --config shore/driftnet.toml";

/// One tensor of 32-bit numbers.
fn safetensors(data: &[u8]) -> Vec<u8> {
    let (len, count) = (data.len(), data.len() / 4);
    let header = format!(r#"{{"w":{{"dtype":"F32","shape":[{count}],"data_offsets":[0,{len}]}}}}"#);
    [&(header.len() as u64).to_le_bytes(), header.as_bytes(), data].concat()
}

#[test]
fn a_dry_run_needs_no_key_signs_nothing_and_warns_of_a_slow_release() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.write_model_with_head(2, 1_000_000);
    assert_eq!(harbour.warnings(DRY_RUN), "");
    assert!(harbour.ok(&format!("{DRY_RUN} --key fleet/release.key")).contains("a delta of 1.0 MB"));
    assert_eq!(harbour.count("shore", "heard_release", 2), 0);

    let config = harbour.read("shore/driftnet.toml").replace("8Mbps", "10kbps");
    fs::write(harbour.path("shore/driftnet.toml"), config).unwrap();
    assert!(harbour.warnings(DRY_RUN).contains("over 15 minutes"));
}

#[test]
fn a_malformed_model_file_is_published_only_with_yes() {
    let harbour = Harbour::running(&["auk"]);
    harbour.write_model(2);
    fs::write(harbour.path("model2/net.onnx"), noise(7, 1000)).unwrap();
    assert!(harbour.warnings(DRY_RUN).contains(r#"the tensors in "net.onnx" cannot be read"#));
    let publish = "publish model2 --version 2 --key fleet/release.key --config shore/driftnet.toml";
    harbour.refused(publish, &["net.onnx", "is broken", "--yes"]);
    harbour.ok(&format!("{publish} --yes"));
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_running("auk", 2);
}

#[test]
fn tuned_weights_travel_as_differences() {
    let harbour = Harbour::running(&["auk"]);
    let mut weights = noise(7, 1_200_000);
    // With this bit of its exponent clear, no float is NaN.
    weights.iter_mut().skip(3).step_by(4).for_each(|high_byte| *high_byte &= !1);
    let mut sizes = Vec::new();
    for version in [2, 3] {
        weights.iter_mut().step_by(4).for_each(|low_byte| *low_byte ^= 1);
        harbour.write_model_with_head(version, 10);
        fs::write(harbour.path(format!("model{version}/w.safetensors")), safetensors(&weights)).unwrap();
        let publish = format!("publish model{version} --version {version} --key fleet/release.key --json");
        sizes.push(
            serde_json::from_str::<Value>(&harbour.at_shore(&publish)).unwrap()["delta_bytes"].as_u64(),
        );
    }
    assert!(sizes[0] > Some(1_200_000) && sizes[1] < Some(60_000), "{sizes:?}");
    harbour.at_shore("stage 3 --percent 100");
    harbour.wait_running("auk", 3);
    assert!(fs::read(harbour.path("auk/data/current/w.safetensors")).unwrap() == safetensors(&weights));
}

#[test]
fn the_time_to_arrive_is_told_as_a_range() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.write_model_with_head(2, 3_000_000);
    let facts: Value = serde_json::from_str(&harbour.ok(&format!("{DRY_RUN} --json"))).unwrap();
    let [least, most] = ["least_s", "most_s"].map(|end| facts["delivery_range"][end].as_u64().unwrap());
    assert!((least + 1..most).contains(&facts["delivery_s"].as_u64().unwrap()), "{facts}");
    assert!(harbour.ok(DRY_RUN).contains(&format!("boats in {least} to {most} s.")));
}
