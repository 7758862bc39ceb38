//! Pull's tuning.

tuning! {
    /// The shortest and longest gap between a boat's adverts, under Trickle (journal 8).
    shortest_advert_ms: u64 = 300,
    longest_advert_ms: u64 = 8000,
    /// An ask waits at random up to this long, so that one boat asks for all (journal 8).
    ask_spread_ms: u64 = 200,
    /// An answer is over when nothing of it has been heard for this long (journal 8).
    answer_over_ms: u64 = 200,
    /// After traffic for an earlier chunk, how long a boat does not begin to ask (journal 8).
    give_way_ms: u64 = 120,
    /// A boat that has gained nothing for this long stops giving way, or a liar could keep it waiting for ever (journal 27).
    patience_s: u64 = 30,
    /// Asks of one provider for one chunk, while no symbol comes (journal 8).
    tries: u8 = 2,
    /// Symbols sent for each one that is missing (journal 8).
    margin: f64 = 1.3,

    /// Whether a boat that keeps asking and gets no further is answered ever more rarely (journal 27).
    progress_check: bool = true,
    /// The answers that it gets first: more than loss or a busy provider usually explains (journal 27).
    free_answers: f64 = 12.0,

    /// Under a cap, this many senders at the full pace fill six tenths of it, which leaves the rest for talk (journal 67).
    senders_at_full_pace: f64 = 1.5,
    /// A pull beside a TDMA schedule goes this many times slower, since it has only what the windows leave of the cap (journal 69).
    slowdown_beside_schedule: f64 = 10.0,
    /// Under a cap, whether a sender slows down when its radio defers to senders that nobody near it can hear (journal 31).
    hidden_sender_backoff: bool = true,
    /// Each sign of one multiplies the slowdown by the first figure, up to the second (journal 67).
    backoff_factor: f64 = 4.0,
    most_backoff: f64 = 5.0,
    /// The slowdown falls by 1.0 in this time, so that it is gone within two minutes of the last sign (journal 53).
    backoff_decay_s: u64 = 27,
}
