//! A proxy in front of S3 that delays, slows, cuts or refuses chosen requests.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// What becomes of one request.
pub enum Meddling {
    /// It reaches the store so much later.
    Delay(Duration),
    /// With this status and a date of 1970, without reaching the store.
    Answer(u16),
    /// A PUT gets that status, unless it is empty.
    RefuseBody(u16),
    /// With these very bytes, without reaching the store.
    Say(String),
    /// Its connection is closed so much later, and it never reaches the store.
    GiveUp(Duration),
    /// It and its answer each move so many bytes a second.
    Throttle(u64),
    /// Its connection is closed after so many bytes of the answer.
    CutAfter(u64),
    /// An answer of more than so many bytes, with its head, becomes a 500.
    Shed(usize),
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
    let mut meddling = rules.borrow()(&line);
    if let Some(Meddling::RefuseBody(status)) = meddling {
        let has = |head: &str, words| head.to_lowercase().contains(words);
        while !has(&line, "\ncontent-length:") && client.read_line(&mut line).await? > 0 {}
        meddling = (!has(&line, "\ncontent-length: 0\r")).then_some(Meddling::Answer(status));
    }
    match meddling {
        Some(Meddling::Answer(status)) => {
            let head = "Date: Thu, 01 Jan 1970 00:00:00 GMT\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
            client.write_all(format!("HTTP/1.1 {status} Meddled\r\n{head}").as_bytes()).await?;
            return tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop);
        }
        Some(Meddling::Say(answer)) => {
            client.write_all(answer.as_bytes()).await?;
            return tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop);
        }
        Some(Meddling::Delay(delay)) => tokio::time::sleep(delay).await,
        Some(Meddling::GiveUp(delay)) => {
            tokio::time::sleep(delay).await;
            return Ok(());
        }
        _ => {}
    }
    let mut store = TcpStream::connect(target).await?;
    store.set_nodelay(true)?;
    client.get_ref().set_nodelay(true)?;
    store.write_all(format!("{line}Connection: close\r\n").as_bytes()).await?;
    let (speed, most) = match meddling {
        Some(Meddling::Throttle(speed)) => (speed, u64::MAX),
        Some(Meddling::CutAfter(bytes)) => (1 << 30, bytes),
        Some(Meddling::Shed(bytes)) => {
            store.write_all(client.buffer()).await?;
            let mut answer = Vec::new();
            store.read_to_end(&mut answer).await?;
            let shed = b"HTTP/1.1 500 Shed\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
            return client.write_all(if answer.len() > bytes { shed } else { &answer }).await;
        }
        _ => return tokio::io::copy_bidirectional(&mut client, &mut store).await.map(drop),
    };
    let ((asked, told), (answer, onward)) = (tokio::io::split(client), store.split());
    tokio::select! {
        ended = pass_on(asked, onward, speed) => ended,
        ended = pass_on(answer.take(most), told, speed) => ended,
    }
}

async fn pass_on(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    bytes_per_second: u64,
) -> io::Result<()> {
    let mut piece = vec![0; (bytes_per_second as usize / 10).clamp(1, 64 << 10)];
    while let bytes @ 1.. = from.read(&mut piece).await? {
        to.write_all(&piece[..bytes]).await?;
        tokio::time::sleep(Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64)).await;
    }
    Ok(())
}
