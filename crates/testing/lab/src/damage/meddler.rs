//! A proxy in front of S3 that delays or refuses chosen requests.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// What becomes of one request.
pub enum Meddling {
    /// It reaches the store so much later.
    Delay(Duration),
    /// With this status and a date of 1970, without reaching the store.
    Answer(u16),
    /// Its connection is closed so much later, and it never reaches the store.
    GiveUp(Duration),
}

type Rule = Arc<dyn Fn(&str) -> Option<Meddling> + Send + Sync>;

/// Dropping it closes its port.
pub struct Meddler {
    /// Where clients connect, as `HOST:PORT`.
    pub address: String,
    rule: watch::Sender<Rule>,
    _serving: JoinSet<()>,
}

impl Meddler {
    /// At first it passes everything on to `target`.
    pub async fn before(target: &str) -> io::Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (rule, rules) = watch::channel::<Rule>(Arc::new(|_| None));
        let (address, target) = (listener.local_addr()?.to_string(), target.to_owned());
        let mut _serving = JoinSet::new();
        _serving.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(serve(client, target.clone(), rules.clone()));
            }
        });
        Ok(Self { address, rule, _serving })
    }

    /// From now on `rule` is given each request's first line, such as `GET /bucket/key HTTP/1.1`.
    pub fn meddle(&self, rule: impl Fn(&str) -> Option<Meddling> + Send + Sync + 'static) {
        self.rule.send_replace(Arc::new(rule));
    }
}

/// Each connection carries one request, so that only its first line has to be understood.
async fn serve(client: TcpStream, target: String, rules: watch::Receiver<Rule>) -> io::Result<()> {
    let (mut client, mut line) = (BufReader::new(client), String::new());
    client.read_line(&mut line).await?;
    let meddling = rules.borrow()(&line);
    match meddling {
        Some(Meddling::Answer(status)) => {
            let head = "Date: Thu, 01 Jan 1970 00:00:00 GMT\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
            client.write_all(format!("HTTP/1.1 {status} Meddled\r\n{head}").as_bytes()).await?;
            return tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop);
        }
        Some(Meddling::Delay(delay)) => tokio::time::sleep(delay).await,
        Some(Meddling::GiveUp(delay)) => {
            tokio::time::sleep(delay).await;
            return Ok(());
        }
        None => {}
    }
    let mut store = TcpStream::connect(target).await?;
    store.set_nodelay(true)?;
    client.get_ref().set_nodelay(true)?;
    store.write_all(format!("{line}Connection: close\r\n").as_bytes()).await?;
    tokio::io::copy_bidirectional(&mut client, &mut store).await.map(drop)
}
