//! A prefix in an S3 bucket, behind blocking calls.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt, PutMode, PutPayloadMut, RetryConfig};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use super::{Backend, FileInfo, FileWriter};

const FIRST_PART_BYTES: usize = 8 << 20;
/// S3 takes 10,000 parts. Growing by the first's size this often, they hold over a terabyte.
const PARTS_OF_ONE_SIZE: usize = 256;
const PARTS_IN_FLIGHT: usize = 4;

/// Long enough to ride out throttling, and short enough for a person to wait for the error.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct S3 {
    store: AmazonS3,
    prefix: String,
    runtime: Arc<Runtime>,
}

impl S3 {
    pub fn new(bucket: &str, prefix: &str) -> io::Result<Self> {
        // It is an error only if some other part of the process has chosen already.
        let _ = Arc::unwrap_or_clone(embank_link::crypto_provider()).install_default();
        let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
        let endpoints = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
        let names_http = endpoints
            .iter()
            .filter_map(|key| builder.get_config_value(key))
            .any(|it| it.starts_with("http://"));
        let builder = if names_http { builder.with_allow_http(true) } else { builder };
        let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
        let store = builder.with_retry(retry).build().map_err(io_error)?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(PARTS_IN_FLIGHT)
            .thread_name("s3")
            .enable_all()
            .build()?;
        Ok(Self { store, prefix: prefix.into(), runtime: Arc::new(runtime) })
    }

    fn path(&self, name: &str) -> io::Result<Path> {
        Path::parse(format!("{}/{name}", self.prefix)).map_err(io::Error::other)
    }

    fn wait<T>(&self, call: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        self.runtime.block_on(call).map_err(io_error)
    }
}

impl Backend for S3 {
    fn create(&self, name: &str) -> io::Result<Box<dyn FileWriter>> {
        Ok(Box::new(Multipart {
            upload: self.wait(self.store.put_multipart(&self.path(name)?))?,
            part: PutPayloadMut::new(),
            parts_sent: 0,
            in_flight: JoinSet::new(),
            is_finished: false,
            runtime: self.runtime.clone(),
        }))
    }

    fn publish(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.wait(self.store.put_opts(&self.path(name)?, contents.into(), PutMode::Create.into())).map(drop)
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        Ok(self.wait(self.store.head(&self.path(name)?))?.size)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.wait(self.store.get_range(&self.path(name)?, range))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<FileInfo>> {
        let objects = self.wait(self.store.list_with_delimiter(Some(&self.path(folder)?)))?.objects;
        let listed = objects.into_iter().filter_map(|object| {
            let name = object.location.as_ref().strip_prefix(&self.prefix)?.trim_start_matches('/').into();
            Some(FileInfo { name, bytes: object.size, modified: object.last_modified.into() })
        });
        Ok(listed.collect())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.wait(self.store.delete(&self.path(name)?))
    }

    fn read_ahead_bytes(&self) -> u64 {
        16 << 20
    }
}

struct Multipart {
    upload: Box<dyn MultipartUpload>,
    part: PutPayloadMut,
    parts_sent: usize,
    in_flight: JoinSet<object_store::Result<()>>,
    is_finished: bool,
    runtime: Arc<Runtime>,
}

impl Multipart {
    /// Sends the part so far, and waits until at most `in_flight` are on their way.
    fn send_part(&mut self, in_flight: usize) -> io::Result<()> {
        if !self.part.is_empty() {
            let sending = self.upload.put_part(std::mem::take(&mut self.part).freeze());
            self.in_flight.spawn_on(sending, self.runtime.handle());
            self.parts_sent += 1;
        }
        while self.in_flight.len() > in_flight
            && let Some(sent) = self.runtime.block_on(self.in_flight.join_next())
        {
            sent?.map_err(io_error)?;
        }
        Ok(())
    }
}

impl FileWriter for Multipart {
    fn write(&mut self, bytes: Bytes) -> io::Result<()> {
        self.part.push(bytes);
        if self.part.content_length() >= FIRST_PART_BYTES * (1 + self.parts_sent / PARTS_OF_ONE_SIZE) {
            self.send_part(PARTS_IN_FLIGHT - 1)?;
        }
        Ok(())
    }

    fn finish(&mut self) -> io::Result<()> {
        self.send_part(0)?;
        self.runtime.block_on(self.upload.complete()).map_err(io_error)?;
        self.is_finished = true;
        Ok(())
    }
}

impl Drop for Multipart {
    fn drop(&mut self) {
        if !self.is_finished {
            self.in_flight.abort_all();
            // Parts that are left behind cost money and cannot be listed as files.
            let _ = self.runtime.block_on(self.upload.abort());
        }
    }
}

fn io_error(error: object_store::Error) -> io::Error {
    use object_store::Error::{AlreadyExists, NotFound, PermissionDenied, Precondition, Unauthenticated};
    // A refused listing comes as a generic error, with the status only in its text.
    let text = error.to_string();
    let is_denied =
        matches!(error, PermissionDenied { .. } | Unauthenticated { .. }) || text.contains("403 Forbidden");
    match error {
        _ if is_denied => io::Error::new(
            io::ErrorKind::PermissionDenied,
            format!("S3 refused the credentials (check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY): {text}"),
        ),
        NotFound { .. } => io::Error::new(io::ErrorKind::NotFound, text),
        AlreadyExists { .. } | Precondition { .. } => io::Error::new(io::ErrorKind::AlreadyExists, text),
        _ => io::Error::other(text),
    }
}
