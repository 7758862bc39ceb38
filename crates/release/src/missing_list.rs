//! Shore's signed word on what it has heard. A relay can say that it has taken a report and then drop it, so
//! this is the only receipt that a boat can believe.
//!
//! A list must fit in one frame, so each signed one carries the two sets for one *page* of boat numbers. Shore sends
//! the pages in turn, and a station keeps what it last heard of each. Any list can poll any boat.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BitSet, BoatId, Instruction, ListKey, Trust, Verified, VerifyError, Version, role,
    signed::{self, Statement, kind},
    warrant,
};

/// How many boat numbers a page has. Two bitmaps of this length, with a warrant, nearly fill a frame.
pub const PAGE_SIZE: u16 = 4096;

/// The boats whose numbers, divided by [`PAGE_SIZE`], give this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Page(u8);

impl Page {
    pub fn of(boat: BoatId) -> Self {
        Self((boat.0 / PAGE_SIZE) as u8)
    }

    /// Counted from zero.
    pub fn number(self) -> u8 {
        self.0
    }

    fn numbers(self) -> Range<usize> {
        let first = usize::from(self.0) * usize::from(PAGE_SIZE);
        first..first + usize::from(PAGE_SIZE)
    }

    /// The set's members on this page, counted from the page's first number.
    fn cut(self, boats: &BitSet) -> BitSet {
        boats.moved(self.numbers(), 0)
    }

    /// The reverse of `cut`.
    fn place(self, offsets: &BitSet) -> BitSet {
        offsets.moved(0..PAGE_SIZE.into(), self.numbers().start)
    }

    /// The members of `new` on this page, and those of `old` on all the others.
    fn replace(self, old: &BitSet, new: &BitSet) -> BitSet {
        let Range { start, end } = self.numbers();
        let mut set = new.moved(start..end, start);
        set.add(&old.moved(0..start, 0));
        set.add(&old.moved(end..usize::MAX, end));
        set
    }
}

/// Names one missing-report list. Of two, the greater is the later. The default comes before all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// One more than the highest that shore has signed or heard of. It is never saved: the boats remind it.
    pub number: u32,
    /// Drawn at each start of shore, which has then forgotten every report, and again when the rollout key is replaced.
    #[serde(with = "postcard::fixint::le")]
    pub shore_boot: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MissingList {
    pub stamp: Stamp,
    /// The part of the two sets that is signed under this stamp.
    pub page: Page,
    /// Shore's seconds when it signed. They line up the boats' measurements, and order nothing.
    pub clock: u32,
    /// The boats that shore believes to be unhealthy.
    pub unhealthy: BitSet,
    /// The boats that it has not heard lately, or whose whole soak it has not heard of.
    pub awaited: BitSet,
    /// A few boats that are to report at once, whether or not they have news.
    pub polled: Vec<BoatId>,
    pub signer: ListAuthor,
    /// How many boats report to each shore, on average. The more there are, the longer they spread their news.
    pub boats_per_shore: u16,
    /// The boats that have [asked](crate::Waiting::Shore) whether shore hears them, each with its report's `boot`.
    /// The [receipts](crate::journal::Tag::answer) for pieces of journals follow them.
    pub answered: Vec<(BoatId, u16)>,
    pub instructions: Vec<Instruction>,
}

/// The shore that signed a missing-report list. Boats ignore it: it is how two shores that run at once find each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListAuthor {
    /// Drawn at its start. The stamp has another if it only repeats the list of a shore that it stands by for, or if the
    /// rollout key has been replaced since.
    #[serde(with = "postcard::fixint::le")]
    pub boot: u32,
    /// The boot of the last other shore whose missing-report list it heard, or zero.
    #[serde(with = "postcard::fixint::le")]
    pub heard: u32,
    /// The newest version that it has been told to stage.
    pub staging: Option<Version>,
}

/// A [`MissingList`] as it is signed, with its sets cut to its page.
#[derive(Serialize, Deserialize)]
struct SignedPage {
    stamp: Stamp,
    page: Page,
    clock: u32,
    unhealthy: BitSet,
    awaited: BitSet,
    polled: Vec<BoatId>,
    signer: ListAuthor,
    boats_per_shore: u16,
    answered: Vec<(BoatId, u16)>,
    instructions: Vec<Instruction>,
}

impl From<SignedPage> for MissingList {
    fn from(
        SignedPage {
            stamp,
            page,
            clock,
            unhealthy,
            awaited,
            polled,
            signer,
            boats_per_shore,
            answered,
            instructions,
        }: SignedPage,
    ) -> Self {
        Self {
            stamp,
            page,
            clock,
            unhealthy: page.place(&unhealthy),
            awaited: page.place(&awaited),
            polled,
            signer,
            boats_per_shore,
            answered,
            instructions,
        }
    }
}

impl Statement for SignedPage {
    const KIND: u8 = kind::MISSING_LIST;
    type Signer = role::Rollout;
}

impl MissingList {
    /// Whether shore wants a report from this boat, whatever it says.
    pub fn asks_for(&self, boat: BoatId) -> bool {
        self.awaited.contains(boat.0) || self.polled.contains(&boat)
    }

    /// Whether shore is without word from this boat, or believes it to be other than it is.
    pub fn misses(&self, boat: BoatId, unhealthy: bool) -> bool {
        self.asks_for(boat) || unhealthy != self.unhealthy.contains(boat.0)
    }

    /// Whether the two lists say the same of the boats on that page.
    pub fn agrees_on(&self, page: Page, other: &Self) -> bool {
        page.cut(&self.unhealthy) == page.cut(&other.unhealthy)
            && page.cut(&self.awaited) == page.cut(&other.awaited)
    }

    /// What a station knows once it has heard this list's page after `earlier`. A shore that has restarted has
    /// forgotten every report, so no page of its last start is kept.
    pub fn after(&self, earlier: Option<&Self>) -> Self {
        let earlier = earlier.filter(|earlier| earlier.stamp.shore_boot == self.stamp.shore_boot);
        let merge =
            |set: fn(&Self) -> &BitSet| self.page.replace(earlier.map_or(&BitSet::default(), set), set(self));
        Self {
            unhealthy: merge(|list| &list.unhealthy),
            awaited: merge(|list| &list.awaited),
            ..self.clone()
        }
    }

    pub fn sign(&self, key: impl Into<ListKey>, trust: &Trust) -> Bytes {
        key.into().sign(&self.signed_page(), trust)
    }

    /// With room for a warrant.
    pub fn signed_size(&self) -> usize {
        warrant::WARRANT_SIZE + signed::size(&self.signed_page())
    }

    fn signed_page(&self) -> SignedPage {
        let Self { stamp, page, clock, signer, boats_per_shore, .. } = *self;
        let (unhealthy, awaited) = (page.cut(&self.unhealthy), page.cut(&self.awaited));
        SignedPage {
            stamp,
            page,
            clock,
            unhealthy,
            awaited,
            polled: self.polled.clone(),
            signer,
            boats_per_shore,
            answered: self.answered.clone(),
            instructions: self.instructions.clone(),
        }
    }

    /// What the bytes say, true or not. It spares checking a signature twice.
    pub fn claimed(bytes: &[u8]) -> Result<Self, VerifyError> {
        signed::peek::<SignedPage>(warrant::split(bytes).1).map(Self::from)
    }

    /// Only the rollout key in force will do, or a key that it has warranted.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let (warrant, list) = warrant::split(bytes);
        Ok(Verified(
            signed::verify::<SignedPage>(list, &warrant::signer(warrant, trust)?, trust.fleet())?.0.into(),
        ))
    }
}
