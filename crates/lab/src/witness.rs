//! What the lab makes of a boat's events and frames, in the simulator and the rig alike.

use std::{collections::BTreeMap, sync::OnceLock};

use bytes::Bytes;
use driftnet_node::{
    Event, Frame,
    wire::{Body, StreamId, stream_id},
};
use driftnet_release::{Code, Math, Part, Release, Symbol, part_of, xor_into};
use driftnet_shore as shore;

use crate::{
    history::Happening,
    scenario::{Chart, FACTORY, Version},
    sim::math::are_equal,
};

/// The history's line for a station's event, if it has one.
pub fn happening(event: &shore::Event, chart: &Chart) -> Option<Happening> {
    Some(match *event {
        shore::Event::Cohort { version, percent, ref boats, step_back } => {
            let includes = boats.iter().map(|boat| chart.name(boat.0.into()).to_owned()).collect();
            Happening::Stage { version: version.0, percent, includes, step_back }
        }
        shore::Event::Audit { ref entry } => {
            Happening::Audit { version: entry.version.0, action: entry.action.clone() }
        }
        shore::Event::CannotSign { .. } => return None,
        shore::Event::Node(ref event) => return node_happening(event, chart),
    })
}

fn node_happening(event: &Event, chart: &Chart) -> Option<Happening> {
    Some(match *event {
        Event::HeardStage { version, percent, .. } => Happening::HeardStage { version: version.0, percent },
        Event::HeardRollback { version } => Happening::HeardRollback { version: version.0 },
        Event::HeardAmendment { number } => Happening::HeardAmendment { number },
        Event::HeardPause { version, is_paused } => Happening::HeardPause { version: version.0, is_paused },
        Event::HeardHold { seconds } => Happening::HeardHold { seconds },
        Event::Deliveries { allowance, seconds } => Happening::Deliveries { allowance, seconds },
        Event::HeardLogRequest => Happening::HeardLogRequest,
        Event::Delivered { version } => Happening::Delivered { version: version.0 },
        Event::Activated { version } => Happening::Activated { version: version.0 },
        Event::Banned { boat, seconds } => {
            Happening::Banned { whom: chart.name(chart.station(boat)).to_owned(), seconds }
        }
        Event::LoadFailed { version, .. } => Happening::LoadFailed { version: version.0 },
        Event::Built { version } if version.0 == FACTORY => Happening::FactoryMended,
        Event::SteppedBack { version, has_helped } => {
            Happening::SteppedBack { version: version.0, has_helped }
        }
        Event::StepBackEnded { version } => Happening::StepBackEnded { version: version.0 },
        Event::Damaged { version } => Happening::Damaged { version: version.0 },
        _ => return None,
    })
}

/// The true symbols of everything published, worked out from the publisher's own bytes when first needed.
#[derive(Default)]
pub struct Codewords {
    streams: BTreeMap<StreamId, (Version, Vec<Codeword>)>,
}

struct Codeword {
    chunk: Bytes,
    code: Code,
    symbols: OnceLock<Vec<Symbol>>,
}

impl Codeword {
    fn symbols(&self, math: &dyn Math) -> &[Symbol] {
        self.symbols.get_or_init(|| math.encode(self.code, &self.chunk, 0..self.code.length()))
    }
}

impl Codewords {
    pub fn add(&mut self, release: &Release, part: Part, chunks: impl IntoIterator<Item = Bytes>) {
        let layout = release.layout(part);
        let codeword =
            |(chunk, number)| Codeword { chunk, code: layout.code(number), symbols: OnceLock::new() };
        let codewords = chunks.into_iter().zip(0..).map(codeword).collect();
        self.streams.insert(stream_id(release.id(), part), (release.version.0, codewords));
    }

    pub fn append(&mut self, other: &mut Self) {
        self.streams.append(&mut other.streams);
    }

    /// Works out the symbols of all that has been added, so that no check of them will take long.
    pub fn work_out(&self, math: &dyn Math) {
        let codewords = self.streams.values().flat_map(|(_, codewords)| codewords);
        codewords.for_each(|codeword| _ = codeword.symbols(math));
    }

    /// The version that the frame carries a symbol of.
    pub fn version_of(&self, frame: &Frame) -> Option<Version> {
        let Body::Symbol(chunk, _) = &frame.body else { return None };
        self.streams.get(&chunk.stream).map(|(version, _)| *version)
    }

    /// `sent_bad`, if the frame carries a symbol that is not the true one. A symbol of nothing that was
    /// ever published counts as version 0.
    ///
    /// A true, plain symbol is left pointing at the one shared copy of its bytes, for those who keep the frame.
    pub fn check(&self, frame: &mut Frame, math: &dyn Math) -> Option<Happening> {
        let Body::Symbol(chunk, symbol) = &mut frame.body else { return None };
        let Some((version, codewords)) = self.streams.get(&chunk.stream) else {
            return Some(Happening::SentBad { version: 0 });
        };
        let truth = |chunk: u16| {
            let symbols = codewords.get(usize::from(chunk))?.symbols(math);
            symbols.get(usize::from(symbol.number)).map(|whole| part_of(&whole.bytes, symbol.half))
        };
        let xor_with = |sum: Bytes, &chunk: &u16| {
            let mut sum = sum.to_vec();
            xor_into(&mut sum, &truth(chunk)?);
            Some(sum.into())
        };
        let truth = truth(chunk.number).and_then(|own| symbol.xor.chunks().iter().try_fold(own, xor_with));
        let Some(truth) = truth.filter(|truth| are_equal(truth, &symbol.bytes)) else {
            return Some(Happening::SentBad { version: *version });
        };
        if symbol.xor.is_empty() {
            symbol.bytes = truth;
        }
        None
    }
}
