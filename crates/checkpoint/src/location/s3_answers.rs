//! Checks each answer from S3 before `object_store` reads it, since that goes by the status alone.
//!
//! To the library, a gateway's page with status 200 is an empty listing, or a file of the page's length. Such an answer
//! becomes a 503 here, as does a passing error that S3 reports under another status. The library repeats those requests.

use async_trait::async_trait;
use bytes::Bytes;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::path::Path;
use reqwest::StatusCode;
use reqwest::header::{CONTENT_TYPE, ETAG, HeaderMap, LAST_MODIFIED};
use serde::{Deserialize, Serialize};

/// The codes of the errors after which a request should be repeated.
const PASSING: [&str; 4] = ["InternalError", "RequestTimeout", "ServiceUnavailable", "SlowDown"];

/// Makes HTTP clients whose answers are checked.
#[derive(Debug)]
pub(super) struct CheckingConnector;

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        ReqwestConnector::default().connect(options).map(|client| HttpClient::new(CheckingClient(client)))
    }
}

#[derive(Debug)]
struct CheckingClient(HttpClient);

#[async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let has = |name| query.split('&').any(|pair| pair.split('=').next() == Some(name));
        let (is_listing, is_removal, is_head) = (has("list-type"), has("delete"), request.method() == "HEAD");
        let (mut head, body) = self.0.execute(request).await?.into_parts();
        let checked = match head.status.as_u16() {
            200..300 if is_listing => listing(&body.bytes().await?),
            200..300 if is_removal => unless_passing(body.bytes().await?),
            200..300 if is_head && !describes_file(&head.headers) => {
                Err("the answer does not describe a file".into())
            }
            400 => unless_passing(body.bytes().await?),
            _ => return Ok(HttpResponse::from_parts(head, body)),
        };
        let body = checked.unwrap_or_else(|why| {
            let status = std::mem::replace(&mut head.status, StatusCode::SERVICE_UNAVAILABLE);
            format!("{why} (its own status was {status})").into()
        });
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// A document, by its outermost element.
#[derive(Deserialize, Serialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Document {
    ListBucketResult {
        #[serde(default)]
        contents: Vec<Listed>,
        #[serde(default)]
        is_truncated: bool,
        #[serde(default, skip_serializing_if = "String::is_empty")]
        next_continuation_token: String,
    },
    DeleteResult {
        error: Failure,
    },
    Error(Failure),
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    key: String,
    size: u64,
    last_modified: String,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "PascalCase")]
struct Failure {
    code: String,
}

/// One page of a listing, without subfolders and the keys that the library cannot name. One of those would fail it all.
fn listing(body: &[u8]) -> Result<Bytes, String> {
    let Ok(Document::ListBucketResult { mut contents, is_truncated, next_continuation_token }) =
        quick_xml::de::from_reader(body)
    else {
        return Err(format!("the answer is no listing: {:.200}", String::from_utf8_lossy(body)));
    };
    if is_truncated && next_continuation_token.is_empty() {
        return Err("the listing is cut short, and does not say where it goes on".into());
    }
    contents.retain(|file| Path::parse(&file.key).is_ok_and(|path| path.as_ref() == file.key));
    let page = Document::ListBucketResult { contents, is_truncated, next_continuation_token };
    quick_xml::se::to_string(&page).map(Bytes::from).map_err(|why| why.to_string())
}

fn unless_passing(body: Bytes) -> Result<Bytes, String> {
    match quick_xml::de::from_reader(&*body) {
        Ok(Document::Error(error) | Document::DeleteResult { error }) if PASSING.contains(&&*error.code) => {
            Err(format!("S3 answered {}", error.code))
        }
        _ => Ok(body),
    }
}

fn describes_file(headers: &HeaderMap) -> bool {
    let is_page = headers.get(CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"text/html"));
    !is_page && (headers.contains_key(ETAG) || headers.contains_key(LAST_MODIFIED))
}
