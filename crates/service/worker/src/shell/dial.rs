//! Opens a connection to a coordinator, and signs a login for it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hyper_util::rt::TokioIo;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use shardproof_protocol::wire::pb::gateway_client::GatewayClient;
use shardproof_protocol::wire::{ALPN, MAX_MESSAGE_BYTES};
use shardproof_protocol::{Binding, Identity, Login, Ticket};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tonic::transport::{Channel, Endpoint, Uri};

use super::reach::Reach;

/// Short, so that a lost packet is sent again soon, whatever the system's own back-off.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Failover does not wait for these: another coordinator's welcome ends a silent session.
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// Flow control must not slow a gigabit link with a round trip of 80 ms, which holds 10 MB.
const WINDOW_BYTES: u32 = 16 << 20;

/// How to reach one coordinator.
pub struct Dialer {
    /// That of its gateway.
    pub url: Uri,
    tls: TlsConnector,
    identity: Identity,
    ticket: Option<PathBuf>,
    stream_window: u32,
    /// Of the address at which the coordinator last showed its certificate.
    pub(super) reach: Mutex<Reach>,
}

/// One TLS connection. It never reconnects, since its login is good for no other.
#[derive(Clone)]
pub struct Line {
    /// Makes calls on this connection.
    pub client: GatewayClient<Channel>,
    /// Proves the worker's identity on it.
    pub login: Login,
}

/// The certificates of a PEM file, which must have at least one.
pub fn read_authorities(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates = CertificateDer::pem_file_iter(path)?.collect::<Result<Vec<_>, _>>()?;
    ensure!(!certificates.is_empty(), "it holds no PEM certificate");
    Ok(certificates)
}

/// A failed handshake, with its usual cause.
fn advise(error: std::io::Error) -> anyhow::Error {
    let advice = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => {
            "check that --ca is this service's, and that the host is one that its certificate names"
        }
        Some(rustls::Error::InvalidMessage(_)) => "give the gateway's port, and not the API's",
        _ => return error.into(),
    };
    anyhow::Error::new(error).context(advice)
}

impl Dialer {
    /// It connects to nothing yet.
    pub fn new(
        url: &str,
        authorities: &[CertificateDer<'static>],
        identity: Identity,
        ticket: Option<PathBuf>,
    ) -> Result<Self> {
        let url =
            url.parse::<Uri>().ok().filter(|url| url.scheme_str() == Some("https")).with_context(
                || format!("{url:?} is not a coordinator's address; write it as https://HOST:PORT"),
            )?;
        let mut roots = RootCertStore::empty();
        authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let mut tls = ClientConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        )
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
        tls.alpn_protocols = vec![ALPN.to_vec()];
        let dialer = Self {
            url,
            tls: Arc::new(tls).into(),
            identity,
            ticket,
            stream_window: WINDOW_BYTES,
            reach: Mutex::default(),
        };
        dialer.read_ticket()?;
        Ok(dialer)
    }

    /// Lets each call have only so many bytes under way, as a slow reader would.
    #[cfg(feature = "fixture")]
    pub fn with_stream_window(self, stream_window: u32) -> Self {
        Self { stream_window, ..self }
    }

    /// Connects, and signs a login for that connection.
    pub async fn dial(&self) -> Result<Line> {
        let host = self.url.host().unwrap_or_default().trim_matches(['[', ']']);
        let connect = TcpStream::connect((host, self.url.port_u16().unwrap_or(443)));
        let socket = tokio::time::timeout(CONNECT_TIMEOUT, connect).await??;
        socket.set_nodelay(true)?;
        let handshake = self.tls.connect(ServerName::try_from(host.to_owned())?, socket);
        let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?.map_err(advise)?;
        let reach = Reach::of(stream.get_ref().0.peer_addr()?.ip()).unwrap_or_default();
        *self.reach.lock().expect("no holder panics") = reach;
        let binding = Binding::of(stream.get_ref().1)?;
        let login = Login::sign(&self.identity, binding, self.read_ticket()?);

        let mut stream = Some(TokioIo::new(stream));
        let once = tower::service_fn(move |_| {
            std::future::ready(stream.take().ok_or("the connection was lost"))
        });
        // The scheme only tells tonic that the stream needs no TLS from it.
        let channel = Endpoint::from_static("http://coordinator")
            .origin(self.url.clone())
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .initial_stream_window_size(self.stream_window)
            .initial_connection_window_size(WINDOW_BYTES)
            .connect_with_connector(once)
            .await?;
        Ok(Line {
            client: GatewayClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES),
            login,
        })
    }

    /// Read for each connection, so that a ticket can be renewed without a restart.
    fn read_ticket(&self) -> Result<Option<Ticket>> {
        let Some(path) = &self.ticket else { return Ok(None) };
        let read = || {
            anyhow::Ok(serde_json::from_str(&encoding_rs::UTF_8.decode(&std::fs::read(path)?).0)?)
        };
        read().map(Some).with_context(|| format!("cannot read the ticket {}", path.display()))
    }
}
