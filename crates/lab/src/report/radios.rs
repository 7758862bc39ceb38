//! The figures of each radio.

use serde::{Deserialize, Serialize};

use crate::{
    radio::{AirUse, Media, OtherTrafficFigures},
    scenario::{RadioNumber, Scenario},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RadioFigures {
    pub number: RadioNumber,
    pub air: AirUse,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other_traffic: Option<OtherTrafficFigures>,
}

impl RadioFigures {
    pub(crate) fn of_each(scenario: &Scenario, media: &mut Media) -> Vec<Self> {
        let each = scenario.all_radios().zip(media.of(None)).map(|(radio, medium)| Self {
            number: radio.number,
            air: medium.air_use(scenario.total_delta()),
            other_traffic: medium.other_traffic().map(|it| it.figures(&scenario.seen_by(radio))),
        });
        each.collect()
    }
}

/// The other traffic of the radio where it loses most, with the longest delay and the worst boat of any radio.
pub(super) fn worst_other_traffic(radios: &[RadioFigures]) -> Option<OtherTrafficFigures> {
    let all = || radios.iter().filter_map(|it| it.other_traffic.as_ref());
    let worst_by =
        |figure: fn(&OtherTrafficFigures) -> f64| all().max_by(|a, b| figure(a).total_cmp(&figure(b)));
    let at_a_boat = worst_by(|it| it.worst_loss.unwrap_or(-1.0))?;
    Some(OtherTrafficFigures {
        delay_s: worst_by(|it| it.delay_s)?.delay_s,
        worst_loss: at_a_boat.worst_loss,
        worst_boat: at_a_boat.worst_boat.clone(),
        ..worst_by(|it| it.loss)?.clone()
    })
}

/// The caps that were not kept.
pub(super) fn broken_caps(scenario: &Scenario, radios: &[RadioFigures]) -> Vec<String> {
    let broken = scenario.all_radios().zip(radios).filter_map(|(radio, figures)| {
        let (cap, used) = (radio.share?.0, figures.air.busiest_share?);
        (used > cap).then(|| format!("{}.share: {used:.3} of one station's air, over {cap}", radio.key()))
    });
    broken.collect()
}
