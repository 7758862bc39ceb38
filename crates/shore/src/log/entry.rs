//! The entries of shore's log. The audit log that the operator reads is these entries, without their [`Basis`].

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_release::{Allowance, BitSet, BoatId, Content, Epoch, Hold, PauseOrder, TrackName, Version};
use serde::{Deserialize, Serialize};

use super::{Counted, EntryId, OwnOrder, OwnStage, Position, Runners, Sharing, State, Term};
use crate::{
    countdowns::Wait,
    delivery::Timing,
    findings::{Alert, Finding, PastVerdict, Sample, WithoutFallback},
    orders::{Named, Picks, Plan, Role, Rollout, TokenHash},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Counts the entries. One that came late can have the same number as another, so go by the order of the list.
    pub serial: u64,
    /// The time is only shown to people, and decides nothing.
    pub unix_s: u64,
    /// An action that is about no track has the default track.
    #[serde(default)]
    pub track: TrackName,
    /// An action that is about no version has the newest version that was known.
    pub version: Version,
    pub action: AuditAction,
    /// The person or pipeline that asked for it: `token NAME` over the API, and otherwise their own word.
    pub who: Option<String>,
    /// With a rollback: the scores that led up to it.
    #[serde(default)]
    pub scores: Vec<Sample>,
    /// With a complete rollout: the boats that it has held back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_back: Option<Box<HeldBack>>,
    /// With a rollout or a stage that `who` has approved: the digest of the model.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approved: Option<String>,
    #[serde(skip)]
    pub basis: Basis,
}

/// The boats that a complete rollout has left on their old version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldBack {
    pub count: usize,
    /// The names of the first hundred.
    pub boats: Vec<String>,
    /// When they switch, if the version is then found healthy.
    pub until_unix_s: u64,
}

/// The part of an entry that only shore needs, which is stored and not shown.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Basis {
    #[serde(skip_serializing_if = "Term::is_first")]
    pub(crate) term: Term,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) sharing: Option<Sharing>,
    /// The entry was drafted for the log of several shores.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_shared: bool,
    /// The entry is void if any entry says that it overtook this one.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_conditional: bool,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) overtakes: BTreeSet<Position>,
    /// With a rollback at one of several shores: its writer had not heard of it before, so the entry is no repeat.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_first_hand: bool,
    /// With a release: a line for each large file that it brought in.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) introduced: Vec<String>,
    /// With a restore: the tokens that were made before it await the operator's word.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) suspends_tokens: bool,
    /// With a restore, its end, an order in between or a heading: the name of the last entry that the newest checkpoint knew.
    /// This log may lack that entry, and needs no restore for it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) passes: Option<u64>,
    /// A restored shore has drawn this from what the boats hold, and would do so again. So it is no order.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_recovered: bool,
    /// With the end of a restore: no boat could say whether the rule of two people was on.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) doubts_the_rule: bool,
    /// With a rotation: it has voided the boats' checkpoints before this shore could compare its log with them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) hides_checkpoints: bool,
    /// With an entry that a restore must overrule: the restores that its writer knew. Its place in the log cannot tell,
    /// since a restored shore does not know how far the log had come.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) restores: Option<BTreeSet<EntryId>>,
    /// From this entry on, the beginning of a rollout ends no pause. Under 0.2.0 it did.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) keeps_pause: bool,
    /// With a stage or a rollout that the operator ordered: the settings that the order named.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) named: Option<Box<Named>>,
    /// With such an order: shore has held it to the rule of two people.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_under_the_rule: bool,
    /// With a release, a stage or a rollout of the operator's: boats have forgotten the versions before this one, so none of
    /// those can go to more boats.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) forgotten_before: Option<Version>,
    /// With a stage of shore's own: its signed record.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) stage: Option<Bytes>,
    /// With any stage that a shore of this log has signed, unless it orders a retry.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) own_stage: Option<Box<OwnStage>>,
    /// With a retry or a waiver that a shore of this log has signed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) own_order: Option<Box<OwnOrder>>,
    /// With a stage or a declaration: who ran each track that is only for some labels.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) runners: Vec<Runners>,
    /// With shore's own declaration that a boat has said that its detector got a model of the track under another name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) heir: Option<BoatId>,
    /// With a rotation: the labels and the exclusions of the versions that lose all their stages.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) voided: Vec<(TrackName, Version, Picks)>,
    /// With a hold: a number that one of its boats obeys, and that the log has yet to reach.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) obeyed: Option<u32>,
    /// With a hold that is a length of time, and not a date.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) counted: Option<Counted>,
    /// With such a hold: those up to this number are so long over that no boat can need them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) forgets_up_to: Option<u32>,
    /// With a pause or a resume that boats are to hear of.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) pause: Option<Box<PauseOrder>>,
    /// With a heading: the state before it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) snapshot: Option<Box<State>>,
    /// The bytes that the entry was read from, by which the disk knows it.
    #[serde(skip)]
    pub(crate) note: Bytes,
}

/// Kinds and fields are stored by name: see `note.rs` for how to add them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditAction {
    Began(Plan),
    Paused,
    Resumed,
    Judged {
        percent: f64,
        finding: Box<Finding>,
    },
    Staged {
        percent: f64,
        by: Author,
    },
    /// The stage of 100% includes these boats, which the operator had excluded from the earlier ones.
    TookIn(Vec<String>),
    RolledBack {
        by: Author,
    },
    Ended(Ending),
    Heading(Heading),
    Published {
        by: Author,
    },
    /// The root has changed the fleet's keys or boats. Amendments are counted from 1.
    Amended {
        number: u32,
        by: Author,
    },
    /// The root has added a track, or changed a label or a track's key. Or shore has learnt that labels do not tell all.
    Declared {
        what: String,
        by: Author,
    },
    Alerted(Alert),
    Cleared(Alert),
    /// This many boats were ordered to try the version again.
    Retried {
        boats: u32,
        by: Author,
    },
    /// These boats may switch to the version without asking `may_switch`.
    Waived {
        boats: BitSet,
        by: Author,
    },
    /// These boats are put on hold, or their holds are ended. `whom` says in words how they were named.
    Held {
        whom: String,
        hold: Hold,
        boats: BitSet,
    },
    AskedForLogs {
        whom: String,
        /// When, by the clock in shore's lists.
        clock: u32,
        boats: BitSet,
    },
    /// These boats have answered the request for their logs that has this number.
    GotLogs {
        number: u32,
        boats: BitSet,
    },
    OrderedAir(OrderedAir),
    /// Nearly every boat in contact has said that it holds the release.
    Delivered {
        delta_bytes: u64,
        timing: Timing,
        /// The radio, with the share that its cap and other traffic then left. Version 0.2.0 did not note it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        radio: Option<driftnet_node::Radio>,
    },
    /// This shore was made from a backup, or in another's place. What came after the entry before this one may be lost.
    Restored,
    /// The restored shore has since compared records with a boat.
    CaughtUp,
    /// Why shore could not sign the stage that was due. It then pauses the rollout.
    CannotSign(String),
    WithoutFallback(WithoutFallback),
    /// A rotation did not keep this version, which had been staged. Its number is free again.
    Withdrawn {
        by: Author,
    },
    /// Entries have come together from two runs of shore that knew nothing of each other. This pauses the rollout.
    Rejoined,
    TokenMade {
        name: String,
        role: Role,
        hash: TokenHash,
    },
    TokenRevoked {
        name: String,
        hashes: Vec<TokenHash>,
    },
    /// The operator has said that these tokens, from before a restore, were not revoked.
    TokensConfirmed {
        hashes: Vec<TokenHash>,
    },
    /// An admin has said whether each version needs a second person's approval, on every track.
    TwoPeople {
        is_required: bool,
    },
    PastVerdict(Box<PastVerdict>),
    /// A stored entry that this program cannot read. A later release may have written it.
    Unreadable {
        why: String,
        /// The whole note: as text if it is text, and otherwise in hexadecimal.
        note: String,
    },
}

/// An order about the air, which replaces any with a lower number.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderedAir {
    pub number: u32,
    pub allowance: Allowance,
    pub length_s: u32,
    /// When it ends by the wall clock.
    pub until_unix_s: u64,
    /// Shore has given the operator's order again by itself, since its number was used up.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_repeat: bool,
    /// A restored shore has had the order from the boats. Its length is what was left of it then.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_heard: bool,
    /// The keys that were in force. Releases up to 0.4.0 did not note them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<Epoch>,
}

impl OrderedAir {
    pub(crate) fn wait(&self) -> Wait {
        Wait::Air { number: self.number, length_s: self.length_s }
    }
}

/// The first entry of each volume but the first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heading {
    pub volume: u32,
    /// Volumes before this one are now removed, so the log itself says what it has lost.
    pub oldest_kept: u32,
    pub rollout: Option<Rollout>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Author {
    /// By an order, or by handing this shore a signed record.
    Operator,
    Shore,
    /// The record came over the radio. This shore may yet have signed it, and lost both its places since.
    Elsewhere,
    /// A power cut lost the first entry for this record.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// The last stage was healthy. Shore goes on watching it.
    Complete,
    RolledBack,
    /// A newer version was staged.
    Superseded,
    /// Another release turned out to have the same number.
    Twins,
    /// Another shore leads, and any rollout is that one's.
    SecondShore,
}

impl AuditAction {
    /// What the entry of a signed record says.
    pub(crate) fn of_record(record: &Content, by: Author) -> Self {
        match record {
            Content::Release(_) => Self::Published { by },
            Content::Stage(stage) if stage.is_waiver() => {
                Self::Waived { boats: stage.boats.clone().unwrap_or_default(), by }
            }
            Content::Stage(stage) if stage.retry > 0 => {
                Self::Retried { boats: stage.boats.as_ref().map_or(0, BitSet::len) as u32, by }
            }
            Content::Stage(stage) => Self::Staged { percent: stage.percent, by },
            Content::Rollback(_) => Self::RolledBack { by },
            Content::Amendment(amendment) => Self::Amended { number: amendment.place + 1, by },
            Content::Declaration(declared) => {
                Self::Declared { what: declared.declaration.subject.to_string(), by }
            }
        }
    }

    /// Whether the entry can undo what a restore does.
    pub(crate) fn can_undo_a_restore(&self) -> bool {
        use AuditAction::*;
        matches!(self, Began(_) | Resumed | Heading(_) | CaughtUp | TokenMade { .. } | TokensConfirmed { .. })
    }
}

impl Entry {
    /// The entry has no position until a log gives it one.
    pub fn new(unix_s: u64, version: Version, action: AuditAction) -> Self {
        let basis = Basis { keeps_pause: matches!(action, AuditAction::Began(_)), ..Basis::default() };
        Self {
            serial: 0,
            unix_s,
            track: TrackName::DEFAULT,
            version,
            action,
            who: None,
            scores: Vec::new(),
            held_back: None,
            approved: None,
            basis,
        }
    }

    /// Whether the entry is about this track, or about all of them.
    pub fn bears_on(&self, track: TrackName) -> bool {
        use AuditAction::*;
        self.track == track
            || matches!(
                self.action,
                Amended { .. }
                    | Declared { .. }
                    | TwoPeople { .. }
                    | Restored
                    | CaughtUp
                    | Rejoined
                    | Unreadable { .. }
                    | OrderedAir(_)
            )
    }

    /// Whether shore has entered this hold by itself, to give one of the operator's again or to end it on time.
    pub fn repeats_a_hold(&self) -> bool {
        self.basis.counted.is_some_and(|it| it.repeats.is_some())
    }

    /// Whether this is a restore, and not one of 0.2.0.
    pub(crate) fn suspends_tokens(&self) -> bool {
        self.action == AuditAction::Restored && self.basis.suspends_tokens
    }

    pub(crate) fn position(&self) -> Position {
        self.basis.term.position(match self.basis.sharing {
            Some(Sharing::Placed { place, .. }) => place,
            _ => self.serial,
        })
    }
}
