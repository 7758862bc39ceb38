//! Unicast's tuning. The values were searched for together, so changing one alone seldom gains anything. Journal
//! entries 11 and 132 to 135 have the measurements.

tuning! {
    /// The feeds of one stream that a station provides at once. With fewer, its radio often finds every receiver busy with
    /// another sender. With more, each chunk takes longer to become someone else's to give.
    uploads: f64 = 4.0,
    /// The feeds of one stream that a boat takes at once. With more, some boats take what others need.
    downloads: usize = 4,
    /// A feed with at most this many symbols on order is about to end, and leaves room for another.
    tail_symbols: usize = 3,

    /// An unanswered offer keeps its place for a round trip and this long.
    offer_slack_ms: u64 = 200,
    /// The least gap between the offers that begin feeds: to anyone, and to a boat that has declined.
    offer_gap_ms: u64 = 30,
    offer_declined_ms: u64 = 700,
    /// The gap to one boat doubles while it takes no offer, until a whole crowd's offers would fill only this share of
    /// its radio.
    offer_share: f64 = 0.05,
    /// A free place goes to the neediest of this many boats, drawn at random. Were all compared, every provider would
    /// pick the same one.
    boats_compared: usize = 12,
    /// A boat is far behind another if its lag is twice as great, and this much more. Such a boat takes the other's
    /// place.
    far_behind_chunks: usize = 10,
    /// An offer names at least this many chunks, since others may just have sent the receiver some of them.
    chunks_offered: usize = 8,
    /// Noise in a chunk's scarcity, which runs from 0 to 1, so that two providers seldom offer the same.
    scarcity_noise: f64 = 0.08,
    /// How much a chunk's scarcity drops when this station sends it to a boat that is 14 chunks behind. The penalty
    /// makes a relay send each chunk only once.
    copy_penalty: f64 = 0.5,
    /// A boat tells its needs to one neighbour this often.
    prompt_ms: u64 = 1400,

    /// A feed has this many symbols in flight, and as many more as it carries in a round trip and `window_ms`.
    window_symbols: f64 = 10.0,
    window_ms: u64 = 300,
    /// All feeds together have at most this many in flight beyond a round trip's worth, and a few more for each feed. That
    /// must fit in the radio's queue, or it would drop a rollback.
    queue_symbols: f64 = 38.0,
    /// The next chunk is offered when a feed has fewer symbols left to send than this many times those in flight.
    lead: f64 = 0.9,
    /// A relay whose receipts come late rests for so many airtimes in each beat.
    rest_airtimes: f64 = 4.0,
    beat_airtimes: f64 = 48.0,

    /// A receipt goes after this many symbols, or when they pause for this long at most.
    receipt_symbols: u16 = 4,
    receipt_pause_ms: u64 = 60,
    /// While nothing comes, a receiver repeats its receipt this often, and a provider sends a symbol to draw one.
    repeat_ms: u64 = 170,
    /// An upload that is silent for this long leaves room for another.
    stalled_ms: u64 = 700,
    /// After this much silence a receiver gives a feed up, and so does a provider.
    download_timeout_ms: u64 = 1500,
    upload_timeout_ms: u64 = 2000,

    /// Whether a provider that sends nothing, or drips its symbols, is passed over for a while.
    promise_check: bool = true,
    /// How long a silent provider is refused, and how long a slow one gives way to any other.
    refuse_silent_ms: u64 = 1500,
    refuse_slow_ms: u64 = 20_000,
    ; retired: uploads_to_one, offer_weight, offer_again_ms, offer_ahead_ms, pace, unpaced_symbols, unpaced_symbols_when_done
}
