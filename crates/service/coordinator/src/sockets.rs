//! Listening, for workers and for the API alike.

use std::{convert::Infallible, io, net::SocketAddr, time::Duration};

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;

use crate::connection_limits::{Limiter, Pass};
use shardproof_slicing::raise_file_limit;

/// A whole fleet may connect in the same instant.
const BACKLOG: u32 = 4096;
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Binds the address.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    raise_file_limit();
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Runs `converse` on each connection, until it ends or `limiter` pushes it out.
pub async fn accept<Member: Ord, F>(
    listener: TcpListener,
    limiter: &Limiter<Member>,
    connections: &mut JoinSet<()>,
    converse: impl Fn(TcpStream, Pass<Member>) -> F,
) -> Infallible
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    loop {
        match listener.accept().await {
            Ok((socket, peer)) => {
                // It fails only on a socket that is broken already, as the first read will show.
                let _ = socket.set_nodelay(true);
                let pass = limiter.enter(peer.ip());
                let (evicted, talk) = (pass.evicted.clone(), converse(socket, pass));
                connections.spawn(async move {
                    if let Some(Err(error)) = evicted.run_until_cancelled(talk).await {
                        tracing::debug!(%peer, "a connection broke: {error:#}");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}
