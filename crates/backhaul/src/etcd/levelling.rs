//! Makes the members of a rebuilt etcd agree about the log.
//!
//! A member that was killed has not noted that its last write was committed. If a cluster is forced from it, that write
//! stays in its keys, and new members never get it. Each member makes a transaction's comparisons for itself, so every
//! append then succeeds at some and fails at the others.
//!
//! So shores write the log's end again, by comparisons that hold on both sides. Among members that agree, this changes
//! nothing. A shore whose own batch is overwritten finds the log put back, and gives it that batch again.

use anyhow::Result;
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use driftnet_shore::backhaul::Head;
use serde_json::{Value, json};

use super::{
    Etcd,
    replies::{Pair, Transacted},
};

/// Each append is written again at once, so the two sides differ in only a few batches.
const MOST_BATCHES: u64 = 8;
/// By default etcd takes a request of 1.5 MiB.
const MOST_BYTES: usize = 1400 << 10;

impl Etcd {
    pub(super) fn level_members(&self, head: Head) -> Result<()> {
        let (from, to) =
            (self.batch_key(head.length.saturating_sub(MOST_BATCHES)), self.batch_key(head.length));
        let reads = [json!({ "key": self.key("head") }), json!({ "key": from, "range_end": to })];
        let reads = json!({ "success": reads.map(|range| json!({ "request_range": range })) });
        let [stored, mut end] = self.call::<Transacted>("kv/txn", &reads)?.reads()?;
        // The next request finds the later head.
        if stored.first().map(|it| &it.value) != Some(&postcard::to_stdvec(&head)?) {
            return Ok(());
        }
        while end.iter().map(|batch| batch.value.len()).sum::<usize>() > MOST_BYTES {
            end.remove(0);
        }
        let Some((common, rest)) = end.split_first() else { return Ok(()) };
        let is_no_longer = json!({ "key": to, "target": "VERSION", "result": "EQUAL", "version": 0 });
        let begins_alike = json!({ "key": common.key, "target": "VALUE", "result": "EQUAL", "value": BASE64.encode(&common.value) });
        // The write that is in dispute may also be a claim to the lead.
        let election =
            self.levelled.is_none().then(|| json!({ "request_delete_range": { "key": self.key("leader") } }));
        let writes = Vec::from_iter(rest.iter().chain(&stored).map(put).chain(election));
        self.call::<Transacted>(
            "kv/txn",
            &json!({ "compare": [is_no_longer, begins_alike], "success": writes }),
        )
        .map(drop)
    }
}

fn put(pair: &Pair) -> Value {
    json!({ "request_put": { "key": pair.key, "value": BASE64.encode(&pair.value) } })
}
