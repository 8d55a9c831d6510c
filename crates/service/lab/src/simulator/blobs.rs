//! The blob store as a coordinator reaches it. Nothing fences a put or a delete, however late.

use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use shardproof_store::Blobs;

use super::World;
use super::coordinators::Store;
use super::process::Port;

pub fn connect(port: Port) -> Blobs {
    Blobs::simulated(Arc::new(Client(port)))
}

/// The outcome of a call on the world's own blobs.
pub fn at_once<T>(call: impl Future<Output = T>) -> T {
    call.now_or_never().expect("a store in memory never waits")
}

impl World {
    /// As workers and tenants reach it, with no cache.
    pub(super) fn blobs(&self, cell: usize) -> Blobs {
        Blobs::simulated(self.cells[cell].objects.clone())
    }
}

#[derive(Clone, Debug)]
struct Client(Port);

impl Client {
    async fn call<T: Send + 'static>(
        self,
        act: impl FnOnce(&InMemory) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let cell = self.0.cell;
        let answer =
            self.0.call(Store::Blobs, move |world| Ok(act(&world.cells[cell].objects))).await;
        answer.ok_or_else(|| failed("the call timed out"))?
    }

    fn stream<T: Send + 'static>(
        &self,
        act: impl FnOnce(&InMemory) -> BoxStream<'static, Result<T>> + Send + 'static,
    ) -> BoxStream<'static, Result<T>> {
        let all = self.clone().call(|objects| Ok(at_once(act(objects).collect::<Vec<_>>())));
        all.map_ok(stream::iter).into_stream().try_flatten().boxed()
    }
}

fn failed(why: &'static str) -> Error {
    Error::Generic { store: "simulated", source: why.into() }
}

impl std::fmt::Display for Client {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        to.write_str("the simulated blob store")
    }
}

#[async_trait]
impl ObjectStore for Client {
    async fn put_opts(&self, key: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        let key = key.clone();
        self.clone().call(move |objects| at_once(objects.put_opts(&key, bytes, how))).await
    }

    async fn get_opts(&self, key: &Path, how: GetOptions) -> Result<GetResult> {
        let key = key.clone();
        self.clone().call(move |objects| at_once(objects.get_opts(&key, how))).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.stream(|objects| objects.delete_stream(keys))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let prefix = prefix.cloned();
        self.stream(move |objects| objects.list(prefix.as_ref()))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let prefix = prefix.cloned();
        self.clone()
            .call(move |objects| at_once(objects.list_with_delimiter(prefix.as_ref())))
            .await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(failed("it takes no files"))
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(failed("it makes no copies"))
    }
}
