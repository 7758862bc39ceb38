//! Mutual TLS between stations. After the handshake each end says its number, which its certificate must bear out.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use driftnet_release::BoatId;
use socket2::SockRef;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{
    TlsAcceptor, TlsConnector, TlsStream,
    rustls::{
        ClientConfig, RootCertStore, ServerConfig,
        client::verify_server_name,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
        server::{ParsedCertificate, WebPkiClientVerifier},
        time_provider::TimeProvider,
        version::TLS13,
    },
};

use crate::certificates::{ANY_SHORE, Service, read, station_name};

/// The kernel takes no more than this ahead of the network, so that an urgent message can overtake a release.
const UNSENT: u32 = 32 << 10;

/// Nothing of a TLS record can be read until all of it has come, so a long one would pass for silence on a slow link.
const LONGEST_RECORD: usize = 4200;

/// The date on which every certificate is checked, which is in the year 2001. They never expire, and a station's wall clock
/// may read anything.
#[derive(Debug)]
struct FixedDate;

impl TimeProvider for FixedDate {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000)))
    }
}

pub(crate) type Stream = TlsStream<TcpStream>;

pub(crate) struct Tls {
    pub own: BoatId,
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl Tls {
    pub fn load(folder: &Path, own: BoatId) -> Result<Self> {
        let (names, mut authority) = (Service::Backhaul.file_names(), RootCertStore::empty());
        authority.add(read(folder, &names.authority, CertificateDer::from_pem_slice)?)?;
        let authority = Arc::new(authority);
        let certificate = read(folder, &names.certificate, CertificateDer::from_pem_slice)?;
        let key = read(folder, &names.key, PrivateKeyDer::from_pem_slice)?;
        ensure!(
            is_of(&certificate, own)?,
            "the backhaul's certificate in {} is another station's",
            folder.display()
        );
        let crypto = Arc::new(aws_lc_rs::default_provider());
        let mut server = ServerConfig::builder_with_details(crypto.clone(), Arc::new(FixedDate))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(
                WebPkiClientVerifier::builder_with_provider(authority.clone(), crypto.clone()).build()?,
            )
            .with_single_cert(vec![certificate.clone()], key.clone_key())
            .context("backhaul.key is not the key of backhaul.pem; copy both again")?;
        server.max_fragment_size = Some(LONGEST_RECORD);
        let client = ClientConfig::builder_with_details(crypto, Arc::new(FixedDate))
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(authority)
            .with_client_auth_cert(vec![certificate], key)?;
        Ok(Self { own, acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }

    pub async fn accept(&self, socket: TcpStream) -> Result<(BoatId, Stream)> {
        self.introduce(self.acceptor.accept(socket).await?.into()).await
    }

    pub async fn connect(&self, address: &str) -> Result<(BoatId, Stream)> {
        let socket = TcpStream::connect(address).await?;
        self.introduce(self.connector.connect(ANY_SHORE.try_into()?, socket).await?.into()).await
    }

    async fn introduce(&self, mut stream: Stream) -> Result<(BoatId, Stream)> {
        stream.write_u16(self.own.0).await?;
        stream.flush().await?;
        let peer = BoatId(stream.read_u16().await?);
        let (socket, session) = stream.get_ref();
        let certificate =
            session.peer_certificates().and_then(<[_]>::first).context("the peer has no certificate")?;
        ensure!(is_of(certificate, peer)?, "the peer's certificate is not that of station {peer}");
        socket.set_nodelay(true)?;
        SockRef::from(socket).set_tcp_notsent_lowat(UNSENT)?;
        Ok((peer, stream))
    }
}

fn is_of(certificate: &CertificateDer, station: BoatId) -> Result<bool> {
    Ok(verify_server_name(&ParsedCertificate::try_from(certificate)?, &station_name(station).try_into()?)
        .is_ok())
}
