//! Checks each answer from S3 before `object_store` reads it, since that goes by the status alone.
//!
//! To the library, a gateway's page with status 200 is an empty listing, a file or a finished write, and one with 404
//! is a missing file. Such an answer becomes a 503 here, as does a passing error that S3 reports under another status.
//! The library repeats those requests.

use async_trait::async_trait;
use bytes::Bytes;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::path::Path;
use reqwest::StatusCode;
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, ETAG, HeaderMap, HeaderName, LAST_MODIFIED};
use serde::{Deserialize, Serialize};

/// The codes of the errors after which a request should be repeated.
const PASSING: [&str; 4] = ["InternalError", "RequestTimeout", "ServiceUnavailable", "SlowDown"];

const NOT_FROM_S3: &str = "the answer is not S3's";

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
        // Requests for credentials pass here too, and those are not signed.
        let is_for_s3 =
            request.headers().get(AUTHORIZATION).is_some_and(|it| it.as_bytes().starts_with(b"AWS4"));
        let is_read = is_head || is_for_s3 && request.method() == "GET" && query.is_empty();
        let is_write =
            is_for_s3 && request.method() == "PUT" && !request.headers().contains_key("x-amz-copy-source");
        let (mut head, body) = self.0.execute(request).await?.into_parts();
        let checked = match head.status.as_u16() {
            200..300 if is_listing => listing(&body.bytes().await?),
            200..300 if is_removal => unless_passing(body.bytes().await?),
            200..300 if is_read && !describes_file(&head.headers) => {
                Err("the answer does not describe a file".into())
            }
            200..300 if is_write => {
                Some(body.bytes().await?).filter(Bytes::is_empty).ok_or(NOT_FROM_S3.into())
            }
            404 if is_head && is_page(&head.headers) && !head.headers.keys().any(is_of_a_store) => {
                Err(NOT_FROM_S3.into())
            }
            404 if is_for_s3 && !is_head => if_error_of_s3(body.bytes().await?),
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

fn if_error_of_s3(body: Bytes) -> Result<Bytes, String> {
    let is_error = matches!(quick_xml::de::from_reader(&*body), Ok(Document::Error(_)));
    if is_error { Ok(body) } else { Err(NOT_FROM_S3.into()) }
}

/// An answer to HEAD has no body to go by, and some stores call theirs a page.
fn is_of_a_store(header: &HeaderName) -> bool {
    ["x-amz", "x-goog", "x-guploader"].iter().any(|start| header.as_str().starts_with(start))
}

fn is_page(headers: &HeaderMap) -> bool {
    headers.get(CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"text/html"))
}

fn describes_file(headers: &HeaderMap) -> bool {
    !is_page(headers) && (headers.contains_key(ETAG) || headers.contains_key(LAST_MODIFIED))
}
