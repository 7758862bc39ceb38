use std::fs;

use serde_json::Value;

use crate::harbour::{Harbour, noise};

const WEIGHTS: usize = 300_000;

/// Writes a model whose weights differ a little from those of every other version.
fn train(harbour: &Harbour, version: u32) {
    let header = format!(r#"{{"w":{{"dtype":"F32","shape":[600,500],"data_offsets":[0,{}]}}}}"#, 4 * WEIGHTS);
    let random = |seed, size: f32| {
        let numbers = noise(seed, 4 * WEIGHTS).as_chunks().0.to_vec();
        numbers.into_iter().map(move |bytes| size * i32::from_le_bytes(bytes) as f32 / i32::MAX as f32)
    };
    let data =
        random(0, 0.1).zip(random(version, 0.002)).flat_map(|(weight, moved)| (weight + moved).to_le_bytes());
    let file: Vec<_> =
        (header.len() as u64).to_le_bytes().into_iter().chain(header.bytes()).chain(data).collect();
    harbour.write_model_with_head(version, 10);
    fs::write(harbour.path(format!("model{version}/w.safetensors")), file).unwrap();
}

fn names(harbour: &Harbour) -> Vec<std::path::PathBuf> {
    let mut names: Vec<_> = fs::read_dir(harbour.path("")).unwrap().map(|it| it.unwrap().path()).collect();
    names.sort();
    names
}

#[test]
fn a_boat_runs_the_very_bytes_that_fit_wrote() {
    let harbour = Harbour::running(&["auk"]);
    (2..=3).for_each(|version| train(&harbour, version));
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key");
    let json = |line: &str| serde_json::from_str::<Value>(&harbour.at_shore(line)).unwrap();
    let fit = json("fit model3 --budget 80kB --out fitted --json");
    let published = json("publish fitted --version 3 --key fleet/release.key --json");
    assert_eq!((&fit["base"], &fit["delta_bytes"]), (&published["base"], &published["delta_bytes"]));
    assert!((75_000..=80_000).contains(&fit["delta_bytes"].as_u64().unwrap()), "{fit}");

    harbour.at_shore("stage 3 --percent 100");
    fs::remove_dir_all(harbour.path("model3")).unwrap();
    fs::rename(harbour.path("fitted"), harbour.path("model3")).unwrap();
    harbour.wait_running("auk", 3);
    assert!(
        fs::read(harbour.path("auk/data/current/w.safetensors")).unwrap()
            == fs::read(harbour.path("model3/w.safetensors")).unwrap()
    );
}

#[test]
fn fit_fetches_its_base_through_the_api() {
    let harbour = Harbour::with_api(&["auk"]);
    (2..=3).for_each(|version| train(&harbour, version));
    harbour.at_shore("publish model2 --key fleet/release.key");
    harbour.at_shore("fit model3 --budget 80kB --out here");
    harbour.holder("ci", "release").ok("fit model3 --budget 80kB --out there");
    let [here, there] = ["here", "there"].map(|it| fs::read(harbour.path(it).join("w.safetensors")).unwrap());
    assert!(here == there);
}

#[test]
fn publish_suggests_fit_and_says_when_its_base_is_another() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    (2..=5).for_each(|version| train(&harbour, version));
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key");
    fs::write(
        harbour.path("shore/slow.toml"),
        harbour.read("shore/driftnet.toml").replace("8Mbps", "20kbps"),
    )
    .unwrap();
    let dry_run = |model: &str| {
        harbour.warnings(&format!("publish {model} --version 9 --dry-run --config shore/slow.toml"))
    };
    assert!(dry_run("model4").contains("`driftnet fit"));

    harbour.ok("fit model4 --budget 15min --out fitted --config shore/slow.toml");
    assert_eq!(dry_run("fitted"), "");
    harbour.at_shore("publish model3 --version 3 --key fleet/release.key");
    assert!(dry_run("fitted").contains("fitted to version 2, and not to version 3. Add `--base 2`"));
    assert_eq!(dry_run("fitted --base 2"), "");
    harbour.ok("fit model4 --base-model model5 --budget 80kB --out astray");
    assert!(dry_run("astray").contains("fitted to another base than version 3"));
}

#[test]
fn another_base_is_named_though_the_delta_is_within_its_budget() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    (2..=3).for_each(|version| train(&harbour, version));
    harbour.ok("fit model3 --base-model model2 --budget 80kB --out fitted");
    let mut nearly = fs::read(harbour.path("model2/w.safetensors")).unwrap();
    let last_weight = nearly.len() - 4;
    nearly[last_weight] ^= 1;
    fs::write(harbour.path("model2/w.safetensors"), nearly).unwrap();
    harbour.at_shore("publish model2 --key fleet/release.key");
    let dry_run = "publish fitted --dry-run --json --config shore/driftnet.toml";
    let said = harbour.warnings(dry_run);
    assert!(said.contains("fitted to another base than version 2"), "{said}");
    let preview: Value = serde_json::from_str(&harbour.ok(dry_run)).unwrap();
    assert!(preview["delta_bytes"].as_u64().unwrap() <= 80_000, "{preview}");
}

#[test]
fn no_older_base_is_advised_once_the_fitted_weights_are_published() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    (2..=4).for_each(|version| train(&harbour, version));
    harbour.at_shore("publish model2 --key fleet/release.key");
    harbour.at_shore("fit model3 --budget 80kB --out fitted");
    harbour.at_shore("fit model4 --budget 80kB --out another");
    harbour.at_shore("publish fitted --key fleet/release.key");
    // Until then, a dry run says that it is waiting for its base.
    harbour.wait_until("shore has built version 3", || {
        let newest = &harbour.status("shore")["releases"][0];
        newest["version"] == 3 && newest["built"] == true
    });
    fs::write(harbour.path("fitted/name"), "new labels").unwrap();
    assert_eq!(harbour.warnings("publish fitted --dry-run --config shore/driftnet.toml"), "");
    let said = harbour.warnings("publish another --dry-run --config shore/driftnet.toml");
    assert!(said.contains("Add `--base 2`"), "{said}");
}

#[test]
fn a_lone_file_is_fitted_with_no_station_and_a_tiny_budget_is_warned_of() {
    let harbour = Harbour::empty(&[]);
    (2..=3).for_each(|version| train(&harbour, version));
    let fit = "fit model3/w.safetensors --base-model model2/w.safetensors";
    assert_eq!(harbour.warnings(&format!("{fit} --budget 80kB --out new/w.safetensors")), "");
    assert!(harbour.warnings(&format!("{fit} --budget 15kB --out tiny")).contains("too small to trust"));
    assert!(harbour.ok(&format!("{fit} --budget 2MB --out same.safetensors")).contains("exact copy"));
    for folder in ["new", "tiny"] {
        assert_eq!(fs::read_dir(harbour.path(folder)).unwrap().count(), 1);
        assert!(harbour.path(folder).join("w.safetensors").is_file());
    }
}

#[test]
fn a_refusal_names_its_cause_and_leaves_nothing() {
    let harbour = Harbour::empty(&[]);
    (2..=4).for_each(|version| train(&harbour, version));
    fs::File::options()
        .write(true)
        .open(harbour.path("model4/w.safetensors"))
        .unwrap()
        .set_len(9999)
        .unwrap();
    let before = names(&harbour);
    for (options, cause) in [
        ("model3 --base-model model2 --budget 100B --out fitted", "cannot be met"),
        ("model3/w.safetensors --base-model model2 --budget 100B --out new/folder", "cannot be met"),
        ("model3 --base-model model2 --budget 15min --out fitted", "--config"),
        ("model4 --base-model model2 --budget 80kB --out fitted", "cut short"),
        ("model3 --base-model model4 --budget 80kB --out fitted", "the base's"),
        ("model3 --base-model model2 --budget 80kB --out model2", "will not be overwritten"),
        ("model3 --base-model model2 --budget 80kB --out model3/fitted", "outside"),
        ("model3 --base-model model2 --budget 80kB --out model2/fitted", "outside"),
        ("model3/w.safetensors --base-model model2 --budget 80kB --out w.onnx", "same ending"),
        ("model3 --budget 80kB --out fitted", "--base-model"),
    ] {
        harbour.refused(&format!("fit {options}"), &[cause]);
        assert_eq!(names(&harbour), before, "{options}");
    }
}
