//! A URL that takes a body of one length only.
//!
//! Our S3 client signs any header but `Content-Length`. So its URL is signed again here, with that
//! header, as [Signature Version 4] has it. Its time, its scope and any session token stay.
//!
//! [Signature Version 4]: https://docs.aws.amazon.com/AmazonS3/latest/API/sigv4-query-string-auth.html

use std::collections::BTreeMap;

use aws_lc_rs::{digest, hmac};
use object_store::aws::AwsCredential;
use reqwest::Url;

const HEADERS: &str = "content-length;host";

/// `None` unless `url` was signed for a PUT with this credential.
pub(super) fn bind(mut url: Url, bytes: u64, credential: &AwsCredential) -> Option<Url> {
    let mut query: BTreeMap<_, _> = url.query_pairs().into_owned().collect();
    query.remove("X-Amz-Signature")?;
    query.insert("X-Amz-SignedHeaders".into(), HEADERS.into());
    let scope =
        query.get("X-Amz-Credential")?.strip_prefix(&credential.key_id)?.strip_prefix('/')?;
    let pairs = query.iter().map(|(name, value)| format!("{}={}", escaped(name), escaped(value)));
    let pairs = pairs.collect::<Vec<_>>().join("&");

    let port = url.port().map(|port| format!(":{port}")).unwrap_or_default();
    let headers = format!("content-length:{bytes}\nhost:{}{port}\n", url.host_str()?);
    let request = ["PUT", url.path(), &pairs, &headers, HEADERS, "UNSIGNED-PAYLOAD"].join("\n");
    let request = hex::encode(digest::digest(&digest::SHA256, request.as_bytes()));
    let text = ["AWS4-HMAC-SHA256", query.get("X-Amz-Date")?, scope, &request].join("\n");
    let sign = |key: Vec<u8>, part: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), part.as_bytes()).as_ref().to_vec()
    };
    let key = scope.split('/').fold(format!("AWS4{}", credential.secret_key).into_bytes(), sign);
    url.set_query(Some(&format!("{pairs}&X-Amz-Signature={}", hex::encode(sign(key, &text)))));
    Some(url)
}

fn escaped(text: &str) -> String {
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() || b"-._~".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    text.bytes().map(escape).collect()
}
