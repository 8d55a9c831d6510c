//! The service that a client has first heard from. It then names that one in each call, and any other
//! refuses the call.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Once, OnceLock};

use reqwest::{RequestBuilder, Response};
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_system::SERVICE_HEADER;

use crate::{ClientConfig, Error};

pub(crate) struct KnownService {
    id: OnceLock<Id>,
    /// One for each URL and a last for their list, or none without a cache. A new service at an old
    /// URL has new tokens, and so new files. Nothing fails if they cannot be used.
    files: Vec<PathBuf>,
    saved: Once,
}

impl KnownService {
    /// A list that has been used keeps its service, whatever has since answered at one of its URLs, as
    /// a rehearsal does. A new list fails if the cache shows that its URLs are of several services.
    pub fn open(ClientConfig { urls, token, cache, .. }: &ClientConfig) -> Result<Self, Error> {
        let urls = Vec::from_iter(urls.iter().map(|url| url.trim_end_matches('/')));
        let list = Vec::from_iter(BTreeSet::from_iter(urls.clone())).join(",");
        let name = |urls: &str| {
            let digest = Digest::of(format!("{urls} {token}").as_bytes());
            Some(cache.as_ref()?.join(format!("service-{digest}")))
        };
        let files = urls.iter().copied().chain([&*list]).flat_map(name).collect();
        let known = Self { id: OnceLock::new(), files, saved: Once::new() };
        if let Some(id) = known.files.last().and_then(|file| read(file)) {
            return Ok(Self { id: id.into(), ..known });
        }
        for (url, file) in urls.iter().zip(&known.files) {
            if let Some(id) = read(file) {
                known.learn(id).map_err(|refusal| known.explain(url, refusal))?;
            }
        }
        Ok(known)
    }

    pub fn named_in(&self, request: RequestBuilder) -> RequestBuilder {
        self.id.get().iter().fold(request, |it, id| it.header(SERVICE_HEADER, id.to_string()))
    }

    /// For an answer from the URL with this index. Calls that began before the first answer came name
    /// no service, so their answers are checked here.
    pub fn check(&self, index: usize, answer: Response) -> Result<Response, Error> {
        let id = answer.headers().get(SERVICE_HEADER).and_then(|id| id.to_str().ok()?.parse().ok());
        let Some(id) = id else { return Ok(answer) };
        self.learn(id)?;
        self.saved.call_once(|| {
            let files = self.files.get(index).into_iter().chain(self.files.last());
            for file in files.filter(|file| read(file) != Some(id)) {
                file.parent().map(fs::create_dir_all);
                drop(fs::write(file, id.to_string()));
            }
        });
        Ok(answer)
    }

    /// Says where a refusal as the wrong service came from, and how to make this client forget.
    pub fn explain(&self, url: &str, refusal: ApiError) -> Error {
        let files = BTreeSet::from_iter(self.files.iter().filter(|file| file.exists())).into_iter();
        let files = Vec::from_iter(files.map(|file| file.display().to_string())).join(" and ");
        let cure = if files.is_empty() { files } else { format!(", after you remove {files}") };
        ApiError::new(ErrorCode::WrongService, format!("{url}: {refusal}{cure}")).into()
    }

    fn learn(&self, id: Id) -> Result<(), ApiError> {
        match *self.id.get_or_init(|| id) {
            known if known == id => Ok(()),
            known => Err(ApiError::wrong_service(id, known)),
        }
    }
}

fn read(file: &Path) -> Option<Id> {
    fs::read_to_string(file).ok()?.parse().ok()
}
