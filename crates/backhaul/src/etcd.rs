//! The shared log in etcd, by the JSON form of etcd's v3 API. These keys lie under `driftnet/FLEET/`:
//!
//! | Key | Value |
//! |---|---|
//! | `log/NUMBER` | One batch, counted from 0. |
//! | `head` | The log's [`Head`]. Each append compares and replaces it in one transaction. |
//! | `leader` | The number of the shore that leads, on a lease. |

use std::{
    collections::VecDeque,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use driftnet_release::{BoatId, Hash};
use driftnet_shore::backhaul::{Head, LEASE, LogReply, LogRequest};
use serde_json::{Value, json};
use tokio_rustls::rustls::crypto::aws_lc_rs;
use ureq::{
    Agent,
    tls::{Certificate, ClientCert, PrivateKey, RootCerts, TlsConfig},
};

use crate::{
    Address,
    certificates::{self, Service},
};

/// A member that has not answered by then is left for the next.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Once every member has failed, etcd may only be slow, so each gets this long.
const SLOW_REQUEST_TIMEOUT: Duration = Duration::from_secs(7);
const LARGEST_PAGE: u64 = 64;

pub(crate) struct Etcd {
    /// The first is in use.
    members: VecDeque<String>,
    agent: Agent,
    prefix: String,
    own: BoatId,
    /// How many batches to read at once. It begins again at one after a failure, so that a slow link still gets on.
    page: u64,
    /// How many requests in a row have failed or been slow.
    misses: usize,
}

/// An HTTPS client with the station's certificate for etcd.
pub(crate) fn agent(identity: &Path) -> Result<Agent> {
    let names = Service::Etcd.file_names();
    let authority = certificates::read(identity, &names.authority, |pem| Certificate::from_pem(pem))?;
    let certificate = certificates::read(identity, &names.certificate, |pem| Certificate::from_pem(pem))?;
    let key = certificates::read(identity, &names.key, |pem| PrivateKey::from_pem(pem))?;
    let tls = TlsConfig::builder()
        .root_certs(RootCerts::new_with_certs(&[authority]))
        .client_cert(Some(ClientCert::new_with_certs(&[certificate], key)))
        .unversioned_rustls_crypto_provider(Arc::new(aws_lc_rs::default_provider()));
    let config = Agent::config_builder().tls_config(tls.build()).proxy(None).max_redirects(0);
    Ok(config.http_status_as_error(false).build().new_agent())
}

impl Etcd {
    pub fn new(members: &[Address], identity: &Path, fleet: Hash, own: BoatId) -> Result<Self> {
        Ok(Self {
            members: members.iter().map(|Address(address)| address.clone()).collect(),
            agent: agent(identity)?,
            prefix: format!("driftnet/{:016x}/", fleet.short()),
            own,
            page: 1,
            misses: 0,
        })
    }

    pub fn serve(&mut self, request: &LogRequest) -> Result<LogReply, String> {
        let start = Instant::now();
        let reply = self.ask(request).map_err(|error| format!("etcd at {}: {error:#}", self.members[0]));
        self.misses = if reply.is_ok() && start.elapsed() < REQUEST_TIMEOUT { 0 } else { self.misses + 1 };
        if reply.is_ok() {
            self.page = LARGEST_PAGE.min(self.page * 2);
        } else {
            self.page = 1;
            self.members.rotate_left(1);
        }
        reply
    }

    fn ask(&self, request: &LogRequest) -> Result<LogReply> {
        let answer = self.call("kv/txn", &self.transaction(request)?)?;
        let [head, batches, leader] = list(&answer["responses"]).last_chunk().context("a read is missing")?;
        let [head, batches, leader] =
            [head, batches, leader].map(|read| list(&read["response_range"]["kvs"]));
        let in_order =
            (request.head.length..).zip(batches).take_while(|(at, it)| it["key"] == self.batch_key(*at));
        Ok(LogReply {
            batches: in_order.map(|(_, batch)| Ok(value(batch)?.into())).collect::<Result<_>>()?,
            head: match head.first() {
                Some(head) => postcard::from_bytes(&value(head)?)?,
                None => Head::default(),
            },
            leader: self.elect(leader.first(), request.wants_lead)?,
        })
    }

    fn transaction(&self, LogRequest { head, append, .. }: &LogRequest) -> Result<Value> {
        let reads = [
            json!({ "key": self.key("head") }),
            json!({ "key": self.batch_key(head.length), "range_end": self.batch_key(head.length + self.page) }),
            json!({ "key": self.key("leader") }),
        ];
        let reads = reads.map(|range| json!({ "request_range": range }));
        let Some(batch) = append else { return Ok(json!({ "success": reads })) };
        let encoded = |head: &Head| postcard::to_stdvec(head).map(|bytes| BASE64.encode(bytes));
        let is_unchanged = match head.length {
            0 => self.is_absent("head"),
            _ => {
                json!({ "key": self.key("head"), "target": "VALUE", "result": "EQUAL", "value": encoded(head)? })
            }
        };
        let writes = [
            json!({ "key": self.batch_key(head.length), "value": BASE64.encode(batch) }),
            json!({ "key": self.key("head"), "value": encoded(&head.after(batch))? }),
        ];
        let on_success = [&writes.map(|put| json!({ "request_put": put }))[..], &reads].concat();
        Ok(json!({ "compare": [is_unchanged], "success": on_success, "failure": reads }))
    }

    /// Takes or renews the lead if that is wanted, and returns who has it.
    fn elect(&self, leader: Option<&Value>, wants_lead: bool) -> Result<Option<BoatId>> {
        if let Some(leader) = leader {
            let id = BoatId(String::from_utf8(value(leader)?)?.parse()?);
            if id == self.own && wants_lead {
                self.call("lease/keepalive", &json!({ "ID": leader["lease"] }))?;
            }
            return Ok(Some(id));
        }
        if !wants_lead {
            return Ok(None);
        }
        let lease = self.call("lease/grant", &json!({ "TTL": LEASE.as_secs() }))?;
        let lease = lease.get("ID").context("the lease has no ID")?;
        let put = json!({ "key": self.key("leader"), "value": BASE64.encode(self.own.to_string()), "lease": lease });
        let claim = json!({ "compare": [self.is_absent("leader")], "success": [{ "request_put": put }] });
        Ok((self.call("kv/txn", &claim)?["succeeded"] == true).then_some(self.own))
    }

    fn call(&self, method: &str, body: &Value) -> Result<Value> {
        // With this header, a member that has no majority says so at once.
        let request = self
            .agent
            .post(format!("https://{}/v3/{method}", self.members[0]))
            .header("Grpc-Metadata-Hasleader", "true");
        let timeout = if self.misses < self.members.len() { REQUEST_TIMEOUT } else { SLOW_REQUEST_TIMEOUT };
        let mut response = request.config().timeout_global(Some(timeout)).build().send(body.to_string())?;
        let answer = serde_json::from_slice::<Value>(&response.body_mut().with_config().read_to_vec()?);
        if !response.status().is_success() {
            match answer.unwrap_or_default()["message"].as_str() {
                Some(message) => bail!("{message}"),
                None => {
                    bail!("HTTP status {}; etcd must not have its gRPC gateway turned off", response.status())
                }
            }
        }
        Ok(answer?)
    }

    fn is_absent(&self, name: &str) -> Value {
        json!({ "key": self.key(name), "target": "VERSION", "result": "EQUAL", "version": 0 })
    }

    fn key(&self, name: &str) -> String {
        BASE64.encode(format!("{}{name}", self.prefix))
    }

    fn batch_key(&self, number: u64) -> String {
        self.key(&format!("log/{number:020}"))
    }
}

/// etcd leaves out a list that is empty.
fn list(field: &Value) -> &[Value] {
    field.as_array().map_or(&[], Vec::as_slice)
}

fn value(pair: &Value) -> Result<Vec<u8>> {
    Ok(BASE64.decode(pair["value"].as_str().context("a key has no value")?)?)
}
