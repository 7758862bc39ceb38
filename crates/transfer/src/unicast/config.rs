//! Unicast's tuning. The values were searched for together.

tuning! {
    /// The feeds of one stream that a station provides at once. With fewer, its radio often finds every receiver busy with
    /// another sender. With more, each chunk takes longer to become someone else's to give (journal 132).
    uploads: f64 = 4.0,
    /// The feeds of one stream that a boat takes at once. With more, some boats take what others need (journal 132).
    downloads: usize = 4,
    /// A feed with at most this many symbols on order is about to end, and leaves room for another (journal 11).
    tail_symbols: usize = 3,

    /// An unanswered offer keeps its place for a round trip and this long (journal 132).
    offer_slack_ms: u64 = 200,
    /// The least gap between the offers that begin feeds: to anyone, and to a boat that has declined (journal 132).
    offer_gap_ms: u64 = 30,
    offer_declined_ms: u64 = 700,
    /// The gap to one boat doubles while it takes no offer, until a whole crowd's offers would fill only this share of
    /// its radio (journal 57).
    offer_share: f64 = 0.05,
    /// A free place goes to the neediest of this many boats, drawn at random. Were all compared, every provider would
    /// pick the same one (journal 11).
    boats_compared: usize = 12,
    /// A boat is far behind another if its lag is twice as great, and this much more. It then takes the other's place (journal 133).
    far_behind_chunks: usize = 10,
    /// An offer names at least this many chunks, since others may just have sent the receiver some of them (journal 11).
    chunks_offered: usize = 8,
    /// Noise in a chunk's scarcity, which runs from 0 to 1, so that two providers seldom offer the same (journal 11).
    scarcity_noise: f64 = 0.08,
    /// What a copy that this station has sent takes from a chunk's scarcity, if its receiver was 14 chunks behind. A relay
    /// therefore sends each chunk once (journal 204).
    copy_penalty: f64 = 0.5,
    /// A boat tells its needs to one neighbour this often (journal 133).
    prompt_ms: u64 = 1400,

    /// A feed has this many symbols in flight, and as many more as it carries in a round trip and `window_ms` (journal 134).
    window_symbols: f64 = 10.0,
    window_ms: u64 = 300,
    /// All feeds together have at most this many in flight beyond a round trip's worth, and a few more for each feed. That
    /// must fit in the radio's queue, or it would drop a rollback (journal 134).
    queue_symbols: f64 = 38.0,
    /// The next chunk is offered when a feed has fewer symbols left to send than this many times those in flight (journal 132).
    lead: f64 = 0.9,
    /// A relay whose receipts come late rests for so many airtimes in each beat (journal 135).
    rest_airtimes: f64 = 4.0,
    beat_airtimes: f64 = 48.0,

    /// A receipt goes after this many symbols, or when they pause for this long at most (journal 11).
    receipt_symbols: u16 = 4,
    receipt_pause_ms: u64 = 60,
    /// While nothing comes, a receiver repeats its receipt this often, and a provider sends a symbol to draw one (journal 11).
    repeat_ms: u64 = 170,
    /// An upload that is silent for this long leaves room for another (journal 11).
    stalled_ms: u64 = 700,
    /// After this much silence a receiver gives a feed up, and so does a provider (journal 11).
    download_timeout_ms: u64 = 1500,
    upload_timeout_ms: u64 = 2000,

    /// Whether a provider that sends nothing, or drips its symbols, is passed over for a while (journal 27).
    promise_check: bool = true,
    /// For how long the first is refused, and for how long the second gives way to any other provider (journal 27).
    refuse_silent_ms: u64 = 1500,
    refuse_slow_ms: u64 = 20_000,
    ; retired: uploads_to_one, offer_weight, offer_again_ms, offer_ahead_ms, pace, unpaced_symbols, unpaced_symbols_when_done
}
