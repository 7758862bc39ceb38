//! Tells the neighbours which versions the boat is checking, loading or running, and takes their word of the same.

use driftnet_base::Time;
use driftnet_release::{BoatId, TrackName, Version};

use super::Node;
use crate::{air::Class, track::Track, wire::Message};

/// `None` if the boat has nothing to tell.
pub(super) fn message(tracks: &[Track], now: Time) -> Option<Message> {
    let (default, others) = tracks.split_first()?;
    let others = Vec::from_iter(others.iter().filter_map(|track| Some((track.name, track.in_hand(now)?))));
    let default = default.in_hand(now);
    (default.is_some() || !others.is_empty()).then_some(Message::InHand(default, others))
}

impl Node {
    /// A frame that has no air is dropped, since the next hello says the same.
    pub(super) fn announce_in_hand(&mut self) {
        let Self { cx, interfaces, tracks, .. } = self;
        let frames = tracks.iter_mut().filter_map(Track::monitor).map(|it| it.take_announcements()).max();
        let Some((frames, message)) =
            frames.filter(|&it| it > 0).and_then(|it| Some((it, message(tracks, cx.now)?)))
        else {
            return;
        };
        for interface in interfaces.iter_mut().filter(|it| it.neighbours.count() > 0) {
            for _ in 0..frames {
                if interface.egress.is_ready(cx.now, Class::Witness) {
                    interface.send(cx, Class::Witness, None, std::slice::from_ref(&message));
                }
            }
        }
    }

    pub(super) fn hear_in_hand(
        &mut self,
        from: BoatId,
        default: Option<Version>,
        others: &[(TrackName, Version)],
    ) {
        for track in &mut self.tracks {
            let word = others.iter().find(|(name, _)| *name == track.name).map(|&(_, version)| version);
            let word = if track.name.is_default() { default } else { word };
            if let Some((monitor, version)) = track.monitor().zip(word) {
                monitor.hear_in_hand(self.cx.now, from, version);
            }
        }
    }
}
