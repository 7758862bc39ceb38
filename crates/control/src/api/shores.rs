//! The client's end of the API. It finds a shore that answers, and carries one call to it.
//!
//! Every call begins with a harmless question, [`Request::About`], on the connection that the call will use. So an order is
//! never sent to a shore that was already down, and only a failure in that very moment leaves its outcome unknown.

use std::{
    fmt,
    io::{self, Read, Write},
    str::FromStr,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use axum::{
    body::{self, Body},
    http::{self, HeaderValue, Response, StatusCode, Uri, header, uri::Authority},
};
use driftnet_release::TrackName;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::TcpStream,
    runtime::{self, Handle},
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_rustls::TlsConnector;

use super::{
    CONTROL_PATH, Problem, TokenSecret,
    bodies::{BodyReader, BodyWriter, wait},
    timers,
};
use crate::{
    certificate::trust,
    requests::{
        Call, Denied, Reply, Request, Who,
        wire::{self, LARGEST_WRITE},
    },
};

/// The limit on a greeting, and on the text of an error.
const SMALL_BODY: usize = 64 << 10;
/// How often a shore that hangs up is greeted.
const GREETINGS: u32 = 20;

/// `https://HOST:PORT`.
#[derive(Clone, PartialEq)]
pub struct ShoreUrl(Authority);

pub struct Shores {
    urls: Vec<ShoreUrl>,
    token: TokenSecret,
    tls: TlsConnector,
    runtime: Handle,
    /// The connection of the last call that was answered. The next call tries its shore first.
    last: Mutex<Option<Link>>,
}

/// A connection to one shore.
pub struct Link {
    url: ShoreUrl,
    authorization: HeaderValue,
    sender: SendRequest<Body>,
}

impl Shores {
    pub fn new(urls: Vec<ShoreUrl>, token: TokenSecret) -> Result<Self> {
        let tls = Arc::new(trust::client_config(token.pin)?).into();
        let driver = runtime::Builder::new_current_thread().enable_all().build()?;
        let runtime = driver.handle().clone();
        thread::Builder::new().spawn(move || driver.block_on(std::future::pending::<()>()))?;
        Ok(Self { urls, token, tls, runtime, last: Mutex::default() })
    }

    pub fn are_several(&self) -> bool {
        self.urls.len() > 1
    }

    pub fn dashboard(&self, link: &Link) -> String {
        format!("{}/#{}", link.url, self.token)
    }

    /// Connects to the first shore that is fit for orders, or failing that to any that answers.
    pub fn connect(&self, time_limit: Duration) -> Result<Link> {
        self.connect_to_one_of(&mut self.urls.clone(), time_limit)
    }

    /// Asks one shore after another until one answers, and leaves each after `patience`. An order also goes on after a
    /// refusal, since the next shore may have the signer or the release that this one lacks. The outer error means that no
    /// shore was asked, and the inner one that an answer was lost.
    pub fn ask_in_turn(
        &self,
        call: &Call,
        upload: &[u8],
        patience: Duration,
        time_limit: Duration,
    ) -> Result<Result<Reply>> {
        let ask = |link, time_limit| self.exchange(link, call, &mut &*upload, &mut io::sink(), time_limit);
        let is_refusal = |reply: &Reply| matches!(reply, Reply::Refused(_) | Reply::Denied(_));
        let (mut untried, mut silent, mut refusal, mut loss) = (self.urls.clone(), Vec::new(), None, None);
        let mut next = Some(self.connect_to_one_of(&mut untried, time_limit)?);
        while let Some(link) = next {
            let url = link.url.clone();
            match ask(link, time_limit.min(patience)) {
                Ok(reply)
                    if is_refusal(&reply)
                        && (matches!(call.request, Request::Order(_) | Request::Submit)
                            || loss.is_some()) =>
                {
                    refusal.get_or_insert(reply);
                }
                Ok(reply) => return Ok(Ok(reply)),
                Err(error) => {
                    loss.get_or_insert(error);
                    silent.push(url);
                }
            }
            next = self.connect_to_one_of(&mut untried, time_limit).ok();
        }
        let Some(loss) = loss else { return Ok(Ok(refusal.expect("the first shore has refused"))) };
        // A silent shore may only be slow. A refusal says nothing of what it did with the first request.
        let again = self.connect_to_one_of(&mut silent, time_limit).and_then(|link| ask(link, time_limit));
        Ok(again.ok().filter(|reply| !is_refusal(reply)).ok_or(loss))
    }

    /// Connects in the same way to one of the `untried` shores, and takes it off that list.
    fn connect_to_one_of(&self, untried: &mut Vec<ShoreUrl>, time_limit: Duration) -> Result<Link> {
        let last = self.last.lock().expect("nothing panics with the lock").take();
        let last = last.filter(|last| untried.contains(&last.url));
        let time_limit = time_limit.min(timers::GREETING_TIMEOUT);
        let link = self.runtime.block_on(self.choose(untried.clone(), last, time_limit))?;
        untried.retain(|url| *url != link.url);
        Ok(link)
    }

    async fn choose(
        &self,
        mut urls: Vec<ShoreUrl>,
        mut last: Option<Link>,
        time_limit: Duration,
    ) -> Result<Link> {
        urls.sort_by_key(|url| last.as_ref().is_none_or(|last| last.url.0 != url.0));
        let (mut untried, mut greetings, mut failures) = (urls.into_iter(), JoinSet::new(), Vec::new());
        let (mut unfit, mut until) = (None, Instant::now() + time_limit);
        loop {
            if let Some(url) = untried.next() {
                greetings.spawn(self.greet(url, last.take(), time_limit));
            }
            let next_at = if untried.len() > 0 || unfit.is_none() {
                Instant::now() + timers::NEXT_SHORE_DELAY
            } else {
                until
            };
            match timeout_at(next_at, greetings.join_next()).await {
                Ok(Some(greeting)) => match greeting? {
                    Ok((link, true)) => return Ok(link),
                    Ok((link, false)) if unfit.is_none() => {
                        unfit = Some(link);
                        until = Instant::now() + timers::FIT_SHORE_TIMEOUT;
                    }
                    Ok(_) => {}
                    Err(error) => failures.push(error),
                },
                Ok(None) => break,
                Err(_) if next_at == until => break,
                Err(_) => {}
            }
        }
        unfit.ok_or_else(|| none_answers(failures))
    }

    /// Returns a connection to the shore, and whether the shore is fit for orders.
    fn greet(
        &self,
        url: ShoreUrl,
        open: Option<Link>,
        time_limit: Duration,
    ) -> impl Future<Output = Result<(Link, bool)>> + use<> {
        let (tls, bearer, advice) =
            (self.tls.clone(), format!("Bearer {}", self.token), format!("cannot use {url}"));
        let greeting = async move {
            // Shore closes a connection that has been idle, which is no reason to leave that shore.
            if let Some(link) = open
                && let Ok(greeted) = link.greet().await
            {
                return Ok(greeted);
            }
            let anew =
                || async { Link::open(url.clone(), tls.clone(), bearer.parse()?).await?.greet().await };
            // A shore that has no room closes some connections before they can show their tokens.
            for _ in 1..GREETINGS {
                match anew().await {
                    Err(error) if is_hang_up(&error) => sleep(timers::GREETING_RETRY_DELAY).await,
                    greeted => return greeted,
                }
            }
            anew().await
        };
        async move {
            timeout(time_limit, greeting)
                .await
                .unwrap_or_else(|_| bail!("it does not answer"))
                .context(advice)
        }
    }

    /// An error means that the answer was lost.
    pub fn exchange(
        &self,
        mut link: Link,
        call: &Call,
        upload: &mut dyn Read,
        download: &mut dyn Write,
        time_limit: Duration,
    ) -> Result<Reply> {
        let (mut writer, body) = BodyWriter::new(self.runtime.clone(), time_limit);
        let is_poll = matches!(call.request, Request::Status);
        let posting = self.runtime.spawn(async move { (link.post(body, is_poll).await, link) });
        // A shore that refuses a bundle stops reading it, and one that gets only a part says so. Its reply tells more than
        // an error here would.
        let _ = wire::send(&mut writer, call).and_then(|()| io::copy(upload, &mut writer));
        drop(writer);
        let (answer, link) = wait(&self.runtime, time_limit, posting)??;
        let mut replies = match answer.with_context(|| link.url.to_string())? {
            Ok(body) => BodyReader::new(self.runtime.clone(), body, time_limit),
            Err(refusal) => return Ok(refusal),
        };
        let reply = wire::receive_reply(&mut replies, download)?;
        // The connection can be used again only once the body has ended.
        if replies.read(&mut [0]).is_ok() {
            *self.last.lock().expect("nothing panics with the lock") = Some(link);
        }
        Ok(reply)
    }
}

fn is_hang_up(error: &Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    error.chain().any(|cause| {
        match (cause.downcast_ref::<io::Error>(), cause.downcast_ref::<hyper::Error>()) {
            (Some(io), _) => matches!(io.kind(), BrokenPipe | ConnectionReset | UnexpectedEof),
            (_, http) => {
                http.is_some_and(|it| it.is_incomplete_message() || it.is_canceled() || it.is_closed())
            }
        }
    })
}

/// A refused token says more than any number of shores that are down.
fn none_answers(mut failures: Vec<Error>) -> Error {
    match failures.iter().position(|error| error.is::<Denied>()) {
        Some(at) => failures.swap_remove(at),
        None => anyhow!(Vec::from_iter(failures.iter().map(|error| format!("{error:#}"))).join("; and ")),
    }
}

impl Link {
    async fn open(url: ShoreUrl, tls: TlsConnector, authorization: HeaderValue) -> Result<Self> {
        let host = url.0.host().trim_matches(['[', ']']).to_owned();
        let socket = TcpStream::connect((host.as_str(), url.0.port_u16().unwrap_or(443))).await?;
        socket.set_nodelay(true)?;
        let options = SockRef::from(&socket);
        options.set_tcp_keepalive(
            &TcpKeepalive::new()
                .with_time(timers::KEEPALIVE_INTERVAL)
                .with_interval(timers::KEEPALIVE_INTERVAL),
        )?;
        options.set_tcp_user_timeout(Some(timers::TCP_TIMEOUT))?;
        // The wait for a reply begins once an upload is written, so little of that may lie in buffers.
        options.set_tcp_notsent_lowat(LARGEST_WRITE as u32)?;
        let stream = tls.connect(ServerName::try_from(host)?, socket).await.map_err(explain_handshake)?;
        let (sender, connection) =
            http1::Builder::new().max_buf_size(LARGEST_WRITE).handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(Self { url, authorization, sender })
    }

    async fn greet(mut self) -> Result<(Self, bool)> {
        let call = Call {
            track: TrackName::DEFAULT,
            who: Who::User(String::new()),
            request: Request::About,
            patience: Default::default(),
        };
        let reply = match self.post(wire::encode(&call).into(), false).await? {
            Ok(replies) => wire::receive(&mut &body::to_bytes(replies, SMALL_BODY).await?[..], u32::MAX)?,
            Err(refusal) => refusal,
        };
        match reply {
            Reply::About(about) => Ok((self, about.is_fit_for_orders)),
            Reply::Denied(denied) => Err(denied.into()),
            Reply::Refused(why) => bail!(why),
            _ => bail!("it does not answer as shore does"),
        }
    }

    /// Returns the body that holds the station's replies, or else the web server's own refusal. A poll that found
    /// no room is only unanswered, and can be asked again.
    async fn post(&mut self, body: Body, is_poll: bool) -> Result<Result<Body, Reply>> {
        let request = http::Request::post(CONTROL_PATH)
            .header(header::HOST, self.url.0.as_str())
            .header(header::AUTHORIZATION, &self.authorization)
            .body(body)?;
        self.sender.ready().await?;
        let response = self.sender.send_request(request).await?.map(Body::new);
        match response.status() {
            status if status.is_success() => Ok(Ok(response.into_body())),
            StatusCode::TOO_MANY_REQUESTS if is_poll => bail!("this token has too many requests under way"),
            _ => refusal(response).await.map(Err),
        }
    }
}

/// Only shore's own word shows that a call had no effect. An error page from a proxy leaves that unknown.
async fn refusal(response: Response<Body>) -> Result<Reply> {
    let status = response.status();
    let problem = serde_json::from_slice(&body::to_bytes(response.into_body(), SMALL_BODY).await?);
    match (status, problem) {
        (StatusCode::UNAUTHORIZED, Ok(Problem { .. })) => Ok(Reply::Denied(Denied::UnknownToken)),
        (_, Ok(Problem { error })) if status.is_client_error() => Ok(Reply::Refused(error)),
        (_, Ok(Problem { error })) => bail!("the answer was HTTP status {status}: {error}"),
        _ => bail!("the answer was HTTP status {status}"),
    }
}

fn explain_handshake(error: io::Error) -> Error {
    let advice = match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_) | rustls::Error::General(_)) => {
            "its certificate is not from the shore that made this token, and this computer does not trust it either; check \
             the address and the token, or name your own certificate authority in SSL_CERT_FILE"
        }
        Some(rustls::Error::InvalidMessage(_)) => {
            "it does not speak HTTPS; use the port of `listen` under [api]"
        }
        _ => "the TLS handshake failed",
    };
    Error::from(error).context(advice)
}

impl FromStr for ShoreUrl {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        const FORM: &str = "write shore's address as https://HOST:PORT";
        let uri: Uri = text.trim().parse().ok().context(FORM)?;
        let is_bare = uri.path() == "/" && !text.contains(['?', '#', '@']);
        ensure!(uri.scheme_str() == Some("https") && is_bare, FORM);
        let authority = uri.authority().context(FORM)?;
        ensure!(authority.port().is_some() || authority.host() == authority.as_str(), FORM);
        Ok(Self(authority.clone()))
    }
}

impl fmt::Display for ShoreUrl {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "https://{}", self.0)
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;
    use tokio_rustls::TlsAcceptor;

    use super::*;
    use crate::certificate;

    /// The 300 s for a reply begin when the last byte is written. At 2 kB/s, 400 kB take 200 s more to arrive.
    #[test]
    fn little_of_an_upload_is_still_unsent_when_the_wait_for_its_reply_begins() {
        let authority = certificate::Authority::from_seed(b"shore").unwrap();
        let shores = Shores::new(Vec::new(), TokenSecret::random(authority.pin())).unwrap();
        let tls = authority.issue(vec!["127.0.0.1".into()]).unwrap().server_config().unwrap();
        let (link, _deaf_shore) = shores.runtime.block_on(async {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_recv_buffer_size(4096).unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            let listener = socket.listen(1).unwrap();
            let url = format!("https://{}", listener.local_addr().unwrap()).parse().unwrap();
            let link = tokio::spawn(Link::open(url, shores.tls.clone(), HeaderValue::from_static("")));
            let shore = TlsAcceptor::from(Arc::new(tls)).accept(listener.accept().await.unwrap().0).await;
            (link.await.unwrap().unwrap(), shore.unwrap())
        });
        let (who, patience) = (Who::User(String::new()), Default::default());
        let call = Call { track: TrackName::DEFAULT, who, request: Request::Submit, patience };
        let mut bundle = io::BufReader::with_capacity(LARGEST_WRITE, io::repeat(0).take(50_000_000));
        assert!(shores.exchange(link, &call, &mut bundle, &mut io::sink(), Duration::from_secs(2)).is_err());
        let unsent = 50_000_000 - bundle.get_ref().limit();
        assert!(unsent < 400_000, "{unsent}");
    }
}
