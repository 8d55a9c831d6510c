//! A cluster's own certificate authority. Workers trust it, so hosts can change without them.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use time::{Duration, OffsetDateTime};

use super::credentials::{CA, CA_KEY, CERTIFICATE, CERTIFICATE_KEY, write_secret};

const AUTHORITY_LIFE: Duration = Duration::days(3653);
/// How long a coordinator's certificate lasts, unless the operator says otherwise.
pub const CERTIFICATE_DAYS: u16 = 397;
/// A machine whose clock is behind must accept a new certificate too.
const BACKDATING: Duration = Duration::days(1);

/// Writes a new authority into `dir`.
pub(super) fn found(dir: &Path) -> Result<()> {
    let key = KeyPair::generate()?;
    write_secret(&dir.join(CA_KEY), &key.serialize_pem())?;
    Ok(fs::write(dir.join(CA), authority().self_signed(&key)?.pem())?)
}

/// Writes the coordinators' certificate for `hosts`, which are names or IP addresses. Their key is
/// kept if there is one, so that only one file has to reach them.
pub fn certify(dir: &Path, hosts: &[String], days: u16) -> Result<()> {
    ensure!(days > 0, "a certificate must last a day at least");
    let read = |name| {
        let path = dir.join(name);
        let key = || anyhow::Ok(KeyPair::from_pem(&fs::read_to_string(&path)?)?);
        key().with_context(|| format!("cannot read {}", path.display()))
    };
    let issuer = Issuer::new(authority(), read(CA_KEY)?);
    if !dir.join(CERTIFICATE_KEY).exists() {
        write_secret(&dir.join(CERTIFICATE_KEY), &KeyPair::generate()?.serialize_pem())?;
    }
    let mut params = lasting(CertificateParams::new(hosts)?, Duration::days(days.into()));
    params.distinguished_name.push(DnType::CommonName, "Shardproof coordinator");
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    params.use_authority_key_identifier_extension = true;
    params.serial_number = Some((rand::random::<u64>() >> 1).into());
    let certificate = params.signed_by(&read(CERTIFICATE_KEY)?, &issuer)?;
    Ok(fs::write(dir.join(CERTIFICATE), certificate.pem())?)
}

fn authority() -> CertificateParams {
    let mut params = lasting(CertificateParams::default(), AUTHORITY_LIFE);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params.distinguished_name.push(DnType::CommonName, "Shardproof cluster authority");
    params
}

fn lasting(mut params: CertificateParams, life: Duration) -> CertificateParams {
    let now = OffsetDateTime::now_utc();
    (params.not_before, params.not_after) = (now - BACKDATING, now + life);
    params
}
