//! Posts a notification to a web address.

use std::{env, io::Read, sync::Arc, time::Duration};

use driftnet_host::config::Webhook;
use ureq::{
    Agent, Body, Error, Proxy,
    http::Response,
    tls::{RootCerts, TlsConfig},
};

/// How many bytes of a refusal's body are quoted.
const REASON_BYTES: u64 = 200;

/// Only a status of 2xx is a delivery. A redirect is not followed, since it usually leads to a login page.
pub fn post(Webhook(url): &Webhook, json: &str, limit: Duration) -> Result<(), String> {
    let tls = TlsConfig::builder()
        .root_certs(RootCerts::PlatformVerifier)
        .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let config = Agent::config_builder()
        .tls_config(tls.build())
        .proxy(proxy(url))
        .timeout_global(Some(limit))
        .max_redirects(0)
        .http_status_as_error(false)
        .user_agent(concat!("driftnet/", env!("CARGO_PKG_VERSION")));
    match config.build().new_agent().post(url).content_type("application/json").send(json) {
        Ok(response) if response.status().is_success() => Ok(()),
        Ok(response) => Err(refusal(response)),
        Err(Error::BadUri(_) | Error::Http(_)) => Err("its address is not a valid URL".into()),
        Err(error) => Err(error.to_string()),
    }
}

/// The library would take the first proxy that is set, whatever the address's scheme. Other tools do not.
fn proxy(url: &str) -> Option<Proxy> {
    let own = if url.starts_with("https") { "https_proxy" } else { "http_proxy" };
    let names = [own, "all_proxy"].into_iter().flat_map(|name| [name.to_owned(), name.to_uppercase()]);
    let address = names.filter_map(|name| env::var(name).ok()).find(|address| !address.is_empty())?;
    // Only a proxy that the library took from the environment knows `no_proxy`.
    let is_excepted = Proxy::try_from_env()?.is_no_proxy(&url.parse().ok()?);
    Proxy::new(&address).ok().filter(|_| !is_excepted)
}

/// The receiver's words are quoted and escaped, so that they cannot steer a terminal.
fn refusal(response: Response<Body>) -> String {
    let status = response.status();
    if status.is_redirection() {
        return format!("HTTP status {status}: a redirect is not followed, so set the final address");
    }
    let mut reason = Vec::new();
    // The status is still worth telling if the body breaks off.
    let _ = response.into_body().into_reader().take(REASON_BYTES).read_to_end(&mut reason);
    match String::from_utf8_lossy(&reason).trim() {
        "" => format!("HTTP status {status}"),
        reason => format!("HTTP status {status}: {reason:?}"),
    }
}
