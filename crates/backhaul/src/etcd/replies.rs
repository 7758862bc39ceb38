//! What etcd answers. It leaves out a field that is zero, false or empty, and any other field that is missing is an error.
//! A reply that was taken for an empty log would have the shores fill it again.

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use serde::{
    Deserialize, Deserializer,
    de::{Error, IgnoredAny},
};

#[derive(Deserialize)]
pub struct Transacted {
    pub header: Header,
    #[serde(default)]
    pub succeeded: bool,
    #[serde(default)]
    responses: Vec<Response>,
}

/// Says who has answered. The term changes at each election.
#[derive(Clone, PartialEq, Deserialize)]
pub struct Header {
    member_id: Option<String>,
    raft_term: Option<String>,
}

#[derive(Deserialize)]
pub struct MemberList {
    pub members: Vec<Member>,
}

#[derive(Deserialize)]
pub struct Member {
    #[serde(rename = "ID")]
    pub id: String,
}

#[derive(Deserialize)]
enum Response {
    #[serde(rename = "response_put", alias = "response_delete_range")]
    Write(IgnoredAny),
    #[serde(rename = "response_range")]
    Range(Range),
}

#[derive(Deserialize)]
struct Range {
    #[serde(rename = "header")]
    _header: IgnoredAny,
    #[serde(default)]
    kvs: Vec<Pair>,
    count: Option<String>,
}

#[derive(Deserialize)]
pub struct Pair {
    /// In Base64.
    pub key: String,
    #[serde(deserialize_with = "from_base64")]
    pub value: Vec<u8>,
    pub lease: Option<String>,
}

#[derive(Deserialize)]
pub struct Lease {
    #[serde(rename = "ID")]
    pub id: String,
    #[serde(rename = "TTL")]
    seconds_left: Option<String>,
}

#[derive(Deserialize)]
pub struct Renewed {
    pub result: Lease,
}

#[derive(Deserialize)]
pub struct Failure {
    pub message: String,
}

impl Transacted {
    /// What each of the transaction's `N` reads has found.
    pub fn reads<const N: usize>(self) -> Result<[Vec<Pair>; N]> {
        let mut reads = Vec::new();
        for response in self.responses {
            let Response::Range(Range { kvs, count, .. }) = response else { continue };
            let count: usize = count.map_or(Ok(0), |count| count.parse())?;
            ensure!(kvs.len() == count, "a read found {count} keys, and gave {}", kvs.len());
            reads.push(kvs);
        }
        reads.try_into().ok().context("a read is missing")
    }
}

impl Lease {
    pub fn is_alive(&self) -> bool {
        self.seconds_left.as_ref().is_some_and(|left| left.parse().is_ok_and(|left: i64| left > 0))
    }
}

fn from_base64<'de, D: Deserializer<'de>>(text: D) -> Result<Vec<u8>, D::Error> {
    BASE64.decode(String::deserialize(text)?).map_err(D::Error::custom)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_value, json};

    use super::*;

    fn values(response: Value) -> Result<Vec<Vec<u8>>> {
        let [pairs] = from_value::<Transacted>(json!({ "header": {}, "responses": [response] }))?.reads()?;
        Ok(pairs.into_iter().map(|pair| pair.value).collect())
    }

    #[test]
    fn only_a_whole_answer_says_that_a_key_is_absent() {
        let read = |range| values(json!({ "response_range": range }));
        assert!(read(json!({ "header": {} })).unwrap().is_empty());
        let found = json!({ "header": {}, "count": "1", "kvs": [{ "key": "aw==", "value": "dg==" }] });
        assert_eq!(read(found).unwrap(), [b"v"]);

        assert!(values(json!({})).is_err() && values(json!({ "responseRange": { "header": {} } })).is_err());
        assert!(read(json!({})).is_err() && read(json!({ "header": {}, "count": "1" })).is_err());
        assert!(read(json!({ "header": {}, "count": "1", "kvs": [{ "key": "aw==" }] })).is_err());
    }

    #[test]
    fn a_lease_is_renewed_only_if_etcd_gives_it_time() {
        let is_alive = |reply| from_value::<Renewed>(reply).ok().map(|it| it.result.is_alive());
        assert_eq!(is_alive(json!({ "result": { "ID": "7", "TTL": "8" } })), Some(true));
        assert_eq!(is_alive(json!({ "result": { "ID": "7" } })), Some(false));
        assert_eq!(is_alive(json!({ "error": { "message": "no leader" } })), None);
    }
}
