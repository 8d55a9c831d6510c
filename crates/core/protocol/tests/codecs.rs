//! The laws of a codec, for requests, evidence, the messages of a session and the names in them.

use std::fmt::Debug;

use bytes::Bytes;
use prost::Message;
use serde::{Serialize, de::DeserializeOwned};
use shardproof_digest::Digest;
use shardproof_laws::Codec;
use shardproof_laws::proptest::{
    array::uniform, collection::vec, option, prelude::*, sample::select,
};
use shardproof_laws::values::scalar;
use shardproof_protocol::api::SliceHeader;
use shardproof_protocol::wire::pb;
use shardproof_protocol::{
    Address, Dropped, Evidence, FalseLot, Hello, Id, Identity, JobName, Lot, Order, Recall, Reply,
    Report, Request, Said, Signature, Source, Ticket,
};
use shardproof_prover::{Input, InputKind, Inputs, Place, Query, Scheme};
use shardproof_verifier::Wiring;

const TEXT: &str = ".{0,12}";

fn digest() -> impl Strategy<Value = Digest> {
    any::<[u8; 32]>().prop_map(Digest)
}

fn id() -> impl Strategy<Value = Id> {
    any::<[u8; 16]>().prop_map(Id)
}

fn signer() -> impl Strategy<Value = (Address, Signature)> {
    any::<([u8; 20], [u8; 65])>()
        .prop_map(|(address, signature)| (Address(address), Signature(signature)))
}

fn blob() -> impl Strategy<Value = Bytes> {
    vec(any::<u8>(), 0..20).prop_map(Bytes::from)
}

/// The prover's tests try every query. These differ in length, and in the inputs that they read.
fn request() -> impl Strategy<Value = Request> {
    let job =
        (TEXT, any::<u64>(), id()).prop_map(|(tenant, batch, run)| JobName { tenant, batch, run });
    let place = any::<(u8, u8, u32)>().prop_map(|(log_rows, log_chunk, chunk)| Place {
        log_rows,
        log_chunk,
        chunk,
        stack: None,
    });
    let inputs = uniform::<_, 3>(digest()).prop_map(|digests| {
        let kinds = [InputKind::Shard, InputKind::Basis, InputKind::Slice].into_iter();
        Inputs::new(kinds.zip(digests).map(|(kind, digest)| Input { kind, digest }).collect())
            .unwrap()
    });
    let table = (scalar(), scalar(), vec(scalar(), 0..3)).prop_map(|(beta, gamma, r)| {
        Query::Table { wiring: Wiring { beta, gamma, delta: beta + gamma }, r }
    });
    (job, place, inputs, prop_oneof![Just(Query::Wires), table], any::<bool>()).prop_map(
        |(job, place, inputs, query, is_extended)| Request {
            job,
            scheme: Scheme::Pst,
            place,
            inputs,
            query,
            is_extended,
        },
    )
}

/// A request, and one value for each input that it reads.
fn request_with<S: Strategy>(each: fn() -> S) -> impl Strategy<Value = (Request, Vec<S::Value>)> {
    request()
        .prop_flat_map(move |request| (Just(request.clone()), vec(each(), request.reads().count())))
}

#[test]
fn requests() {
    Codec::new(Request::to_bytes, |bytes| Request::from_bytes(bytes).ok()).is_canonical(request());
}

#[test]
fn evidence() {
    let bundles = (request_with(blob), signer(), blob(), any::<bool>()).prop_map(
        |((request, inputs), (worker, signature), answer, is_brief)| Evidence {
            request,
            worker,
            answer: if is_brief { Said::Digest(Digest::of(&answer)) } else { answer.into() },
            signature,
            inputs,
        },
    );
    Codec::new(Evidence::to_bytes, |bytes| Evidence::from_bytes(bytes).ok()).is_canonical(bundles);
}

fn lot() -> impl Strategy<Value = Lot> {
    let parts = (any::<u16>(), digest(), digest(), vec(digest(), 0..3), vec(scalar(), 0..3));
    (request(), 0..3u8, parts).prop_map(
        |(Request { job, .. }, witnesses, (first, calculator, inputs, shards, own))| {
            let public = own.repeat(witnesses.into());
            Lot { job, first, witnesses, calculator, inputs, shards, public }
        },
    )
}

#[test]
fn false_lots() {
    let parts = (lot(), signer(), blob(), blob(), any::<Option<[u8; 32]>>());
    let bundles = parts.prop_map(|(lot, (worker, signature), answer, shard, vote)| {
        let (shards, vote) = (vec![shard; lot.shards.len()], vote.map(Digest));
        FalseLot { lot, worker, answer, vote, signature, shards }
    });
    Codec::new(FalseLot::to_bytes, |bytes| FalseLot::from_bytes(bytes).ok()).is_canonical(bundles);
}

#[test]
fn headers_of_slices() {
    let headers = (any::<u16>(), 0..1u32 << 16, any::<u32>())
        .prop_map(|(witness, chunk, bytes)| SliceHeader { witness, chunk, bytes });
    let decode = |bytes: &[u8]| bytes.try_into().ok().map(SliceHeader::from_bytes);
    Codec::new(|header: &SliceHeader| header.to_bytes().into(), decode).is_canonical(headers);
}

/// Protocol Buffers has many encodings of a message. None is signed or hashed.
fn on_the_wire<'a, T, M>(decode: impl Fn(M) -> Result<T, tonic::Status> + 'a) -> Codec<'a, T>
where
    T: Clone + Debug + PartialEq,
    M: Message + Default + From<T>,
{
    Codec::new(
        |value: &T| M::from(value.clone()).encode_to_vec(),
        move |bytes| decode(M::decode(bytes).ok()?).ok(),
    )
}

#[test]
fn orders() {
    let source = || {
        (digest(), TEXT, any::<u64>()).prop_map(|(digest, key, bytes)| Source {
            digest,
            key,
            bytes,
        })
    };
    on_the_wire(pb::ToWorker::into_order).round_trips(prop_oneof![
        (request_with(source), any::<u64>()).prop_map(|((request, sources), priority)| {
            Order::Assign { request: request.into(), priority, sources }
        }),
        digest().prop_map(|request| Order::Cancel { request }),
        vec(source(), 0..3).prop_map(|sources| Order::Prefetch { sources }),
        id().prop_map(|run| Order::Release { run }),
        TEXT.prop_map(|reason| Order::Dismiss { reason }),
        any::<u32>().prop_map(|cell| Order::Move { cell }),
        recall().prop_map(Order::Recall),
        Just(Order::Ping),
    ]);
}

fn recall() -> impl Strategy<Value = Recall> {
    (id(), digest(), any::<u64>()).prop_map(|(run, slice, offset)| Recall { run, slice, offset })
}

#[test]
fn hellos() {
    let lists = (vec(digest(), 0..3), vec((id(), any::<u32>()), 0..3), vec(digest(), 0..3));
    let hellos =
        (any::<(u32, u64)>(), lists).prop_map(|((threads, cache_bytes), (keys, chunks, begun))| {
            Hello { begun, threads, cache_bytes, keys, chunks }
        });
    on_the_wire(pb::FromWorker::into_hello).round_trips(hellos);
}

#[test]
fn reports() {
    let worker = || Identity::from_seed([1; 32]);
    let address = worker().address();
    let reply = (digest(), blob())
        .prop_map(move |(request, answer)| Reply::sign(&worker(), request, answer));
    let why = select(vec![Dropped::Cancelled, Dropped::InputUnavailable, Dropped::Draining]);
    on_the_wire(|message: pb::FromWorker| message.into_report(address)).round_trips(prop_oneof![
        reply.prop_map(Report::Reply),
        (digest(), why).prop_map(|(request, why)| Report::Dropped { request, why }),
        (vec(digest(), 0..3), vec(digest(), 0..3))
            .prop_map(|(gained, lost)| Report::Cached { gained, lost }),
        (option::of(any::<u64>()), any::<u64>(), any::<u64>()).prop_map(|(link, cpu_us, peak)| {
            Report::Heartbeat { link_bytes_per_s: link, cpu_us, peak_memory_bytes: peak }
        }),
        (recall(), blob()).prop_map(|(recall, piece)| Report::Recalled(recall, piece)),
        select(vec![Report::Prefetched, Report::Draining, Report::Pong]),
    ]);
}

/// These are the types that are serialized by hand: one way for people, another in records.
#[test]
fn names_and_signatures() {
    fn in_both_forms<T: Serialize + DeserializeOwned + Debug + PartialEq>(
        values: impl Strategy<Value = T>,
    ) {
        Codec::new(
            |value| serde_json::to_vec(value).unwrap(),
            |bytes| serde_json::from_slice(bytes).ok(),
        )
        .round_trips(&values);
        Codec::new(
            |value| postcard::to_stdvec(value).unwrap(),
            |bytes| postcard::from_bytes(bytes).ok(),
        )
        .round_trips(&values);
    }
    in_both_forms((digest(), id()));
    in_both_forms((signer(), any::<[u8; 20]>(), any::<u64>()).prop_map(
        |((market, signature), worker, expires)| Ticket {
            market,
            worker: Address(worker),
            expires,
            signature,
        },
    ));
}
