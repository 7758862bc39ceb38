//! The one table of what is true of each kind of order.
//!
//! No match here has a wildcard, so a new kind of order does not compile until it has answered every question. A rule that
//! depends on the kind of an order reads this table, and keeps no list of its own.

use driftnet_release::Allowance;

use super::{Order, Role};

/// What an order is, without what it names. Signed records that are handed in count as orders too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderKind {
    Publish,
    /// A change to the fleet's keys, boats, tracks or labels.
    Amend,
    Stage,
    Begin,
    Approve,
    Promote,
    Pause,
    Resume,
    RollBack,
    Retry,
    Waive,
    Hold,
    Logs,
    /// A pause or a cap of deliveries, or the end of any order about the air.
    Air,
    AllAir,
    MakeToken,
    RevokeToken,
    ConfirmTokens,
    Vouch,
    ResolveClone,
    TwoPeople,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Properties {
    /// The least role of a token that may give the order.
    pub role: Role,
    pub approval: Approval,
    pub turn: Turn,
    /// Whether shore could do harm if it lost the order's entry, so that the boats must hold a checkpoint after it.
    pub needs_checkpoint: bool,
    pub after_rotation: AfterRotation,
}

/// What the rule of two people asks of an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Approval {
    /// Nothing. The order takes a version to no boat that its stages leave out.
    Free,
    /// The order must come as an approval.
    Needed,
    /// It must come as an approval, or stay within the plan that is approved.
    UnlessWithinPlan,
    /// It must come from a second person, unless it ends only its giver's own pause.
    UnlessOwnPause,
    /// It must come from a second person.
    SecondPerson,
}

/// What an order waits for before it is decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Nothing. It can only make the fleet safer, so even a shore with no majority and no disk obeys it.
    Never,
    /// Its turn at a shared log. A lone shore decides it at once.
    IfShared,
    /// Every entry before it, so that it is decided against the log that it will follow.
    Always,
}

/// What becomes of an order when a rotation voids what shore had signed for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AfterRotation {
    /// Nothing of it is signed with the rollout key.
    Unaffected,
    /// Shore signs it again, from its log.
    SignedAgain,
}

impl OrderKind {
    #[rustfmt::skip]
    pub const fn properties(self) -> Properties {
        use {AfterRotation::*, Approval::*, Role as R, Turn::*};
        let (role, approval, turn, needs_checkpoint, after_rotation) = match self {
            Self::Publish       => (R::Publish, Free,             Always,   true,  Unaffected),
            Self::Amend         => (R::Admin,   Free,             Never,    true,  Unaffected),
            Self::Stage         => (R::Release, Needed,           Always,   true,  SignedAgain),
            Self::Begin         => (R::Release, UnlessWithinPlan, Always,   true,  Unaffected),
            Self::Approve       => (R::Approve, SecondPerson,     Always,   true,  SignedAgain),
            // To pass a gate is to approve.
            Self::Promote       => (R::Approve, SecondPerson,     Always,   true,  SignedAgain),
            Self::Pause         => (R::Release, Free,             IfShared, true,  SignedAgain),
            Self::Resume        => (R::Release, UnlessOwnPause,   Always,   true,  SignedAgain),
            Self::RollBack      => (R::Release, Free,             Never,    true,  SignedAgain),
            Self::Retry         => (R::Release, Free,             Always,   true,  SignedAgain),
            Self::Waive         => (R::Admin,   Free,             Always,   true,  SignedAgain),
            Self::Hold          => (R::Release, Free,             Always,   true,  SignedAgain),
            Self::Logs          => (R::Release, Free,             Always,   false, SignedAgain),
            Self::Air           => (R::Release, Free,             Always,   true,  SignedAgain),
            Self::AllAir        => (R::Admin,   Free,             Always,   true,  SignedAgain),
            Self::MakeToken     => (R::Admin,   Free,             Always,   true,  Unaffected),
            Self::RevokeToken   => (R::Admin,   Free,             Never,    true,  Unaffected),
            Self::ConfirmTokens => (R::Admin,   Free,             Always,   true,  Unaffected),
            // A shore that loses either of these only doubts again.
            Self::Vouch         => (R::Admin,   Free,             Always,   false, Unaffected),
            Self::ResolveClone  => (R::Admin,   Free,             Always,   false, Unaffected),
            Self::TwoPeople     => (R::Admin,   Free,             Always,   true,  Unaffected),
        };
        Properties { role, approval, turn, needs_checkpoint, after_rotation }
    }

    pub fn of_air(allowance: Allowance) -> Self {
        match allowance {
            Allowance::All => Self::AllAir,
            Allowance::Usual | Allowance::Paused | Allowance::Capped(_) => Self::Air,
        }
    }
}

impl Order {
    pub fn kind(&self) -> OrderKind {
        match *self {
            Self::Stage(_) => OrderKind::Stage,
            Self::Begin(..) => OrderKind::Begin,
            Self::Approve(..) => OrderKind::Approve,
            Self::Promote(_) | Self::PromoteAsShown(_) => OrderKind::Promote,
            Self::Pause(_) => OrderKind::Pause,
            Self::Resume(_) => OrderKind::Resume,
            Self::Abort(_) => OrderKind::RollBack,
            Self::Retry(..) => OrderKind::Retry,
            Self::Waive(..) => OrderKind::Waive,
            Self::Hold { .. } => OrderKind::Hold,
            Self::Logs(_) => OrderKind::Logs,
            Self::Air { allowance, .. } => OrderKind::of_air(allowance),
            Self::MakeToken { .. } => OrderKind::MakeToken,
            Self::RevokeToken(_) => OrderKind::RevokeToken,
            Self::ConfirmTokens => OrderKind::ConfirmTokens,
            Self::Vouch => OrderKind::Vouch,
            Self::ResolveClone(_) => OrderKind::ResolveClone,
            Self::RequireTwoPeople(_) => OrderKind::TwoPeople,
        }
    }

    pub fn properties(&self) -> Properties {
        self.kind().properties()
    }
}
