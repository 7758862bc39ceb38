use driftnet_lab::{
    scenario::{Chart, Scenario},
    yardstick::Job,
};

/// A slot of 531 frames of 6.25 ms, and the gap after it. That is one chunk at a loss of a fifth.
const SLOT: f64 = 531.5 * 6.25e-3;
const CHUNKS: f64 = 78.0;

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

/// For a line that takes in a new chunk every `period` slots. Its last chunk then needs a slot for each hop.
#[track_caller]
fn assert_period(boats: &[f64], radio: &str, period: f64) {
    let expected = ((CHUNKS - 1.0) * period + boats.len() as f64) * SLOT;
    assert_near(yardstick(boats, radio, "45MB").unwrap(), expected);
}

#[track_caller]
fn assert_near(seconds: f64, expected: f64) {
    assert!((seconds / expected - 1.0).abs() < 0.02, "{seconds} s, and not {expected}");
}

const LINE: [f64; 7] = [0.9, 1.8, 2.7, 3.6, 4.5, 5.4, 6.3];

#[test]
fn one_link_takes_a_slot_for_each_chunk_at_its_own_loss_and_rate() {
    assert_period(&[1.0], "", 1.0);
    assert_near(yardstick(&[1.0], "loss = 0.6", "45MB").unwrap(), CHUNKS * 1103.5 * 6.25e-3);
    assert_near(yardstick(&[1.0], "rate = '1Mbps'", "45MB").unwrap(), CHUNKS * 531.5 * 12.25e-3);
}

#[test]
fn a_relay_cannot_listen_while_it_sends() {
    assert_period(&LINE[..2], "", 2.0);
}

#[test]
fn every_third_boat_of_a_line_can_send() {
    assert_period(&LINE, "", 3.0);
}

#[test]
fn carrier_sense_and_interference_keep_senders_further_apart() {
    assert_period(&LINE, "sense = 2.8", 4.0);
    assert_period(&LINE, "interference = 2.1", 4.0);
    assert_period(&LINE, "propagation = 'physical', sense = 2.8", 4.0);
}

#[test]
fn only_the_delta_and_the_boats_in_reach_count() {
    let whole = yardstick(&LINE[..2], "", "45MB").unwrap();
    let fifth = yardstick(&[0.9, 5.0, 1.8], "latency = '1s', loss_burst = '5s'", "9MB").unwrap();
    assert!((5.0 * fifth - whole).abs() < 1e-6);
}

#[test]
fn other_traffic_keeps_its_share_of_the_time() {
    assert_period(&LINE[..2], "other_traffic.share = 0.2", 2.5);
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
        assert_near(seconds, expected);
    }
}
