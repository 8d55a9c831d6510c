//! A judge's two sides of a [plea](crate::plea): copying another judge's bundle, and serving its own.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use shardproof_protocol::{Address, Identity};
use tokio::time::{Instant, sleep, timeout};

use crate::duty::each;
use crate::plea::{Holding, PIECE_BYTES, Pass, Plea};
use crate::{MarketClient, unix_seconds};

/// No larger bundle could be replayed, and a market must not fill the disk.
const MAX_BUNDLE_BYTES: u64 = 4 << 30;
/// Between two calls, while a bundle is on its way.
const HURRIED: Duration = Duration::from_millis(100);
/// How long a holder looks for the next plea at that pace.
const LINGER: Duration = Duration::from_secs(3);
/// For a piece, beyond the holder's period, which is taken to be like our own.
const PATIENCE: Duration = Duration::from_secs(60);

pub(super) struct Courier<'a> {
    pub(super) market: &'a MarketClient,
    pub(super) key: &'a Identity,
    pub(super) contract: Address,
    pub(super) panel: &'a [Address],
    pub(super) period: Duration,
}

impl Courier<'_> {
    fn pass(&self) -> Pass {
        Pass::sign(self.key, self.contract, unix_seconds())
    }

    /// What other judges have voted for, and this one has not, as the market tells it.
    pub(super) async fn holdings(&self) -> Result<Vec<Holding>> {
        self.market.holdings(&self.pass()).await
    }

    /// The error has an [`Elapsed`](tokio::time::error::Elapsed) if the holder is silent.
    pub(super) async fn fetch(&self, holding: Holding, bundle: &Path) -> Result<()> {
        let mut file = File::create(bundle)?;
        for offset in (0..MAX_BUNDLE_BYTES).step_by(PIECE_BYTES) {
            let piece = timeout(PATIENCE + self.period, self.piece(holding, offset)).await;
            let piece = piece.context("that judge does not answer")??;
            ensure!(offset > 0 || !piece.is_empty(), "that judge has lost the bundle");
            file.write_all(&piece)?;
            if piece.len() < PIECE_BYTES {
                return Ok(file.sync_all()?);
            }
        }
        bail!("the bundle is far too long")
    }

    async fn piece(&self, holding: Holding, offset: u64) -> Result<Vec<u8>> {
        let (plea, opener) = Plea::sign(self.key, holding, offset)?;
        loop {
            let sealed = self.market.plead(&self.pass(), &plea).await?;
            if !sealed.is_empty() {
                return opener.open(&sealed);
            }
            sleep(HURRIED).await;
        }
    }

    /// Answers pleas for as long as they keep coming.
    pub(super) async fn serve(&self, find: impl Fn(Holding) -> Option<PathBuf>) -> Result<()> {
        let answer = async |plea: Plea| {
            let read = || {
                let mut file = File::open(find(plea.holding).context("it has no such vote")?)?;
                let mut piece = Vec::new();
                file.seek(SeekFrom::Start(plea.offset))?;
                file.take(PIECE_BYTES as u64).read_to_end(&mut piece)?;
                anyhow::Ok(piece)
            };
            // An empty piece sends the asker to another judge at once.
            let piece = read().unwrap_or_else(|error| {
                tracing::warn!(worker = %plea.holding.worker, "cannot hand a bundle on: {error:#}");
                Vec::new()
            });
            self.market.answer(&self.pass(), &plea, plea.seal(self.panel, &piece)?).await
        };
        let mut until = Instant::now();
        loop {
            let pleas = self.market.pleas(&self.pass()).await?;
            if !pleas.is_empty() {
                each(pleas, &answer).await?;
                until = Instant::now() + LINGER;
            } else if Instant::now() >= until {
                return Ok(());
            }
            sleep(HURRIED).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::duty::repeat;
    use crate::{Vote, market::Exchange, vote::tests::charge};

    #[tokio::test]
    async fn a_bundle_of_any_length_reaches_another_judge_and_no_stranger() {
        let keys = [1, 2, 3].map(|seed| Identity::from_seed([seed; 32]));
        let (contract, panel) = (Address([4; 20]), &[keys[0].address(), keys[1].address()]);
        let exchange = Exchange::new(contract, panel.into());
        exchange.ballots.lock().unwrap().add(Vote::sign(&keys[0], charge(5)));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let market = &MarketClient::new(&url.parse().unwrap()).unwrap();
        tokio::spawn(axum::serve(listener, exchange.routes()).into_future());
        let [holder, asker, stranger] =
            keys.each_ref().map(|key| Courier { market, key, contract, panel, period: HURRIED });

        let dir = tempfile::tempdir().unwrap();
        let (bundle, copy) = (dir.path().join("bundle"), dir.path().join("copy"));
        let ask = async {
            assert_eq!(holder.holdings().await.unwrap(), []);
            let [holding] = asker.holdings().await.unwrap()[..] else { panic!("it lacks one") };
            for (courier, reason) in [(&stranger, "no judge's pass"), (&asker, "lost the bundle")] {
                let error = courier.fetch(holding, &copy).await.unwrap_err().to_string();
                assert!(error.contains(reason), "{error}");
            }
            for length in [2 * PIECE_BYTES + 5, PIECE_BYTES, 1] {
                let bytes = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
                std::fs::write(&bundle, &bytes).unwrap();
                asker.fetch(holding, &copy).await.unwrap();
                assert!(std::fs::read(&copy).unwrap() == bytes, "{length}");
            }
        };
        let serve = async || holder.serve(|_| Some(bundle.clone())).await;
        tokio::select! {
            () = ask => {}
            never = repeat("serving", HURRIED, serve) => match never {},
        }
    }
}
