//! The coordinator's certificate, for workers and for the API alike. It follows its files.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Result, ensure};
use rustls::client::{WebPkiServerVerifier, danger::ServerCertVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{RootCertStore, ServerConfig, SupportedProtocolVersion};
use tokio_rustls::TlsAcceptor;

use crate::reloading::Reloading;

/// New connections get the latest. Those that are open go on.
#[derive(Debug)]
pub struct Certificate(Reloading<Loaded>);

struct Loaded {
    key: Arc<CertifiedKey>,
    expiry: i64,
}

impl Certificate {
    /// Both files are PEM, and the key must be the certificate's. One that is not valid now
    /// replaces no other. The first is taken all the same, so that `doctor` can name its expiry.
    pub fn open(chain: &Path, key: &Path) -> Result<Self> {
        let first = OnceLock::new();
        let parse = move |[chain, key]: &[Vec<u8>; 2]| {
            let chain: Vec<_> = CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>()?;
            let key = PrivateKeyDer::from_pem_slice(key)?;
            let key = Arc::new(CertifiedKey::from_der(chain, key, &default_provider())?);
            let (_, parsed) = x509_parser::parse_x509_certificate(key.end_entity_cert()?)?;
            let life = parsed.validity();
            let is_first = first.set(()).is_ok();
            ensure!(
                is_first || life.is_valid(),
                "it is valid only from {} to {}",
                life.not_before,
                life.not_after
            );
            let expiry = life.not_after.timestamp();
            Ok(Loaded { key, expiry })
        };
        Reloading::start([chain, key], parse).map(Self)
    }

    /// When it ends, in seconds since 1970.
    pub fn expiry(&self) -> i64 {
        self.0.get().expiry
    }

    /// Fails unless a caller who trusts the PEM file `authority` would accept it for `host`.
    pub fn check_for(&self, host: &str, authority: &Path) -> Result<()> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_file_iter(authority)?.flatten());
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.into(), default_provider().into());
        let (key, name) = (self.0.get().key.clone(), host.trim_matches(['[', ']']).try_into()?);
        let (own, others) = (key.end_entity_cert()?, &key.cert[1..]);
        verifier.build()?.verify_server_cert(own, others, &name, &[], UnixTime::now())?;
        Ok(())
    }

    /// Accepts TLS with whichever certificate is current.
    pub fn acceptor(
        self: Arc<Self>,
        versions: &[&'static SupportedProtocolVersion],
        protocol: &[u8],
    ) -> Result<TlsAcceptor> {
        let mut tls = ServerConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(versions)?
            .with_no_client_auth()
            .with_cert_resolver(self);
        tls.alpn_protocols = vec![protocol.to_vec()];
        Ok(Arc::new(tls).into())
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.get().key.clone())
    }
}
