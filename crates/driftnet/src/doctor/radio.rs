//! Judges the radio by what a [`Survey`] found: whom it reaches, with what loss, how fast, and whether it floods.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use driftnet_host::{config, identity, probe::ProbeKey, radio_socket::listening_address};
use driftnet_node::wire::MAX_DATAGRAM;
use driftnet_release::BoatId;

use super::{
    Findings, Grade,
    crosstalk::Trial,
    interface::Interface,
    survey::{RadioPath, Survey, TRAIN},
};

/// A high loss, in percent. The promised times allow for 20, and a train at that loss shows more than this once in a
/// hundred.
const HIGH_LOSS: f64 = 35.0;
/// Beyond this, most of the air is wasted.
const SEVERE_LOSS: f64 = 50.0;
/// Wi-Fi's own headers and gaps cost up to a tenth, so only a radio under this share of its rate is slow.
const SLOW: f64 = 0.8;
/// A frame that was sent twice costs one airtime more than one sent once. This much of that is taken as proof.
const SECOND_HOP: f64 = 0.6;
/// The least delay that counts, in microseconds. Less could be jitter, so on a radio of over 6 Mbps a second hop can
/// pass unseen.
const NOISE: f64 = 2000.0;
/// A radio's retries can bring the odd frame twice.
const ODD_REPEATS: u8 = 3;
const FLOOD_ADVICE: &str =
    "a release would jam the fleet. Put Driftnet below the mesh layer, as docs/radio.md shows";
const TOO_FAST_TO_TELL: &str = "not checked, since the radio is too fast for a second hop to be timed; test it with \
    tcpdump, as docs/radio.md shows";

/// Returns the way to the station that hears the radio best, if any does.
pub fn examine(
    radio: &config::Radio,
    keys: &Path,
    own: BoatId,
    findings: &mut Findings,
) -> Result<Option<Trial>> {
    if let Some(name) = &radio.interface {
        match is_fit_to_probe(name, radio, findings) {
            Ok(true) => {}
            Ok(false) => return Ok(None),
            Err(error) => {
                findings.add("interface", Grade::Warning, format!("{name} is not checked: {error:#}"))
            }
        }
    }
    let key = ProbeKey::new(&identity::read_frame_key(keys)?);
    let mut survey = Survey::open(radio, key, own)?;
    let (answered, paths) = survey.run(radio)?;
    if paths.is_empty() {
        let problem = match answered {
            0 => "no station answered; start one in range, and check its port, its fleet and both firewalls",
            _ => "small frames get through, but full ones do not; the radio needs an MTU of 1,500",
        };
        findings.add("radio", Grade::Warning, problem);
        return Ok(None);
    }
    let (grade, loss) = loss(&paths);
    findings.add("radio", grade, format!("stations that answered: {answered}; {loss}"));
    let nominal = radio.nominal();
    let airtime = nominal.bare_airtime(MAX_DATAGRAM).as_micros() as f64;
    findings.check("rate", rate(&paths, airtime, nominal.bits_per_second as f64));
    let could_hide_a_hop = radio.broadcast().is_some()
        && paths.iter().filter_map(frame_time).chain([airtime]).any(|it| it <= NOISE);
    match flooding(&paths, airtime) {
        Ok(_) if could_hide_a_hop => findings.add("flooding", Grade::Warning, TOO_FAST_TO_TELL),
        verdict => findings.check("flooding", verdict),
    }
    Ok(paths.into_iter().max_by_key(|path| path.train.heard).map(|path| Trial::new(survey, path, nominal)))
}

/// Notes what the kernel already knows to be wrong, which probes would miss or blame on something else.
fn is_fit_to_probe(name: &str, radio: &config::Radio, findings: &mut Findings) -> Result<bool> {
    let interface = Interface::read(name)?;
    let Some(detail) = findings.need("interface", interface.carries_full_frames()) else { return Ok(false) };
    let address = *listening_address(radio, radio.bind)?.ip();
    let Some(()) = findings.need("interface", interface.delivers_to(address)) else { return Ok(false) };
    let layer = if radio.broadcast().is_some() { interface.flooding_layer()? } else { None };
    findings.add("interface", Grade::Ok, detail);
    if let Some(layer) = layer {
        findings.add("flooding", Grade::Problem, format!("{name} is {layer}, which floods: {FLOOD_ADVICE}"));
    }
    Ok(layer.is_none())
}

/// The loss is graded by the station that hears best, since one at the edge of range is no fault of this radio.
fn loss(paths: &[RadioPath]) -> (Grade, String) {
    let losses = || paths.iter().map(|path| 100.0 - 100.0 * f64::from(path.train.heard) / f64::from(TRAIN));
    let measured = format!("frames lost: {:.0}%", losses().sum::<f64>() / paths.len() as f64);
    let least = losses().fold(f64::INFINITY, f64::min);
    if least <= HIGH_LOSS {
        return (Grade::Ok, measured);
    }
    let advice = "releases will be late; check the antenna, and test again nearer to a station or while no release is moving";
    let grade = if least > SEVERE_LOSS { Grade::Problem } else { Grade::Warning };
    (grade, format!("{measured}, and {least:.0}% at best, so {advice}"))
}

fn frame_time(path: &RadioPath) -> Option<f64> {
    path.train.frame_time(TRAIN / 4).map(|time| time.max(1.0))
}

fn rate(paths: &[RadioPath], airtime: f64, nominal: f64) -> Result<String> {
    let mut times: Vec<_> = paths.iter().filter_map(frame_time).collect();
    times.sort_by(f64::total_cmp);
    let Some(usual) = times.get(times.len() / 2) else {
        bail!(
            "too few frames arrived to time them; check the antenna, and that the radio can queue 64 frames"
        )
    };
    let [measured, nominal] = [nominal * airtime / usual, nominal].map(|rate| rate / 1000.0);
    ensure!(
        measured >= SLOW * nominal,
        "the radio is slower than configured: {measured:.0} kbps, not {nominal:.0}. Raise its broadcast rate, or \
         lower `rate` on every station. If a release is moving, test again later"
    );
    Ok(match measured > nominal / SLOW {
        true => format!("well over the {nominal:.0} kbps configured"),
        false => format!("{measured:.0} kbps measured, {nominal:.0} configured"),
    })
}

/// Flooding shows as frames that come twice, or else as stations that a frame takes several airtimes to reach.
/// Those are compared with the nearest, since the cable to a radio can add a delay of its own.
fn flooding(paths: &[RadioPath], airtime: f64) -> Result<String> {
    if let Some(path) = paths.iter().find(|path| path.singles.repeats > ODD_REPEATS) {
        bail!("the radio floods broadcasts (station {} hears them twice): {FLOOD_ADVICE}", path.to);
    }
    let timed =
        || paths.iter().filter_map(|path| Some((path.to, path.singles.size_cost()?, frame_time(path)?)));
    let nearest = timed().map(|(_, cost, frame)| cost / frame).fold(f64::INFINITY, f64::min);
    let least_extra = |frame: f64| (SECOND_HOP * frame.min(airtime)).max(NOISE);
    if let Some((far, ..)) = timed().find(|&(_, cost, frame)| cost - nearest * frame > least_extra(frame)) {
        bail!("the radio floods broadcasts (station {far} is reached through another radio): {FLOOD_ADVICE}");
    }
    Ok("no sign of it; the test is sure only while some station is two hops away".into())
}
