//! A bucket in memory, with a rule for each request.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use shardproof_store::Blobs;
use tokio::time::sleep;

#[derive(Clone, Copy)]
pub enum Fate {
    Served,
    /// It takes effect after so many milliseconds.
    Delayed(u64),
    /// It fails after so many milliseconds.
    Refused(u64),
}

type Rule = Box<dyn FnMut(&str) -> Fate + Send>;

#[derive(Clone, Default)]
pub struct Bucket {
    objects: Arc<InMemory>,
    rule: Arc<Mutex<Option<Rule>>>,
    puts: Arc<Mutex<Vec<(String, usize)>>>,
}

impl Bucket {
    /// `rule` is given each later request, such as `PUT deployment/…`.
    pub fn obey(&self, rule: impl FnMut(&str) -> Fate + Send + 'static) {
        *self.rule.lock().unwrap() = Some(Box::new(rule));
    }

    /// The key and the size of each PUT since the last call.
    pub fn take_puts(&self) -> Vec<(String, usize)> {
        std::mem::take(&mut self.puts.lock().unwrap())
    }

    pub fn blobs(&self) -> Blobs {
        Blobs::simulated(Arc::new(self.clone()))
    }

    /// Its blobs, past the rule.
    pub fn contents(&self) -> Blobs {
        Blobs::simulated(self.objects.clone())
    }

    fn admit(
        &self,
        verb: &str,
        key: Option<&Path>,
    ) -> impl Future<Output = Result<Arc<InMemory>>> + use<> {
        let (bucket, request) = (self.clone(), format!("{verb} {}", key.unwrap_or(&"".into())));
        async move {
            let fate = bucket.rule.lock().unwrap().as_mut().map(|rule| rule(&request));
            match fate.unwrap_or(Fate::Served) {
                Fate::Served => Ok(bucket.objects),
                Fate::Delayed(by) => {
                    sleep(Duration::from_millis(by)).await;
                    Ok(bucket.objects)
                }
                Fate::Refused(after) => {
                    sleep(Duration::from_millis(after)).await;
                    Err(Error::Generic { store: "test", source: "refused".into() })
                }
            }
        }
    }
}

impl std::fmt::Debug for Bucket {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        to.write_str("the test's bucket")
    }
}

impl std::fmt::Display for Bucket {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(to, "{self:?}")
    }
}

#[async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(&self, key: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.puts.lock().unwrap().push((key.to_string(), bytes.content_length()));
        self.admit("PUT", Some(key)).await?.put_opts(key, bytes, how).await
    }

    async fn get_opts(&self, key: &Path, how: GetOptions) -> Result<GetResult> {
        self.admit("GET", Some(key)).await?.get_opts(key, how).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.admit("DELETE", None).map_ok(|it| it.delete_stream(keys)).try_flatten_stream().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (admitted, prefix) = (self.admit("LIST", prefix), prefix.cloned());
        admitted.map_ok(move |it| it.list(prefix.as_ref())).try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.admit("LIST", prefix).await?.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("a coordinator writes each blob whole")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("a coordinator makes no copies")
    }
}
