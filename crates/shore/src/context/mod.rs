//! What every part of shore may read: its node, its clocks, its log and the state that the log adds up to.
//!
//! A part that only draws conclusions takes `&Context`, or [`TrackFacts`] if they are about one track. It returns them, and
//! shore enters them in the log.

mod counting;
mod stage_clock;
mod track_facts;

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_node::{Node, Outputs, Settings, Urgency};
use driftnet_release::{Roster, TrackName, Trust, Version, verdict::Clock};
use driftnet_store::{Contents, Noted};

pub(crate) use self::counting::holdback_of;
pub(crate) use self::track_facts::{TrackFacts, digest};
use self::{counting::Counting, stage_clock::StageClock};
use crate::{
    backhaul::Backhaul,
    keys::Credentials,
    log::{AuditAction, LocalLog, Revision, State},
    reports::SecondShore,
    view::Event,
};

/// What a part has found or decided, with the version that its entry in the log is to name.
pub(crate) type Conclusion = (Version, AuditAction);

pub(crate) struct Context {
    pub node: Node,
    pub out: Outputs<Event>,
    pub backhaul: Backhaul,
    pub credentials: Credentials,
    pub second_shore: SecondShore,

    pub now: Time,
    pub started: Time,
    /// One moment, on the node's clock and in seconds on the wall's.
    wall_clock: (Time, u64),
    pub stage_clock: StageClock,
    /// Since when something has always been on its way to the disk.
    pub saving_since: Option<Time>,

    // What outlasts a restart: the log, the state that it adds up to at `revision`, and the counts.
    pub log: LocalLog,
    pub state: State,
    revision: Revision,
    pub counting: Counting,
}

impl Context {
    /// `log` is the one in `contents`.
    pub fn new(
        settings: Settings,
        credentials: Credentials,
        contents: Contents,
        log: LocalLog,
        now: Time,
        unix_s: u64,
    ) -> Self {
        let stands_alone = credentials.membership.is_none();
        let counting = Counting::resume(now, contents.countdowns.as_deref());
        let mut node = Node::new(settings, contents, now);
        if !stands_alone {
            node.hold_submissions();
        }
        let mut cx = Self {
            second_shore: SecondShore::new(node.boot(), stands_alone),
            node,
            out: Outputs::default(),
            backhaul: Backhaul::default(),
            credentials,
            now,
            started: now,
            wall_clock: (now, unix_s),
            stage_clock: StageClock::new(now, unix_s),
            saving_since: None,
            log,
            state: State::default(),
            revision: Revision::default(),
            counting,
        };
        cx.follow_log();
        cx
    }

    pub fn set_wall_clock(&mut self, now: Time, unix_s: u64) {
        self.wall_clock = (now, unix_s);
    }

    pub fn unix_s(&self, at: Time) -> u64 {
        self.wall_clock.1 + (at - self.wall_clock.0).as_secs()
    }

    /// The date that a stage would get now.
    pub fn verdict_clock(&self) -> Clock {
        self.stage_clock.at(self.now)
    }

    /// Whether this shore shares its log with no other.
    pub fn stands_alone(&self) -> bool {
        self.credentials.membership.is_none()
    }

    pub fn lacks_rollout_key(&self) -> bool {
        let ledger = self.node.ledger();
        self.credentials.key(ledger).is_err() && self.credentials.outside_key(ledger).is_none()
    }

    pub fn trust(&self) -> &Trust {
        self.node.ledger().trust()
    }

    /// Every boat that is enrolled, and not revoked.
    pub fn fleet(&self) -> Roster {
        self.credentials.roster(self.node.ledger())
    }

    /// The highest number of any boat that this shore knows of.
    pub fn last_boat(&self) -> u16 {
        self.credentials.roster.ever_enrolled(self.trust()).map(|it| it.id.0).max().unwrap_or(0)
    }

    /// The version to put in an entry that is about no version.
    pub fn newest_version(&self, track: TrackName) -> Version {
        self.node.ledger_of(track).releases()[0].version
    }

    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// Call whenever the log has changed.
    pub fn follow_log(&mut self) {
        self.state.follow(&self.log, &mut self.revision);
    }

    /// Saves an entry that no disk may refuse, since it stands already.
    pub fn save_committed(&mut self, note: Bytes) {
        self.node.save_order(Noted { record: None, note: Some(note) }, Urgency::Committed, None);
    }

    /// A number for shore's lists, by which every boat reports again.
    pub fn draw_boot(&mut self) -> u32 {
        self.node.rng().u32(1..)
    }
}
