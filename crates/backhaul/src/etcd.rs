//! The shared log in etcd. These keys lie under `driftnet/FLEET/`:
//!
//! | Key | Value |
//! |---|---|
//! | `log/NUMBER` | One batch, counted from 0. |
//! | `head` | The log's [`Head`]. Each append compares and replaces it in one transaction. |
//! | `leader` | The number of the shore that leads, on a lease. |

use std::{collections::VecDeque, fs, path::Path, time::Duration};

use anyhow::{Context, Result, anyhow};
use driftnet_release::{BoatId, Hash};
use driftnet_shore::backhaul::{Head, Input, LEASE, LogReply, LogRequest};
use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, GetOptions, Identity, KeyValue, PutOptions,
    TlsOptions, Txn, TxnOp, TxnOpResponse,
};
use tokio::{sync::mpsc::UnboundedReceiver, time::timeout};

use crate::{Address, Deliver, certificates::Service};

/// A member that has not answered by then is left for the next.
const PATIENCE: Duration = Duration::from_secs(3);
const LARGEST_PAGE: u64 = 64;

pub(crate) struct Etcd {
    /// The first is in use.
    members: VecDeque<String>,
    options: ConnectOptions,
    client: Option<Client>,
    prefix: String,
    own: BoatId,
    /// How many batches to read at once. It begins again at one after a failure, so that a slow link still gets on.
    page: u64,
}

impl Etcd {
    pub fn new(members: &[Address], identity: &Path, fleet: Hash, own: BoatId) -> Result<Self> {
        let (names, read) = (Service::Etcd.file_names(), |name| fs::read(identity.join(name)));
        let tls = TlsOptions::new()
            .ca_certificate(Certificate::from_pem(read(names.authority)?))
            .identity(Identity::from_pem(read(names.certificate)?, read(names.key)?));
        Ok(Self {
            members: members.iter().map(|Address(address)| address.clone()).collect(),
            options: ConnectOptions::new().with_tls(tls).with_require_leader(true),
            client: None,
            prefix: format!("driftnet/{:016x}/", fleet.short()),
            own,
            page: 1,
        })
    }

    pub async fn serve(mut self, mut requests: UnboundedReceiver<LogRequest>, deliver: Deliver) {
        while let Some(request) = requests.recv().await {
            let reply =
                timeout(PATIENCE, self.ask(request)).await.unwrap_or_else(|_| Err(anyhow!("no answer came")));
            let reply = reply.map_err(|error| format!("etcd at {}: {}", self.members[0], reason(&error)));
            if reply.is_ok() {
                self.page = LARGEST_PAGE.min(self.page * 2);
            } else {
                self.page = 1;
                self.members.rotate_left(1);
            }
            deliver(Input::Log(reply));
        }
    }

    async fn ask(&mut self, request: LogRequest) -> Result<LogReply> {
        // The connection is kept only if the request succeeds.
        let mut client = match self.client.take() {
            Some(client) => client,
            None => Client::connect([&self.members[0]], Some(self.options.clone())).await?,
        };
        let answer =
            client.kv_client().max_decoding_message_size(usize::MAX).txn(self.transaction(&request)?).await?;
        let reads = answer.op_responses().into_iter().filter_map(|response| match response {
            TxnOpResponse::Get(mut read) => Some(read.take_kvs()),
            _ => None,
        });
        let [head, batches, leader] = Vec::from_iter(reads).try_into().ok().context("a read is missing")?;
        let in_order = (request.head.length..)
            .zip(batches)
            .take_while(|(at, it)| it.key() == self.batch_key(*at).as_bytes());
        let reply = LogReply {
            batches: in_order.map(|(_, batch)| batch.into_key_value().1.into()).collect(),
            head: head.first().map_or(Ok(Head::default()), |head| postcard::from_bytes(head.value()))?,
            leader: self.elect(&mut client, leader.first(), request.wants_lead).await?,
        };
        self.client = Some(client);
        Ok(reply)
    }

    fn transaction(&self, LogRequest { head, append, .. }: &LogRequest) -> Result<Txn> {
        let page = GetOptions::new().with_range(self.batch_key(head.length + self.page));
        let reads = [
            TxnOp::get(self.key("head"), None),
            TxnOp::get(self.batch_key(head.length), Some(page)),
            TxnOp::get(self.key("leader"), None),
        ];
        let Some(batch) = append else { return Ok(Txn::new().and_then(reads)) };
        let is_unchanged = match head.length {
            0 => self.is_absent("head"),
            _ => Compare::value(self.key("head"), CompareOp::Equal, postcard::to_stdvec(head)?),
        };
        let writes = [
            TxnOp::put(self.batch_key(head.length), batch.to_vec(), None),
            TxnOp::put(self.key("head"), postcard::to_stdvec(&head.after(batch))?, None),
        ];
        Ok(Txn::new().when([is_unchanged]).and_then([&writes[..], &reads].concat()).or_else(reads))
    }

    /// Takes or renews the lead if that is wanted, and returns who has it.
    async fn elect(
        &self,
        client: &mut Client,
        leader: Option<&KeyValue>,
        wants_lead: bool,
    ) -> Result<Option<BoatId>> {
        if let Some(leader) = leader {
            let id = BoatId(leader.value_str()?.parse()?);
            if id == self.own && wants_lead {
                client.lease_keep_alive(leader.lease()).await?;
            }
            return Ok(Some(id));
        }
        if !wants_lead {
            return Ok(None);
        }
        let lease = client.lease_grant(LEASE.as_secs().try_into()?, None).await?.id();
        let claim =
            TxnOp::put(self.key("leader"), self.own.to_string(), Some(PutOptions::new().with_lease(lease)));
        let answer = client.txn(Txn::new().when([self.is_absent("leader")]).and_then([claim])).await?;
        Ok(answer.succeeded().then_some(self.own))
    }

    fn is_absent(&self, name: &str) -> Compare {
        Compare::version(self.key(name), CompareOp::Equal, 0)
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    fn batch_key(&self, number: u64) -> String {
        self.key(&format!("log/{number:020}"))
    }
}

/// The cause alone. A gRPC status prints its metadata too.
fn reason(error: &anyhow::Error) -> String {
    match error.downcast_ref() {
        Some(etcd_client::Error::GRpcStatus(status)) => anyhow::Chain::new(status)
            .skip(1)
            .last()
            .map_or_else(|| status.message().into(), ToString::to_string),
        _ => format!("{error:#}"),
    }
}
