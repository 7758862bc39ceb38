//! Unicast's tuning. The values were tuned together (journal 11).

tuning! {
    /// Uploads to keep going. With fewer, the radio often finds every receiver busy with another sender. With more,
    /// each chunk takes longer to become someone else's to give (journal 11).
    uploads: f64 = 4.0,
    /// Downloads at once, not counting those in their tail (journal 11).
    downloads: usize = 5,
    /// A transfer with at most this many symbols to go is in its tail, and leaves room for another (journal 11).
    tail_symbols: u16 = 6,
    /// Uploads to one boat, not counting those in their tail. With fewer, a lone link idles between chunks (journal 11).
    uploads_to_one: usize = 3,

    /// An unanswered offer counts as this much of an upload, until a round trip and the slack have passed (journal 11).
    offer_weight: f64 = 0.7,
    offer_slack_ms: u64 = 130,
    /// The least gap between offers: to anyone, to the same boat, and to one that has declined (journal 11).
    offer_gap_ms: u64 = 15,
    offer_again_ms: u64 = 100,
    offer_declined_ms: u64 = 250,
    /// The gap to one boat doubles while it takes no offer, until a whole crowd's offers would fill only this share of
    /// its radio (journal 57).
    offer_share: f64 = 0.05,
    /// An offer goes to the neediest of this many boats, drawn at random. Were all compared, every provider would
    /// pick the same one (journal 11).
    boats_compared: usize = 4,
    /// A boat is far behind another if it needs twice as many of our chunks, and this many more. It then comes first,
    /// drawn or not (journal 70).
    far_behind_chunks: usize = 5,
    /// While we serve such a boat, the least gap between offers to any that are so far ahead of it (journal 70).
    offer_ahead_ms: u64 = 1000,
    /// An offer names this many of the scarcest chunks (journal 11).
    chunks_offered: usize = 8,
    /// Noise in a chunk's scarcity, which runs from 0 to 1, so that two providers seldom offer the same (journal 11).
    scarcity_noise: f64 = 0.3,

    /// Symbols in flight for each upload, besides its share of a round trip's worth. It covers the gap between
    /// receipts, and leaves a few frames queued so that the radio can pass over a receiver that is busy (journal 11).
    window_symbols: f64 = 10.0,
    /// Airtimes from one symbol to the next. A radio often waits for a receiver, so at its nominal rate it would fall
    /// behind, and our own receipts would wait in its queue (journal 11).
    pace: f64 = 1.1,
    /// No pace is kept while at most this many symbols are in flight beyond a round trip's worth: the radio is then
    /// keeping up. The second is for a boat that wants nothing, and so has no receipts to delay (journal 11).
    unpaced_symbols: f64 = 9.0,
    unpaced_symbols_when_done: f64 = 26.0,

    /// A receipt goes after this many symbols, or when they pause for this long (journal 11).
    receipt_symbols: u16 = 4,
    receipt_pause_ms: u64 = 90,
    /// While nothing comes, a receiver repeats its receipt this often, and a provider sends a symbol to draw one (journal 11).
    repeat_ms: u64 = 220,
    /// An upload that is silent for this long leaves room for another (journal 11).
    stalled_ms: u64 = 700,
    /// After this much silence a receiver gives a chunk up, and so does a provider (journal 11).
    download_timeout_ms: u64 = 1500,
    upload_timeout_ms: u64 = 2000,

    /// Whether a provider that sends nothing, or drips its symbols, is passed over for a while (journal 27).
    promise_check: bool = true,
    /// For how long the first is refused, and for how long the second gives way to any other provider (journal 27).
    refuse_silent_ms: u64 = 1500,
    refuse_slow_ms: u64 = 20_000,
}
