//! A stage: the signed record that lets some boats activate a release, and says how the release is judged.

use driftnet_verdict::{self as verdict, Clock, Metric, Plan};
use serde::{Deserialize, Serialize};

use crate::{
    BitSet, BoatId, Epoch, FleetId, Hash, Public, Record, ReleaseId, Score, Selection, SigningKey, TrackName,
    Trust, Verified, VerifyError, Version, role,
    signed::{self, Statement, kind},
};

/// Lets these boats activate a release. Stages add up, so their order never matters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    /// A stage of the default track for the whole fleet is signed without this field and the next.
    #[serde(skip)]
    pub track: TrackName,
    /// If there is one, the other fields speak of its boats as if they were the whole fleet.
    #[serde(skip)]
    pub audience: Option<Box<Audience>>,
    pub release: ReleaseId,
    pub version: Version,
    /// The signer's, which may be later than the release's.
    pub epoch: Epoch,
    /// What the operator asked for. Only `boats` and the plan's holdback decide.
    pub percent: f64,
    /// By boat number. `None` is every boat that is not held back, those enrolled later too.
    pub boats: Option<BitSet>,
    /// Unless it is zero, this is the operator's order that these boats, which are staged already, try the release once
    /// more if it has failed, or else a [waiver](Self::is_waiver). Within an epoch, each order for a release has a higher number.
    pub retry: u16,
    pub plan: Plan,
    /// The boats that the operator has excluded so far. Boats ignore this: it lets any shore draw the next stage.
    pub excluded: BitSet,
    /// How long shore leaves the held-back boats out. Boats ignore this too, and wait for a stage that includes them.
    pub hold_back_s: u32,
}

/// The boats that a release is limited to, by their labels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Audience {
    /// Boats ignore this: it lets any shore draw the next stage.
    pub selection: Selection,
    /// Those that had the labels when the stage was signed, and those of the earlier stages.
    pub boats: BitSet,
}

/// Names one order to try a release again. Of two, the greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RetryOrder(Epoch, u16);

impl Statement for Stage {
    const KIND: u8 = kind::STAGE;
    type Signer = role::Rollout;
}

impl Stage {
    pub const USUAL_SOAK_S: u32 = 300;
    /// This lies well above the noise in a mean of a dozen samples, and well under the 0.05 that must be caught.
    pub const USUAL_DROP: f64 = 0.03;

    /// A stage for every boat, judged by its score with the usual soak and drop.
    pub fn for_all(release: ReleaseId, version: Version, epoch: Epoch) -> Self {
        Self {
            track: TrackName::DEFAULT,
            audience: None,
            release,
            version,
            epoch,
            percent: 100.0,
            boats: None,
            retry: 0,
            plan: Plan::new(Clock(0), Self::USUAL_SOAK_S, vec![Metric::score(Self::USUAL_DROP)]),
            excluded: BitSet::default(),
            hold_back_s: 0,
        }
    }

    pub fn retry_order(&self) -> Option<RetryOrder> {
        (self.retry > 0 && !self.is_waiver()).then_some(RetryOrder(self.epoch, self.retry))
    }

    /// Whether this lets its boats switch to the release without asking `may_switch`. An earlier release takes it for an
    /// order to retry, and so keeps and relays it.
    pub fn is_waiver(&self) -> bool {
        self.retry > 0 && self.plan.lots.is_extra
    }

    /// Turns an order to retry into a waiver. Such an order draws no lots, so it has no other use for this mark.
    pub fn into_waiver(mut self) -> Self {
        self.plan.lots.is_extra = true;
        self
    }

    pub fn includes(&self, boat: BoatId) -> bool {
        self.is_meant_for(boat) && self.for_verdict().includes(boat)
    }

    /// Whether this stage, or a wider one, could include the boat.
    pub fn is_meant_for(&self, boat: BoatId) -> bool {
        self.audience.as_ref().is_none_or(|audience| audience.boats.contains(boat.0))
    }

    /// Whether it includes every boat of its track that is not held back, those enrolled later too.
    pub fn is_for_all(&self) -> bool {
        self.boats.is_none() && self.audience.is_none()
    }

    pub fn selection(&self) -> Selection {
        self.audience.as_ref().map(|audience| audience.selection.clone()).unwrap_or_default()
    }

    pub fn for_verdict(&self) -> verdict::Stage<'_> {
        verdict::Stage { boats: self.boats.as_ref(), plan: &self.plan }
    }

    /// Signing goes back through `verify`, so nothing can be signed that the boats would refuse.
    pub fn sign<K: SigningKey<role::Rollout>>(
        &self,
        key: &K,
        trust: &Trust,
    ) -> Result<Verified<Record>, K::Error> {
        let bytes = match self.is_scoped() {
            true => signed::sign_with(
                &ScopedStage(self.track, self.audience.clone(), self.clone()),
                key,
                trust.fleet(),
            ),
            false => signed::sign_with(self, key, trust.fleet()),
        };
        Ok(trust.verify(bytes?)?)
    }

    fn is_scoped(&self) -> bool {
        !self.track.is_default() || self.audience.is_some()
    }

    /// Reads a stage of any kind, and returns it with its name. `key_of` gives an epoch's rollout key.
    pub(crate) fn verify(
        bytes: &[u8],
        fleet: FleetId,
        key_of: impl Fn(Epoch) -> Result<Public<role::Rollout>, VerifyError>,
    ) -> Result<(Self, Hash), VerifyError> {
        let (stage, name) = if bytes.first() == Some(&kind::PLAIN_STAGE) {
            let key = key_of(signed::peek::<PlainStage>(bytes)?.epoch)?;
            let (plain, name) = signed::verify::<PlainStage>(bytes, &key, fleet)?;
            (plain.into(), name)
        } else if bytes.first() == Some(&kind::SCOPED_STAGE) {
            let key = key_of(signed::peek::<ScopedStage>(bytes)?.2.epoch)?;
            let (ScopedStage(track, audience, stage), name) = signed::verify(bytes, &key, fleet)?;
            (
                Some(Self { track, audience, ..stage })
                    .filter(Self::is_scoped)
                    .ok_or(VerifyError::Malformed)?,
                name,
            )
        } else {
            signed::verify::<Self>(bytes, &key_of(signed::peek::<Self>(bytes)?.epoch)?, fleet)?
        };
        // Stages are ranked and compared by their percent, and a NaN equals not even itself.
        if !(stage.percent > 0.0 && stage.percent <= 100.0) {
            return Err(VerifyError::Invalid("a stage is more than 0% and at most 100% of the fleet"));
        }
        stage.plan.check().map_err(VerifyError::Invalid)?;
        Ok((stage, name))
    }
}

/// A stage of a track other than the default one, or for the boats with certain labels.
#[derive(Serialize, Deserialize)]
struct ScopedStage(TrackName, Option<Box<Audience>>, Stage);

impl Statement for ScopedStage {
    const KIND: u8 = kind::SCOPED_STAGE;
    type Signer = role::Rollout;
}

/// The first kind of stage, which has no lots. Nothing signs one any more, but a signature cannot be migrated, so those
/// that stations have stored stay valid.
#[derive(Serialize, Deserialize)]
struct PlainStage {
    release: ReleaseId,
    version: Version,
    epoch: Epoch,
    percent: f64,
    boats: Option<BitSet>,
    soak_s: u32,
    /// The smallest fall in the score that matters.
    drop: Score,
    retry: u16,
}

impl Statement for PlainStage {
    const KIND: u8 = kind::PLAIN_STAGE;
    type Signer = role::Rollout;
}

impl From<PlainStage> for Stage {
    fn from(PlainStage { release, version, epoch, percent, boats, soak_s, drop, retry }: PlainStage) -> Self {
        // A drop of zero meant that any fall matters.
        let metric = Metric::score(drop.max(Score::SMALLEST_STEP).value());
        let plan = Plan::new(Clock(0), soak_s, vec![metric]);
        Self { percent, boats, retry, plan, ..Self::for_all(release, version, epoch) }
    }
}
