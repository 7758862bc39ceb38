//! Which streams are worth advertising: those that we want, and those that a neighbour lately wanted. When
//! nobody wants anything, nothing is said.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::seconds;

use crate::{
    Time,
    chunks::Holdings,
    wire::{Advert, StreamId},
};

/// Longer than the gap between a wanting neighbour's adverts, with a few lost.
const DEMAND_LASTS: Duration = seconds(20);
/// Far behind, a boat advertises only the stream that is moving. So the others are remembered for this much longer.
const REMEMBERED: Duration = seconds(100);
/// A boat that is far behind fetches a few streams at a time.
const MAX_WANTED: usize = 4;
const MAX_ADVERTS: usize = 8;

#[derive(Default)]
pub(super) struct Demand(BTreeMap<StreamId, Time>);

impl Demand {
    /// Returns whether the demand is new.
    pub fn note(&mut self, now: Time, holdings: &Holdings, stream: StreamId) -> bool {
        holdings.stream(stream).is_some()
            && self.0.insert(stream, now + DEMAND_LASTS).is_none_or(|until| until <= now)
    }

    /// Whether no neighbour has lately wanted any other.
    pub fn is_only_for(&self, stream: StreamId) -> bool {
        self.0.keys().all(|&other| other == stream)
    }

    pub fn adverts(&mut self, now: Time, holdings: &Holdings) -> Vec<Advert> {
        self.0.retain(|_, until| now - *until < REMEMBERED);
        let mut streams: Vec<_> = holdings.wanted().map(|(id, _)| id).take(MAX_WANTED).collect();
        let wanted = streams.len();
        for (&id, _) in self.0.iter().filter(|(_, until)| now < **until) {
            if !streams.contains(&id) && holdings.offered(id).is_some_and(|have| !have.is_empty()) {
                streams.push(id);
            }
        }
        let advert = |(at, stream)| Advert {
            stream,
            have: holdings.offered(stream).cloned().unwrap_or_default(),
            wants: at < wanted,
        };
        streams.into_iter().take(MAX_ADVERTS).enumerate().map(advert).collect()
    }
}
