//! The service that a client has first heard from. It then names that one in each call, and any other
//! refuses the call.

use std::fs;
use std::path::PathBuf;
use std::sync::OnceLock;

use reqwest::{RequestBuilder, Response};
use shardproof_circuit::Digest;
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_protocol::{Id, SERVICE_HEADER};

use crate::{ClientConfig, Error};

pub(crate) struct KnownService {
    id: OnceLock<Id>,
    /// One for each URL, or none without a cache. A new service at an old URL has new tokens, and so
    /// new files. Nothing fails if they cannot be used.
    files: Vec<PathBuf>,
}

impl KnownService {
    /// Fails if the cache shows that the URLs are of several services.
    pub fn open(ClientConfig { urls, token, cache, .. }: &ClientConfig) -> Result<Self, Error> {
        let name = |url: &String| {
            let digest = Digest::of(format!("{} {token}", url.trim_end_matches('/')).as_bytes());
            Some(cache.as_ref()?.join(format!("service-{digest}")))
        };
        let known = Self { id: OnceLock::new(), files: urls.iter().flat_map(name).collect() };
        for (url, file) in urls.iter().zip(&known.files) {
            if let Some(id) = fs::read_to_string(file).ok().and_then(|id| id.parse().ok()) {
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
        let (Some(id), is_first) = (id, self.id.get().is_none()) else { return Ok(answer) };
        self.learn(id)?;
        if let Some(file) = self.files.get(index).filter(|_| is_first) {
            file.parent().map(fs::create_dir_all);
            drop(fs::write(file, id.to_string()));
        }
        Ok(answer)
    }

    /// Says where a refusal as the wrong service came from, and how to make this client forget.
    pub fn explain(&self, url: &str, refusal: ApiError) -> Error {
        let files = self.files.iter().filter(|file| file.exists());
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
