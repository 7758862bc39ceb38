//! The models of all a scenario's radios, which the rig runs side by side.

use crate::{
    radio::{Arrival, Media, Radio},
    scenario::{RadioNumber, Scenario, Station},
    units::Micros,
};

pub struct Models<F>(Vec<(RadioNumber, Radio<F>)>);

impl<F: Clone> Models<F> {
    pub fn new(scenario: &Scenario) -> Self {
        Self(scenario.all_radios().map(|it| (it.number, Radio::new(&scenario.seen_by(it)))).collect())
    }

    /// As [`Radio::run`], for each.
    pub fn run(&mut self, until: Micros, mut arrive: impl FnMut(RadioNumber, Arrival<'_, F>)) {
        self.0.iter_mut().for_each(|(number, model)| model.run(until, |arrival| arrive(*number, arrival)));
    }

    /// As [`Radio::send`].
    pub fn send(&mut self, radio: RadioNumber, from: Station, to: Option<Station>, length: usize, frame: F) {
        let (_, model) =
            self.0.iter_mut().find(|it| it.0 == radio).expect("only the scenario's radios have antennas");
        model.send(from, to, length, frame);
    }

    pub fn media(&mut self) -> Media<'_> {
        Media::new(self.0.iter_mut().map(|(_, model)| model.medium()))
    }
}
