//! The shared log in etcd, by the JSON form of etcd's v3 API. These keys lie under `driftnet/FLEET/`:
//!
//! | Key | Value |
//! |---|---|
//! | `log/NUMBER` | One batch, counted from 0. |
//! | `head` | The log's [`Head`]. Each append compares and replaces it in one transaction. |
//! | `leader` | The number of the shore that leads, on a lease. |

mod levelling;
mod probes;
mod replies;

use std::{
    collections::{BTreeSet, VecDeque},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use driftnet_release::{BoatId, Hash};
use driftnet_shore::backhaul::{Head, LEASE, LogReply, LogRequest, Members};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio_rustls::rustls::crypto::aws_lc_rs;
use ureq::{
    Agent,
    tls::{Certificate, ClientCert, PrivateKey, RootCerts, TlsConfig},
};

use self::probes::Probes;
use self::replies::{Failure, Header, Lease, MemberList, Pair, Renewed, Transacted};
use crate::{
    Address,
    certificates::{self, Service},
};

/// A member that has not answered by then is left for the next.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Once every member has failed, etcd may only be slow, so each gets this long.
const SLOW_REQUEST_TIMEOUT: Duration = Duration::from_secs(7);
/// The members are listed after each election, and otherwise this often.
const MEMBER_LIST_INTERVAL: Duration = Duration::from_secs(5);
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
    listed: Option<Listed>,
    probes: Probes,
    /// The last head that this shore has written again, since the log was rebuilt.
    levelled: Option<Head>,
}

/// The IDs of etcd's members, as they were after the answer with this header.
struct Listed {
    ids: BTreeSet<u64>,
    header: Header,
    at: Instant,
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
        let addresses = members.iter().map(|Address(address)| address.clone());
        let prefix = format!("driftnet/{:016x}/", fleet.short());
        Ok(Self {
            probes: Probes::start(agent(identity)?, addresses.clone(), BASE64.encode(&prefix))?,
            members: addresses.collect(),
            agent: agent(identity)?,
            prefix,
            own,
            page: 1,
            misses: 0,
            listed: None,
            levelled: None,
        })
    }

    pub fn serve(&mut self, request: &LogRequest) -> Result<LogReply, String> {
        let start = Instant::now();
        let reply = self.ask(request).map_err(|error| format!("etcd at {}: {error:#}", self.members[0]));
        self.misses = if reply.is_ok() && start.elapsed() < REQUEST_TIMEOUT { 0 } else { self.misses + 1 };
        if reply.is_ok() {
            self.page = LARGEST_PAGE.min(self.page * 2);
        } else {
            (self.page, self.listed) = (1, None);
            self.members.rotate_left(1);
        }
        reply
    }

    fn ask(&mut self, request: &LogRequest) -> Result<LogReply> {
        let answer: Transacted = self.call("kv/txn", &self.transaction(request)?)?;
        let members = Members { ids: self.member_ids(answer.header.clone())?, silent: self.probes.silent() };
        let [head, batches, leader] = answer.reads()?;
        let head = head.first().map_or(Ok(Head::default()), |head| postcard::from_bytes(&head.value))?;
        if request.is_rebuilt && self.levelled != Some(head) {
            self.level_members(head)?;
        }
        self.levelled = request.is_rebuilt.then_some(head);
        let in_order =
            (request.head.length..).zip(batches).take_while(|(at, it)| it.key == self.batch_key(*at));
        Ok(LogReply {
            batches: in_order.map(|(_, batch)| batch.value.into()).collect(),
            head,
            leader: self.elect(leader.first(), request.wants_lead)?,
            members,
        })
    }

    fn member_ids(&mut self, header: Header) -> Result<BTreeSet<u64>> {
        if let Some(listed) =
            self.listed.as_ref().filter(|it| it.header == header && it.at.elapsed() < MEMBER_LIST_INTERVAL)
        {
            return Ok(listed.ids.clone());
        }
        let list: MemberList = self.call("cluster/member/list", &json!({}))?;
        let ids = list.members.iter().map(|member| member.id.parse()).collect::<Result<_, _>>()?;
        Ok(self.listed.insert(Listed { ids, header, at: Instant::now() }).ids.clone())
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
    fn elect(&self, leader: Option<&Pair>, wants_lead: bool) -> Result<Option<BoatId>> {
        if let Some(leader) = leader {
            let id = BoatId(str::from_utf8(&leader.value)?.parse()?);
            if id == self.own && wants_lead {
                let lease = leader.lease.as_ref().context("the key `leader` has no lease")?;
                let renewed: Renewed = self.call("lease/keepalive", &json!({ "ID": lease }))?;
                return Ok(renewed.result.is_alive().then_some(id));
            }
            return Ok(Some(id));
        }
        if !wants_lead {
            return Ok(None);
        }
        let lease: Lease = self.call("lease/grant", &json!({ "TTL": LEASE.as_secs() }))?;
        let put = json!({ "key": self.key("leader"), "value": BASE64.encode(self.own.to_string()), "lease": lease.id });
        let claim = json!({ "compare": [self.is_absent("leader")], "success": [{ "request_put": put }] });
        Ok(self.call::<Transacted>("kv/txn", &claim)?.succeeded.then_some(self.own))
    }

    fn call<T: DeserializeOwned>(&self, method: &str, body: &Value) -> Result<T> {
        let timeout = if self.misses < self.members.len() { REQUEST_TIMEOUT } else { SLOW_REQUEST_TIMEOUT };
        post(&self.agent, &self.members[0], method, body, timeout)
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

fn post<T: DeserializeOwned>(
    agent: &Agent,
    member: &str,
    method: &str,
    body: &Value,
    timeout: Duration,
) -> Result<T> {
    // With this header, a member that has no majority says so at once.
    let request =
        agent.post(format!("https://{member}/v3/{method}")).header("Grpc-Metadata-Hasleader", "true");
    let mut response = request.config().timeout_global(Some(timeout)).build().send(body.to_string())?;
    let answer = response.body_mut().with_config().read_to_vec()?;
    if !response.status().is_success() {
        match serde_json::from_slice(&answer) {
            Ok(Failure { message }) => bail!("{message}"),
            Err(_) => {
                bail!("HTTP status {}; etcd must not have its gRPC gateway turned off", response.status())
            }
        }
    }
    serde_json::from_slice(&answer).with_context(|| format!("the answer to {method} is not etcd's"))
}
