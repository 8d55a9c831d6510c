//! Connections to the members of an etcd cluster.

use std::time::Duration;

use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use prost::Message;
use tokio::time::{Instant, timeout};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tonic::{Code, Status};

use super::steering::{is_too_slow, is_uneven};
use super::wire::{
    AlarmCall, Alarms, Compaction, MemberStatus, MoveLeader, Op, Outcome, Range, Txn,
};
use crate::members::{Members, Patience};
use crate::{Error, StoreConfig, config};

const TXN: &str = "/etcdserverpb.KV/Txn";
const COMPACT: &str = "/etcdserverpb.KV/Compact";
const DEFRAGMENT: &str = "/etcdserverpb.Maintenance/Defragment";
const ALARM: &str = "/etcdserverpb.Maintenance/Alarm";
const STATUS: &str = "/etcdserverpb.Maintenance/Status";
const MOVE_LEADER: &str = "/etcdserverpb.Maintenance/MoveLeader";
/// For a read whose result does not matter.
const ANY_KEY: &str = "shardproof/leader";
const LONGEST_DEFRAGMENTATION: Duration = Duration::from_secs(60);
const LONGEST_STEERING: Duration = Duration::from_secs(2);
/// etcd takes no write until a new leader has caught up, so that may lack only so many entries.
const MOST_BEHIND: u64 = 200;

/// etcd drops a proposal that meets an election and says so only seconds later, so repeat early.
const PATIENCE: Patience =
    Patience { member: Duration::from_millis(250), total: Duration::from_secs(6) };

pub(super) struct Client(Members<Channel>, Vec<Channel>);

impl Client {
    pub(super) fn new(config: &StoreConfig) -> Result<Self, Error> {
        let tls = tls(config)?;
        let connect = |url: &String| {
            config::check_url(url, config.etcd_ca.is_some() || config.etcd_cert.is_some())?;
            let invalid = |error| Error::Invalid(format!("cannot use etcd at {url}: {error:?}"));
            let mut endpoint = Endpoint::from_shared(url.clone())
                .map_err(invalid)?
                .connect_timeout(Duration::from_secs(2))
                .http2_keep_alive_interval(Duration::from_secs(6)) // etcd hangs up below 5 s
                .keep_alive_timeout(Duration::from_secs(4));
            if url.starts_with("https://") {
                endpoint = endpoint.tls_config(tls.clone()).map_err(invalid)?;
            }
            Ok(endpoint.connect_lazy())
        };
        let channels: Vec<_> = config.etcd.iter().map(connect).collect::<Result<_, Error>>()?;
        Ok(Self(Members::new(channels.clone(), |channel| probe(channel).boxed()), channels))
    }

    /// The transaction may be applied more than once, and after this has returned.
    pub(super) async fn txn(&self, txn: Txn) -> Result<Outcome, Error> {
        self.0.any(PATIENCE, |channel| call(channel, TXN, txn.clone())).await
    }

    /// Returns once most members have answered, each by itself.
    pub(super) async fn ping(&self) -> Result<(), Error> {
        let probes = FuturesUnordered::from_iter(self.1.iter().cloned().map(probe));
        let mut answers = probes.filter(|&is_well| ready(is_well)).skip(self.0.majority() - 1);
        let too_few = || Error::Unavailable("most members of etcd do not answer".into());
        answers.next().await.map(drop).ok_or_else(too_few)
    }

    pub(super) async fn compact(&self, revision: i64) -> Result<(), Error> {
        let request = Compaction { revision, physical: false };
        self.0.any(PATIENCE, |channel| call(channel, COMPACT, request.clone())).await
    }

    pub(super) async fn version(&self) -> Result<String, Error> {
        Ok(self.status(0).await?.version)
    }

    /// That of a member which has reached this revision.
    pub(super) async fn status(&self, revision: i64) -> Result<MemberStatus, Error> {
        let ask = |channel| async move {
            let status: MemberStatus = call(channel, STATUS, ()).await?;
            let behind = || Error::Unavailable("a member of etcd is behind".into());
            (status.header.revision >= revision).then_some(status).ok_or_else(behind)
        };
        self.0.any(PATIENCE, ask).await
    }

    /// The index of the member that leads etcd and the id of a clearly quicker one. Silent
    /// members are passed over, since with a region lost each needless round trip is a long one.
    pub(super) async fn quicker_leader(&self, leads: bool) -> Option<(usize, u64)> {
        let probed = self.0.probe_times();
        is_uneven(&probed).then_some(())?;
        // The probes' mean would take seconds to show a link that has just become slow.
        let began = Instant::now();
        let ask = |channel: &Channel| {
            let status = call::<_, MemberStatus>(channel.clone(), STATUS, ());
            timeout(LONGEST_STEERING, status).map(|it| Some((it.ok()?.ok()?, began.elapsed())))
        };
        let all = join_all(self.1.iter().map(ask)).await;
        let times =
            Vec::from_iter(all.iter().map(|it| it.as_ref().map_or(LONGEST_STEERING, |it| it.1)));
        let answers = || (0..all.len()).filter_map(|at| Some((at, &all[at].as_ref()?.0)));
        is_uneven(&Vec::from_iter(answers().map(|(at, _)| probed[at]))).then_some(())?;
        let (at, leader) = answers().find(|(_, it)| it.header.member == it.leader)?;
        let (_, heir) = answers().min_by_key(|&(at, _)| times[at])?;
        let is_abreast =
            heir.leader == leader.leader && heir.raft_index + MOST_BEHIND >= leader.raft_index;
        (is_abreast && is_too_slow(times[at], &times, leads)).then_some((at, heir.header.member))
    }

    pub(super) async fn move_leader(&self, (from, to): (usize, u64)) -> Result<(), Error> {
        let moved =
            timeout(LONGEST_STEERING, call(self.1[from].clone(), MOVE_LEADER, MoveLeader { to }));
        moved.await.map_err(Error::failed)?
    }

    /// Once etcd has reached its quota it takes no write, not even an election's, until its history
    /// is dropped, each member's file is shrunk and its alarm is ended. If it is still full then, it
    /// raises the alarm again.
    pub(super) async fn make_room(&self) -> Result<(), Error> {
        let look = Txn { then: vec![Op::get(ANY_KEY)], ..Txn::default() };
        let request =
            Compaction { revision: self.txn(look).await?.header.revision, physical: true };
        for channel in &self.1 {
            // Each member drops the history by itself. All but the first say that it was done before.
            let compacted = call::<_, ()>(channel.clone(), COMPACT, request.clone());
            let shrunk = compacted.then(|_| call::<(), ()>(channel.clone(), DEFRAGMENT, ()));
            drop(timeout(LONGEST_DEFRAGMENTATION, shrunk).await);
        }
        let ask = |action, member, kind| {
            let request = AlarmCall { action, member, kind };
            self.0.any(PATIENCE, move |channel| call::<_, Alarms>(channel, ALARM, request.clone()))
        };
        for alarm in ask(0, 0, 0).await?.raised.into_iter().filter(|alarm| alarm.kind == 1) {
            ask(2, alarm.member, alarm.kind).await?;
        }
        Ok(())
    }
}

fn tls(config: &StoreConfig) -> Result<ClientTlsConfig, Error> {
    let tls = match &config.etcd_ca {
        Some(ca) => ClientTlsConfig::new().ca_certificate(Certificate::from_pem(config::read(ca)?)),
        None => ClientTlsConfig::new().with_native_roots(),
    };
    match (&config.etcd_cert, &config.etcd_key) {
        (Some(cert), Some(key)) => {
            Ok(tls.identity(Identity::from_pem(config::read(cert)?, config::read(key)?)))
        }
        (None, None) => Ok(tls),
        _ => Err(Error::Invalid("give both --etcd-cert and --etcd-key, or neither".into())),
    }
}

async fn probe(channel: Channel) -> bool {
    let read = Range { key: ANY_KEY.into(), serializable: true, ..Range::default() };
    let txn = Txn { then: vec![Op::range(read)], ..Txn::default() };
    call::<_, Outcome>(channel, TXN, txn).await.is_ok()
}

async fn call<Q, A>(channel: Channel, method: &'static str, request: Q) -> Result<A, Error>
where
    Q: Message + 'static,
    A: Message + Default + 'static,
{
    let mut grpc = tonic::client::Grpc::new(channel).max_decoding_message_size(usize::MAX);
    grpc.ready().await.map_err(Error::failed)?;
    let (method, codec) = (PathAndQuery::from_static(method), tonic_prost::ProstCodec::default());
    Ok(grpc.unary(tonic::Request::new(request), method, codec).await?.into_inner())
}

impl From<Status> for Error {
    fn from(status: Status) -> Self {
        let message = status.message();
        match status.code() {
            Code::ResourceExhausted if message.contains("space") => Self::Full(message.into()),
            Code::InvalidArgument
            | Code::OutOfRange
            | Code::PermissionDenied
            | Code::Unauthenticated => Self::Invalid(format!("etcd refused: {message}")),
            _ => Self::failed(status),
        }
    }
}
