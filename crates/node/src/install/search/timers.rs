//! Every timer of the search for a model.

use std::time::Duration;

use driftnet_base::seconds;

// Route adverts.

/// The bounds of Trickle's interval between route adverts.
pub const MIN_ADVERT_INTERVAL: Duration = seconds(2);
pub const MAX_ADVERT_INTERVAL: Duration = seconds(16);
/// Made-up neighbours can put off a boat's first advert no longer than this.
pub const MAX_FIRST_ADVERT_DELAY: Duration = seconds(120);
/// A route advert is believed for at least this long, in which about nine should come.
pub const ADVERT_LIFETIME: Duration = seconds(110);
/// A search ends this long after it was last renewed. Each hop takes an interval or two to pass a renewal on, so that is
/// enough for some thirty hops.
pub const SEARCH_LIFETIME: Duration = seconds(600);

// Giving up on a next hop.

/// A next hop breaks its promise if no chunk comes within a timeout. The blocks may only be slow, so each broken promise
/// doubles the timeout, within these bounds.
pub const MIN_CHUNK_TIMEOUT: Duration = seconds(40);
pub const MAX_CHUNK_TIMEOUT: Duration = seconds(180);
/// A next hop that has yet to build or fetch the model is excused while it says that it is being asked. A liar can say
/// that for ever, so it has only this long in all.
pub const BUILD_GRACE: Duration = seconds(180);
pub const FETCH_GRACE: Duration = seconds(300);
/// Each hop adds time for a block on a bad radio, so the boat beside a liar is the first to look elsewhere.
pub const FETCH_GRACE_PER_HOP: Duration = seconds(30);
/// Any next hop is excused this soon after a symbol was on the air, since its blocks may be waiting their turn.
/// [`BUILD_GRACE`] bounds that excuse too.
pub const AIR_BUSY_WINDOW: Duration = seconds(5);
/// How long a broken promise is held against a neighbour.
pub const STRIKE_LIFETIME: Duration = seconds(900);
/// A boat that has just come to doubt its next hop takes no other route through that neighbour for this long. The few
/// adverts that it sends meanwhile are the only ones that name the culprit.
pub const HOLD_DOWN: Duration = MAX_ADVERT_INTERVAL;

// Giving up on a model.

/// A model is in vain once a promise has been broken, and no chunk has come for this long. The boat then turns to another
/// model, which is too costly to do for a fade.
pub const MODEL_TIMEOUT: Duration = seconds(180);
/// A next hop that can still be heard to say that it has the model is in no fade. Two broken promises, which take this
/// long, are then enough.
pub const REFUSAL_TIMEOUT: Duration = seconds(120);
/// When every model has been asked for in vain, each is tried again for this long in turn.
pub const MODEL_TURN: Duration = seconds(180);
