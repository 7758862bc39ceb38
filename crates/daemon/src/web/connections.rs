//! Anyone may connect, and each connection takes a descriptor that a revert may need. So there are only so many.
//!
//! When all are taken, a new one closes the one that has been idle longest. If none is idle, it closes the oldest of whoever
//! has most. A connection belongs to the token that it has shown, and until then to its address. So neither a stranger nor
//! the holders of tokens can shut another out, or break their upload.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{Arc, OnceLock},
    time::Instant,
};

use axum::Router;
use driftnet_shore::TokenHash;
use futures_util::TryFutureExt;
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

use super::{activity::Activity, local_user::Ends, timers};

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
    activity: Activity,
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
        let (token, activity) = (ShownToken::default(), Activity::default());
        let task = tokio::spawn(port.clone().admit(stream, token.clone(), activity.clone()));
        open.push(Connection { peer: peer.ip(), token, activity, task });
    }
}

/// Of owners that have equally many, one that only polls goes first, and then a stranger.
fn to_close(open: &[Connection]) -> usize {
    let now = Instant::now();
    if let Some((_, at)) =
        (0..open.len()).filter_map(|at| Some((open[at].activity.idle_since(now)?, at))).min()
    {
        return at;
    }
    let mut counts = BTreeMap::<_, usize>::new();
    open.iter().for_each(|connection| *counts.entry(connection.owner()).or_default() += 1);
    let claim =
        |&at: &usize| (counts[&open[at].owner()], open[at].activity.is_polling(), open[at].owner().is_err());
    (0..open.len()).rev().max_by_key(claim).expect("some are open")
}

impl Port {
    async fn admit(self, stream: TcpStream, token: ShownToken, activity: Activity) {
        // Without this option a reply is only slower.
        let _ = stream.set_nodelay(true);
        let (Ok(own), Ok(peer)) = (stream.local_addr(), stream.peer_addr()) else { return };
        let ends = Ends { own, peer };
        match self {
            Self::Plain { on_loopback, elsewhere } => {
                let is_loopback = own.ip().to_canonical().is_loopback();
                converse(stream, if is_loopback { on_loopback } else { elsewhere }, token, activity, ends)
                    .await;
            }
            Self::Tls(tls, routes) => {
                if let Ok(Ok(stream)) = timeout(timers::HEADER_TIMEOUT, tls.accept(stream)).await {
                    converse(stream, routes, token, activity, ends).await;
                }
            }
        }
    }
}

async fn converse(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
    token: ShownToken,
    activity: Activity,
    ends: Ends,
) {
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(token.clone());
        request.extensions_mut().insert(ends);
        request.extensions_mut().insert(activity.clone());
        activity.begin_request();
        let activity = activity.clone();
        routes.call(request).map_ok(move |response| response.map(|body| activity.answer(body)))
    });
    let mut http = http1::Builder::new();
    http.max_buf_size(BUFFER_SIZE).timer(TokioTimer::new()).header_read_timeout(timers::HEADER_TIMEOUT);
    if http.serve_connection(TokioIo::new(&mut stream), service).await.is_ok() {
        let _ = timeout(timers::LINGER, io::copy(&mut stream, &mut io::sink())).await;
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;

    use super::*;
    use crate::web::activity::Purpose;

    fn in_its_handshake(host: u8) -> Connection {
        let (token, activity) = Default::default();
        Connection { peer: [10, 0, 0, host].into(), token, activity, task: tokio::spawn(async {}) }
    }

    fn in_a_request(host: u8, purpose: Purpose) -> Connection {
        let connection = in_its_handshake(host);
        connection.token.0.get_or_init(|| TokenHash(host.to_string()));
        connection.activity.note(purpose);
        connection
    }

    fn answered(host: u8, purpose: Purpose) -> Connection {
        let connection = in_a_request(host, purpose);
        drop(connection.activity.answer(Body::empty()));
        connection
    }

    #[test]
    fn an_idle_connection_goes_first_and_then_a_poll_but_no_handshake_and_no_step_of_a_command() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let _context = runtime.enter();
        let mut open = vec![
            in_a_request(1, Purpose::Other),
            answered(2, Purpose::Other),
            in_its_handshake(3),
            in_a_request(4, Purpose::Poll),
            answered(5, Purpose::Poll),
        ];
        for expected in [4, 3, 2] {
            assert_eq!(to_close(&open), expected);
            open.pop();
        }
    }
}
