use driftnet_lab::{
    scenario::{Chart, Scenario},
    yardstick::Job,
};

/// 45 MB over one link that loses a fifth, in frames of 6.25 ms.
const ONE_COPY: f64 = 245.0;

/// For boats on a line from shore, at these distances.
fn yardstick(boats: &[f64], radio: &str, delta: &str) -> anyhow::Result<f64> {
    let rows: String = boats.iter().enumerate().map(|(boat, x)| format!("boat{boat},{x},0,sea\n")).collect();
    let chart = Chart::read(format!("name,x,y,group\nshore,0,0,shore\n{rows}").as_bytes())?;
    let text = format!(
        "limit = '1h'\nfleet = {{ positions = '', model = '60MB' }}\nradio = {{ {radio} }}\n\
         [[event]]\nat = '0s'\ndo = 'publish'\nversion = 2\ndelta = '{delta}'"
    );
    Job::new(&Scenario::parse(&text, chart)?)?.seconds()
}

#[track_caller]
fn assert_copies(boats: &[f64], radio: &str, copies: f64) {
    let taken = yardstick(boats, radio, "45MB").unwrap() / ONE_COPY;
    // Filling the line takes a few chunks' time more.
    assert!((0.99 * copies..1.08 * copies).contains(&taken), "{taken} copies");
}

const LINE: [f64; 7] = [0.9, 1.8, 2.7, 3.6, 4.5, 5.4, 6.3];

#[test]
fn one_link_takes_one_copy_at_its_own_loss_and_rate() {
    assert_copies(&[1.0], "", 1.0);
    assert_copies(&[1.0], "loss = 0.6", 2.0);
    assert_copies(&[1.0], "rate = '1Mbps'", 1.96);
}

#[test]
fn a_relay_cannot_listen_while_it_sends() {
    assert_copies(&LINE[..2], "", 2.0);
}

#[test]
fn every_third_boat_of_a_line_can_send() {
    assert_copies(&LINE, "", 3.0);
}

#[test]
fn carrier_sense_and_interference_keep_senders_further_apart() {
    assert_copies(&LINE, "sense = 2.8", 4.0);
    assert_copies(&LINE, "interference = 2.1", 4.0);
    assert_copies(&LINE, "propagation = 'physical', sense = 2.8", 4.0);
}

#[test]
fn only_the_delta_and_the_boats_in_reach_count() {
    let whole = yardstick(&LINE[..2], "", "45MB").unwrap();
    let fifth = yardstick(&[0.9, 5.0, 1.8], "latency = '1s', loss_burst = '5s'", "9MB").unwrap();
    assert!((5.0 * fifth - whole).abs() < 1e-6);
}

#[test]
fn links_have_none() {
    assert!(yardstick(&LINE, "kind = 'links'", "45MB").is_err());
}

/// Deadlines are set from the yardstick, so it must not move unnoticed. These are an independent program's figures.
#[test]
fn the_shipped_scenarios_keep_their_yardsticks() {
    for (name, expected) in [("outposts", 837.0), ("physical", 824.0)] {
        let file = format!("{}/../../scenarios/{name}-channel.toml", env!("CARGO_MANIFEST_DIR"));
        let seconds = Job::new(&Scenario::load(file.as_ref(), &[]).unwrap()).unwrap().seconds().unwrap();
        assert!((seconds / expected - 1.0).abs() < 0.02, "{name}: {seconds}");
    }
}
