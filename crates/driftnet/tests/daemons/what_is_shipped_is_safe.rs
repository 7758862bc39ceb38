use std::fs;

use crate::harbour::Harbour;

#[test]
fn a_new_boats_config_shows_every_hook_and_what_the_radio_takes_by_default() {
    let harbour = Harbour::new(&["auk"]);
    harbour.ok("enrol --fleet fleet --out . brant");
    let mut config = harbour.read("brant/driftnet.toml");
    assert!(config.contains("The default, 1, takes 99%"), "{config}");
    for hook in ["check", "activate", "activate_folder", "health", "stop"] {
        let example = format!("# {hook} = ");
        assert!(config.contains(&example), "{hook}");
        config = config.replace(&example, &example[2..]);
    }
    fs::write(harbour.path("brant/driftnet.toml"), config).unwrap();
    let findings = harbour.run("doctor --no-radio --config brant/driftnet.toml").stdout;
    assert!(String::from_utf8_lossy(&findings).contains("driftnet.toml is valid"));
}

/// A Triton that loads `current` as it starts could run a version that was rolled back while the boat was off.
#[test]
fn the_triton_recipe_starts_with_no_model() {
    let recipes = include_str!("../../../../docs/detectors.md");
    let start = recipes.lines().find(|line| line.trim_start().starts_with("tritonserver")).unwrap();
    assert!(start.contains("--model-control-mode=explicit") && !start.contains("--load-model"), "{start}");
}

/// systemd would otherwise stop the daemon, and so reload a sound detector, each time that a `check` is too large.
#[test]
fn a_command_that_runs_out_of_memory_does_not_stop_its_unit() {
    let settings = include_str!("../../../../packaging/systemd/driftnet-.service.d/10-sandbox.conf");
    assert!(settings.lines().any(|line| line == "OOMPolicy=continue"));
}

/// An operator who upgrades a fleet tells the boats apart by this number.
#[test]
fn the_program_does_not_call_itself_by_an_earlier_releases_number() {
    let said = Harbour::new(&["auk"]).ok("--version");
    assert!(
        said.starts_with("driftnet ") && !["0.1.0", "0.2.0", "0.3.0"].iter().any(|it| said.contains(it)),
        "{said}"
    );
}
