//! Pull's tuning. Journal entries 8, 27, 69 and 200 have the measurements behind the defaults.

tuning! {
    /// The shortest gap between a boat's adverts, which Trickle keeps while something is moving.
    shortest_advert_ms: u64 = 300,
    /// The longest gap, to which Trickle slows down.
    longest_advert_ms: u64 = 8000,
    /// An ask waits at random up to this long, so that one boat asks for all.
    ask_spread_ms: u64 = 200,
    /// An answer is over when nothing of it has been heard for this long.
    answer_over_ms: u64 = 200,
    /// After traffic for an earlier chunk, how long a boat does not begin to ask.
    give_way_ms: u64 = 120,
    /// A boat that has gained nothing for this long stops giving way, or a liar could keep it waiting for ever.
    patience_s: u64 = 30,
    /// How many times one provider is asked for one chunk, while no symbol comes.
    tries: u8 = 2,
    /// Symbols sent for each one that is missing.
    margin: f64 = 1.3,

    /// Whether a boat that keeps asking and gets no further is answered ever more rarely.
    progress_check: bool = true,
    /// The answers that such a boat gets first: more than loss or a busy provider usually explains.
    free_answers: f64 = 12.0,

    /// Pulls keep no common time, so under a cap the frames of all the senders that a radio senses add up. Each rests this many
    /// times as long as the cap's own margin demands, which leaves room for about eight.
    slowdown_under_a_cap: f64 = 4.0,
    /// The slowdown beside a TDMA schedule, where a pull has only what the spells leave of the cap.
    slowdown_beside_schedule: f64 = 10.0,
}
