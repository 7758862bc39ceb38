//! Anyone may connect, and each connection takes a descriptor that a revert may need. So there are only so many.
//!
//! A connection belongs to the token that it has shown, and until then to its address. When all are taken, a new one closes
//! the oldest of whoever has most. So neither a stranger nor one token's holder can shut another out, or break their upload.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{Arc, OnceLock},
};

use axum::Router;
use driftnet_shore::TokenHash;
use hyper::{
    Request,
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    io::{self, AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    task::JoinHandle,
    time::{self, timeout},
};
use tokio_rustls::TlsAcceptor;

use super::{local_user::Ends, timers};

/// The most connections to each port. A browser opens six. A daemon usually has 1,024 descriptors.
const MOST: usize = 64;
/// The most that a connection reads ahead, and so the limit on a request's head.
const BUFFER_SIZE: usize = 32 << 10;

#[derive(Clone)]
pub enum Port {
    /// Plain HTTP, with the routes for loopback and those for any other address.
    Plain {
        on_loopback: Router,
        elsewhere: Router,
    },
    Tls(TlsAcceptor, Router),
}

/// The first valid token that a connection has shown. Each request carries this as an extension.
#[derive(Clone, Default)]
pub struct ShownToken(pub Arc<OnceLock<TokenHash>>);

struct Connection {
    peer: IpAddr,
    token: ShownToken,
    task: JoinHandle<()>,
}

impl Connection {
    fn owner(&self) -> Result<&TokenHash, IpAddr> {
        self.token.0.get().ok_or(self.peer)
    }
}

pub async fn serve(listener: TcpListener, port: Port) {
    let mut open = Vec::<Connection>::new();
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            time::sleep(timers::ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        open.retain(|connection| !connection.task.is_finished());
        if open.len() == MOST {
            let closed = open.remove(to_close(&open)).task;
            closed.abort();
            // Only now is its descriptor closed.
            let _ = closed.await;
        }
        let token = ShownToken::default();
        let task = tokio::spawn(port.clone().admit(stream, token.clone()));
        open.push(Connection { peer: peer.ip(), token, task });
    }
}

/// The place of the oldest connection of the owner that has most. On a tie, a stranger's goes first.
fn to_close(open: &[Connection]) -> usize {
    let mut counts = BTreeMap::<_, usize>::new();
    open.iter().for_each(|connection| *counts.entry(connection.owner()).or_default() += 1);
    let claim = |&at: &usize| (counts[&open[at].owner()], open[at].owner().is_err());
    (0..open.len()).rev().max_by_key(claim).expect("some are open")
}

impl Port {
    async fn admit(self, stream: TcpStream, token: ShownToken) {
        // Without this option a reply is only slower.
        let _ = stream.set_nodelay(true);
        let (Ok(own), Ok(peer)) = (stream.local_addr(), stream.peer_addr()) else { return };
        let ends = Ends { own, peer };
        match self {
            Self::Plain { on_loopback, elsewhere } => {
                let is_loopback = own.ip().to_canonical().is_loopback();
                converse(stream, if is_loopback { on_loopback } else { elsewhere }, token, ends).await;
            }
            Self::Tls(tls, routes) => {
                if let Ok(Ok(stream)) = timeout(timers::HEADER_TIMEOUT, tls.accept(stream)).await {
                    converse(stream, routes, token, ends).await;
                }
            }
        }
    }
}

async fn converse(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
    token: ShownToken,
    ends: Ends,
) {
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(token.clone());
        request.extensions_mut().insert(ends);
        routes.call(request)
    });
    let mut http = http1::Builder::new();
    http.max_buf_size(BUFFER_SIZE).timer(TokioTimer::new()).header_read_timeout(timers::HEADER_TIMEOUT);
    if http.serve_connection(TokioIo::new(&mut stream), service).await.is_ok() {
        let _ = timeout(timers::LINGER, io::copy(&mut stream, &mut io::sink())).await;
    }
}
