//! What we need of etcd and S3, tried against the real endpoints. `docs/operations.md` lists it.
//!
//! It is safe beside a running service: it takes no term, and writes only under `_doctor/`.

use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use tokio::time::{sleep, timeout};

use crate::metadata::{Etcd, Metadata};
use crate::sealed::describe_owner;
use crate::{Blobs, Error, StoreConfig, config};

pub(crate) const SCRATCH: &str = "_doctor";
const BLOB_BYTES: usize = 64 << 10;
/// A leader makes way if its bucket takes longer, so there is no point in waiting.
const TOO_SLOW: Duration = Duration::from_secs(8);
/// A URL for a worker is good for five minutes at least, by the store's clock.
const MOST_SKEW: Duration = Duration::from_secs(60);
const URL_LIFE: Duration = Duration::from_secs(300);
/// With Garage's own `degraded` reads, one node may hear of a write a moment after the others.
const SETTLING: Duration = Duration::from_millis(500);

/// What was checked, and what was seen or what is wrong.
pub type Finding = (String, Result<String, Error>);

/// Checks each endpoint by itself, and then the bucket as a coordinator uses it.
#[crate::boxed]
pub async fn check_up(config: &StoreConfig) -> Result<Vec<Finding>, Error> {
    let (blobs, mut findings) = (config.open().await?.1, Vec::new());
    for url in &config.etcd {
        let alone = Etcd::new(&StoreConfig { etcd: vec![url.clone()], ..config.clone() })?;
        findings.push((format!("etcd {url}"), member_of_etcd(&alone).await));
    }
    for url in &config.s3 {
        let alone = StoreConfig { s3: vec![url.clone()], ..config.clone() }.open().await?.1;
        findings.push((format!("s3 {url}"), timed(alone.probe()).await));
    }
    let folder = &format!("{SCRATCH}/{:016x}", rand::random::<u64>());
    let key = |name: &str| format!("{folder}/{name}");
    let written = timed(blobs.put(&key("a"), contents(0))).await;
    let is_writable = written.is_ok();
    findings.push(("writes".into(), written));
    if !is_writable {
        return Ok(findings);
    }
    let blobs = &blobs.allow_missing();
    findings.push(("consistency".into(), consistency(blobs, folder).await));
    if !config.s3.is_empty() {
        let http = &client(config)?;
        findings.push(("signed URLs".into(), signed_urls(blobs, http, &key("url")).await));
        findings.push(("privacy".into(), privacy(blobs, http, &key("a")).await));
        findings.push(("known faults".into(), known_faults(blobs, http, &key("a")).await));
        findings.push(("clock".into(), clock(blobs, http, &key("a")).await));
        findings.push(("interrupted writes".into(), interruptions(blobs, &key("cut")).await));
    }
    findings.push(("deletes".into(), deletes(blobs, folder).await));
    findings.push(("owner".into(), describe_owner(blobs).await));
    Ok(findings)
}

async fn member_of_etcd(alone: &Etcd) -> Result<String, Error> {
    let answered = timed(alone.leader()).await?;
    Ok(format!("version {}, {answered}", alone.check_release().await?))
}

async fn timed<T>(request: impl Future<Output = Result<T, Error>>) -> Result<String, Error> {
    let (began, _) = (Instant::now(), request.await?);
    let took = began.elapsed();
    require(took < TOO_SLOW, &format!("it took {took:.1?}, and no leader would last"))?;
    Ok(format!("answered in {took:.1?}"))
}

async fn consistency(blobs: &Blobs, folder: &str) -> Result<String, Error> {
    let mut keys = vec![format!("{folder}/a")];
    for round in 1..=8 {
        let (start, key) = (keys[keys.len() - 1].clone(), format!("{folder}/b{round}"));
        blobs.put(&key, contents(round)).await?;
        keys.push(key.clone());
        require(blobs.list(folder).await? == keys, "a listing lacks a blob that was just written")?;
        require(blobs.list_after(folder, &start).await? == [&*key], "start-after is ignored")?;
        blobs.get(&key, blake3::hash(&contents(round))).await?;
        blobs.put(&keys[0], contents(round)).await?;
        blobs.get(&keys[0], blake3::hash(&contents(round))).await?;
    }
    Ok("reads and listings show each write at once".into())
}

async fn signed_urls(blobs: &Blobs, http: &reqwest::Client, key: &str) -> Result<String, Error> {
    let put = http
        .put(signed(blobs.presign_put(key, contents(1).len() as u64, URL_LIFE).await)?)
        .body(contents(1));
    send(put).await?.error_for_status().map_err(failed)?;
    sleep(SETTLING).await;
    let get = http.get(signed(blobs.presign_get(&crate::part_key(key, 10..20), URL_LIFE).await)?);
    let part = send(get.header("range", "bytes=10-19")).await?.error_for_status();
    let part = part.map_err(failed)?.bytes().await.map_err(failed)?;
    require(part == contents(1)[10..20], "a range of a blob came back wrong")?;
    Ok("a PUT and a ranged GET work without credentials".into())
}

async fn privacy(blobs: &Blobs, http: &reqwest::Client, key: &str) -> Result<String, Error> {
    let url = signed(blobs.presign_get(key, URL_LIFE).await)?;
    let status = unsigned(http, &url).await?.status();
    require(!status.is_success(), "anybody can read witnesses; make the bucket private")?;
    Ok(format!("a request with no signature gets {status}"))
}

async fn known_faults(blobs: &Blobs, http: &reqwest::Client, key: &str) -> Result<String, Error> {
    let url = signed(blobs.presign_get(key, URL_LIFE).await)?;
    let words = unsigned(http, &url).await?.text().await.map_err(failed)?;
    blobs.refuse_stock_garage().await?;
    for _ in 0..=crate::blobs::URL_USES {
        let reply = send(http.get(&url)).await?;
        if !reply.status().is_success() || reply.content_length() == Some(0) {
            return Ok("none is known of this store".into());
        }
    }
    let why =
        "this Garage serves a URL without end; build it again with today's deploy/garage.patch";
    require(!words.contains("Garage"), why)?;
    Ok("it serves a URL without end, so workers get none, and their inputs pass through the coordinators"
        .into())
}

async fn unsigned(http: &reqwest::Client, url: &str) -> Result<reqwest::Response, Error> {
    send(http.get(url.split('?').next().unwrap_or_default())).await
}

async fn clock(blobs: &Blobs, http: &reqwest::Client, key: &str) -> Result<String, Error> {
    let reply = send(http.get(signed(blobs.presign_get(key, URL_LIFE).await)?)).await?;
    let date = reply.headers().get("date").and_then(|date| date.to_str().ok());
    let Some(theirs) = date.and_then(|date| httpdate::parse_http_date(date).ok()) else {
        return Ok("the store does not tell its time, and accepts ours".into());
    };
    let skew = SystemTime::now().duration_since(theirs).unwrap_or_else(|ahead| ahead.duration());
    let seen = format!("this machine and the store are {} s apart", skew.as_secs());
    require(skew <= MOST_SKEW, &format!("{seen}, so signed URLs may be refused; set the clocks"))?;
    Ok(seen)
}

/// The patience hovers about the time that a write takes.
async fn interruptions(blobs: &Blobs, folder: &str) -> Result<String, Error> {
    let lane = async |lane: u8| {
        let (mut keys, mut patience) = (Vec::new(), None);
        for round in 0..16 {
            let (key, began) = (format!("{folder}/{lane}-{round}"), Instant::now());
            blobs.put(&key, contents(round)).await?;
            let wait = *patience.get_or_insert(began.elapsed());
            let is_cut = timeout(wait, blobs.put(&key, contents(round))).await.is_err();
            patience = Some(wait.mul_f64(if is_cut { 1.1 } else { 0.85 }));
            keys.push((key, round));
        }
        sleep(SETTLING).await;
        for (key, round) in keys {
            let read = blobs.get(&key, blake3::hash(&contents(round))).await;
            let why = "an interrupted PUT destroyed the older blob";
            require(!read.as_ref().is_err_and(Error::is_loss), why).and(read)?;
        }
        Ok::<_, Error>(())
    };
    futures::future::try_join_all((0..8).map(lane)).await?;
    Ok("128 blobs outlived a second PUT that might be cut off".into())
}

async fn deletes(blobs: &Blobs, folder: &str) -> Result<String, Error> {
    // A write that was cut off may land late.
    for _ in 0..3 {
        blobs.delete_prefix(folder).await?;
        if blobs.list(folder).await?.is_empty() {
            return Ok("deleted blobs are no longer listed".into());
        }
        sleep(SETTLING).await;
    }
    Err(Error::Invalid("deleted blobs stay, so the bucket would fill".into()))
}

fn client(config: &StoreConfig) -> Result<reqwest::Client, Error> {
    let pem = config.s3_ca.as_deref().map(config::read).transpose()?.unwrap_or_default();
    let roots = reqwest::Certificate::from_pem_bundle(&pem).map_err(failed)?;
    reqwest::Client::builder().tls_certs_merge(roots).timeout(TOO_SLOW).build().map_err(failed)
}

async fn send(request: reqwest::RequestBuilder) -> Result<reqwest::Response, Error> {
    request.send().await.map_err(failed)
}

fn failed(error: reqwest::Error) -> Error {
    Error::failed(error.without_url())
}

fn signed(url: Option<String>) -> Result<String, Error> {
    url.ok_or_else(|| Error::Invalid("no URL could be signed".into()))
}

fn require(holds: bool, otherwise: &str) -> Result<(), Error> {
    holds.then_some(()).ok_or_else(|| Error::Invalid(otherwise.into()))
}

fn contents(seed: u8) -> Bytes {
    let mut bytes = vec![0; BLOB_BYTES];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes.into()
}
