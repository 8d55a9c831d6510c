//! TLS and credentials, against servers that really check them.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use shardproof_lab::stores::{EtcdTls, Stores};
use shardproof_store::{Error, Secret, StoreConfig};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::{TlsAcceptor, rustls};

use crate::{cluster, contents, put, record, records};

#[tokio::test]
async fn etcd_and_its_clients_check_each_others_certificates() {
    let dir = shardproof_lab::scratch::Scratch::new();
    let (ours, stranger) = (certify(dir.path(), "ours"), certify(dir.path(), "stranger"));
    let stores = Stores::start_with(dir.path(), Some(ours)).await.unwrap();
    let good = || stores.config();
    let term = good().open().await.unwrap().0.lead("a").await.unwrap();
    term.commit(vec![put("k", "v")]).await.unwrap();

    let refused =
        async |config: StoreConfig| config.open().await.unwrap().0.leader().await.is_err();
    let (etcd_cert, etcd_key) = (Some(stranger.cert), Some(stranger.key));
    let plain = good().etcd.iter().map(|url| url.replace("https", "http")).collect();
    let plain = StoreConfig { etcd: plain, ..good() };
    assert!(matches!(plain.open().await, Err(Error::Invalid(_))));
    let refusals = tokio::join!(
        refused(StoreConfig { etcd_cert: None, etcd_key: None, ..good() }),
        refused(StoreConfig { etcd_cert, etcd_key, ..good() }),
        refused(StoreConfig { etcd_ca: Some(stranger.ca), ..good() }),
        refused(StoreConfig { etcd_ca: None, etcd_cert: None, etcd_key: None, ..plain }),
    );
    assert_eq!(refusals, (true, true, true, true));

    term.resign().await;
    stores.etcd[1].restart().unwrap();
    stores.ready().await.unwrap();
    stores.etcd[0].wipe().unwrap();
    stores.etcd[0].restart().unwrap();
    stores.ready().await.unwrap();
    assert_eq!(records(&stores.config_through(0)).await, [record("k", "v")]);
}

/// A stand-in for etcd prints the flags that it is given, so no port is opened.
#[test]
fn etcd_listens_only_where_it_is_told_and_beyond_loopback_only_with_tls() {
    let dir = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("/bin/echo", dir.path().join("etcd")).unwrap();
    let deploy = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../deploy");
    let found = |variables: &str| {
        let mut script = Command::new(deploy.join("etcd-member"));
        script.env("PATH", format!("{}:{}", dir.path().display(), std::env::var("PATH").unwrap()));
        let lines = variables.lines().filter(|line| !line.starts_with('#'));
        script.envs(lines.filter_map(|line| line.split_once('=')));
        let output = script.arg("found").arg(dir.path()).args(["0", "192.0.2.1:2379"]).output();
        let output = output.unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };
    assert_eq!(found(""), None);
    let plain = found("SHARDPROOF_ETCD_PLAIN=1").unwrap();
    assert!(
        plain.contains("--listen-client-urls http://192.0.2.1:2379") && !plain.contains("0.0.0.0")
    );
    let shipped = found(&fs::read_to_string(deploy.join("systemd/stores.env")).unwrap()).unwrap();
    assert!(shipped.contains("--client-cert-auth") && shipped.contains("--peer-client-cert-auth"));
}

#[tokio::test]
async fn s3_is_reached_over_tls_and_checks_the_key() {
    let (dir, stores) = cluster().await;
    let (ours, stranger) = (certify(dir.path(), "ours"), certify(dir.path(), "stranger"));
    let s3 = vec![tls_proxy(&ours, stores.garage[0].address()).await];
    let good = StoreConfig { s3, s3_ca: Some(ours.ca), ..stores.config() };
    let bytes = contents("blob", 100_000);
    let put =
        async |config: StoreConfig| config.open().await.unwrap().1.put("blob", bytes.clone()).await;

    let (untrusted, wrong_key, wrong_bucket) = tokio::join!(
        put(StoreConfig { s3_ca: Some(stranger.ca), ..good.clone() }),
        put(StoreConfig { s3_secret_key: Some(Secret("guess".into())), ..good.clone() }),
        put(StoreConfig { s3_bucket: "other".into(), ..good.clone() }),
    );
    assert!(untrusted.unwrap_err().to_string().contains("certificate"));
    for result in [wrong_key, wrong_bucket] {
        assert!(matches!(result, Err(Error::Invalid(_))), "{result:?}");
    }
    assert_eq!(put(good.clone()).await, Ok(()));
    let blobs = stores.config().open().await.unwrap().1;
    assert_eq!(blobs.get("blob", blake3::hash(&bytes)).await, Ok(bytes));
    assert!(!format!("{good:?}").contains(&good.s3_secret_key.as_ref().unwrap().0));
}

/// A new authority, and its certificate for this machine.
fn certify(dir: &Path, name: &str) -> EtcdTls {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let cert = CertificateParams::new(["127.0.0.1".into()]).unwrap().signed_by(&key, &issuer);
    let save = |kind, pem: String| {
        let file = dir.join(name).with_extension(kind);
        fs::write(&file, pem).unwrap();
        file
    };
    let (ca, cert) = (save("ca", issuer.pem()), save("cert", cert.unwrap().pem()));
    EtcdTls { ca, cert, key: save("key", key.serialize_pem()) }
}

/// Garage has no TLS of its own, and is deployed behind a proxy like this one.
async fn tls_proxy(tls: &EtcdTls, node: &str) -> String {
    let chain = vec![CertificateDer::from_pem_file(&tls.cert).unwrap()];
    let key = PrivateKeyDer::from_pem_file(&tls.key).unwrap();
    let config = rustls::ServerConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    );
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_no_client_auth().with_single_cert(chain, key);
    let (acceptor, node) = (TlsAcceptor::from(Arc::new(config.unwrap())), node.to_owned());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (near, far) = (acceptor.accept(near), TcpStream::connect(node.clone()));
            tokio::spawn(async {
                tokio::io::copy_bidirectional(&mut near.await?, &mut far.await?).await
            });
        }
    });
    url
}

#[tokio::test]
async fn a_damaged_authority_of_the_bucket_is_named() {
    let dir = tempfile::tempdir().unwrap();
    let (file, urls) = (dir.path().join("authority.pem"), vec!["https://127.0.0.1:1".to_string()]);
    let config = StoreConfig {
        etcd: urls.clone(),
        s3: urls,
        s3_ca: Some(file.clone()),
        s3_access_key: Some("name".into()),
        s3_secret_key: Some(Secret("secret".into())),
        ..StoreConfig::embedded(dir.path())
    };
    for rest in ["AAAA\n", "AAAA\n-----END CERTIFICATE-----\n"] {
        std::fs::write(&file, format!("-----BEGIN CERTIFICATE-----\n{rest}")).unwrap();
        let error = config.open().await.err().unwrap().to_string();
        assert!(error.contains("authority.pem") && !error.contains("builder error"), "{error}");
    }
}
