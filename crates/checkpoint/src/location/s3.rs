//! A prefix in an S3 bucket, behind blocking calls.
//!
//! A call fails once S3 has been silent for 30 s, or `AWS_TIMEOUT`. All parts of an upload but the last have one size.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{
    BackoffConfig, ClientConfigKey, MultipartUpload, ObjectStore, ObjectStoreExt, PutMode, PutPayloadMut,
    RetryConfig,
};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use super::interrupt::{INTERRUPT_CHECK_INTERVAL, Interrupt};
use super::s3_answers::CheckingConnector;
use super::{Backend, FileInfo, FileWriter};
use crate::Error;

/// A listing of so many files may have taken several requests. A page has 1,000 entries, some of which are folders.
const PAGE_OBJECTS: usize = 500;

/// All of a file's parts but the last have one size, as Cloudflare R2 and other stores demand. It is at least this.
const MIN_PART_BYTES: usize = 8 << 20;
/// S3 takes 10,000 parts, which leaves room for a file that is a fifth longer than was expected.
const MAX_PARTS: u64 = 8192;
const PARTS_IN_FLIGHT: usize = 4;

/// Long enough to ride out throttling, and short enough for a person to wait for the error.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const LONGEST_BACKOFF: Duration = Duration::from_secs(3);

/// The library's timeouts cannot be turned off by name.
const NO_TIMEOUT: &str = "365days";

/// The library does not tell how far an upload has come. So one goes on for as long as S3 answers other requests, which is
/// tried this often, and for as long as it would take at the slowest pace that is of any use.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
const SLOWEST_UPLOAD_BYTES_PER_S: usize = 16 << 10;

/// The buckets that have refused this process a second file of one name.
static EXCLUSIVE: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

pub(super) struct S3 {
    /// With its endpoint.
    bucket: String,
    /// Its requests fail once S3 has been silent for a while, and not because they take long.
    store: AmazonS3,
    /// For writes, during which S3 is silent until it has the last byte. They are timed by [`Watch`].
    uploads: OnceLock<AmazonS3>,
    uploads_builder: AmazonS3Builder,
    prefix: String,
    waiter: Arc<Waiter>,
}

impl S3 {
    pub fn new(bucket: &str, prefix: &str, interrupt: Arc<Interrupt>) -> io::Result<Self> {
        // It is an error only if some other part of the process has chosen already.
        let _ = Arc::unwrap_or_clone(embank_link::crypto_provider()).install_default();
        let builder =
            AmazonS3Builder::from_env().with_bucket_name(bucket).with_http_connector(CheckingConnector);
        let endpoints = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
        let endpoints = Vec::from_iter(endpoints.iter().filter_map(|key| builder.get_config_value(key)));
        let names_http = endpoints.iter().any(|it| it.starts_with("http://"));
        let builder = if names_http { builder.with_allow_http(true) } else { builder };
        let backoff = BackoffConfig { max_backoff: LONGEST_BACKOFF, ..BackoffConfig::default() };
        let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, max_retries: 1000, backoff };
        let [whole, silence] =
            [ClientConfigKey::Timeout, ClientConfigKey::ReadTimeout].map(AmazonS3ConfigKey::Client);
        let longest_silence = builder.get_config_value(&silence).or(builder.get_config_value(&whole));
        let builder = builder.with_retry(retry).with_config(whole, NO_TIMEOUT);
        let store = builder.clone().with_config(silence, longest_silence.unwrap_or("30s".into()));
        let store = store.build().map_err(io_error)?;
        let uploads_builder =
            builder.with_config(silence, NO_TIMEOUT).with_credentials(store.credentials().clone());
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(PARTS_IN_FLIGHT)
            .thread_name("s3")
            .enable_all()
            .build()?;
        Ok(Self {
            bucket: format!("{endpoints:?}/{bucket}"),
            store,
            uploads: OnceLock::new(),
            uploads_builder,
            prefix: prefix.into(),
            waiter: Arc::new(Waiter { runtime, interrupt }),
        })
    }

    fn path(&self, name: &str) -> io::Result<Path> {
        Path::parse(format!("{}/{name}", self.prefix)).map_err(io::Error::other)
    }

    fn name_of(&self, path: &Path) -> Option<String> {
        Some(path.as_ref().strip_prefix(&self.prefix)?.trim_start_matches('/').into())
    }

    fn wait<T>(&self, call: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        self.waiter.wait(call)?.map_err(io_error)
    }

    /// It is made when it is first needed, since readers open a location again and again.
    fn uploads(&self) -> io::Result<&AmazonS3> {
        if let Some(store) = self.uploads.get() {
            return Ok(store);
        }
        let store = self.uploads_builder.clone().build().map_err(io_error)?;
        Ok(self.uploads.get_or_init(|| store))
    }

    fn watch(&self, name: &str) -> io::Result<Watch> {
        Ok(Watch { store: self.store.clone(), path: self.path(name)? })
    }
}

/// Blocks on requests, until they end or the caller is interrupted.
struct Waiter {
    runtime: Runtime,
    interrupt: Arc<Interrupt>,
}

impl Waiter {
    fn wait<T>(&self, request: impl Future<Output = T>) -> io::Result<T> {
        let (mut request, mut grace) = (std::pin::pin!(request), None);
        loop {
            // Asked outside the runtime, since a signal handler may make calls of its own.
            let slice = async { tokio::time::timeout(INTERRUPT_CHECK_INTERVAL, &mut request).await };
            match self.runtime.block_on(slice) {
                Ok(answer) => return Ok(answer),
                Err(_) if self.interrupt.ends(&mut grace) => {
                    return Err(io::Error::other(Error::Interrupted));
                }
                Err(_) => {}
            }
        }
    }
}

/// Tells a slow write of one file from a dead one.
#[derive(Clone)]
struct Watch {
    store: AmazonS3,
    path: Path,
}

impl Watch {
    /// Waits for a request that sends so many `bytes`.
    async fn send<T>(
        self,
        bytes: usize,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> io::Result<T> {
        let patience = RETRY_TIMEOUT + Duration::from_secs((bytes / SLOWEST_UPLOAD_BYTES_PER_S) as u64);
        let silence = async {
            loop {
                tokio::time::sleep(PROBE_INTERVAL).await;
                if let Err(error @ object_store::Error::Generic { .. }) = self.store.head(&self.path).await {
                    return io_error(error);
                }
            }
        };
        tokio::select! {
            answer = request => answer.map_err(io_error),
            error = silence => Err(error),
            () = tokio::time::sleep(patience) => {
                Err(io::Error::new(io::ErrorKind::TimedOut, format!("S3 has not answered for {patience:?}")))
            }
        }
    }
}

impl Backend for S3 {
    fn create(&self, name: &str, most_bytes: u64) -> io::Result<Box<dyn FileWriter>> {
        let watch = self.watch(name)?;
        Ok(Box::new(Multipart {
            upload: self.waiter.wait(watch.clone().send(0, self.uploads()?.put_multipart(&watch.path)))??,
            watch,
            bytes: 0,
            part: PutPayloadMut::new(),
            part_bytes: MIN_PART_BYTES.max((most_bytes / MAX_PARTS) as usize),
            in_flight: JoinSet::new(),
            is_finished: false,
            waiter: self.waiter.clone(),
        }))
    }

    fn publish(&self, name: &str, contents: Bytes) -> io::Result<()> {
        let (path, bytes) = (self.path(name)?, contents.len());
        let put = self.uploads()?.put_opts(&path, contents.into(), PutMode::Create.into());
        self.waiter.wait(self.watch(name)?.send(bytes, put))?.map(drop)
    }

    fn check_exclusive(&self) -> io::Result<()> {
        if EXCLUSIVE.lock().contains(&self.bucket) {
            return Ok(());
        }
        let name = format!("probe-{:016x}", embank_link::random::<u64>());
        let is_exclusive = match (0..2).try_for_each(|_| self.publish(&name, Bytes::from_static(b"probe"))) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            written_twice => written_twice.is_err(),
        };
        // An export needs no right to remove files.
        let _ = self.remove(&name);
        if !is_exclusive {
            return Err(io::Error::other(
                "this S3 server ignores conditional writes (If-None-Match), so one save could replace another. Use a \
                 server that supports them, or a folder",
            ));
        }
        EXCLUSIVE.lock().insert(self.bucket.clone());
        Ok(())
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        Ok(self.wait(self.store.head(&self.path(name)?))?.size)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.wait(self.store.get_range(&self.path(name)?, range))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<FileInfo>> {
        let list = || -> io::Result<_> {
            Ok(self.wait(self.store.list_with_delimiter(Some(&self.path(folder)?)))?.objects)
        };
        let mut objects = list()?;
        // A listing of several pages is no snapshot, and may miss both a file and the one that replaces it.
        if folder.is_empty() && objects.len() >= PAGE_OBJECTS {
            objects.extend(list()?);
            objects.sort_by(|one, other| one.location.cmp(&other.location));
            objects.dedup_by(|one, other| one.location == other.location);
        }
        let listed = objects.into_iter().filter_map(|object| {
            let name = self.name_of(&object.location)?;
            Some(FileInfo {
                name,
                bytes: object.size,
                modified: object.last_modified.into(),
                has_gone: false,
            })
        });
        Ok(listed.collect())
    }

    fn walk(&self) -> io::Result<Vec<String>> {
        let (mut objects, mut names) = (self.store.list(Some(&self.path("")?)), Vec::new());
        while let Some(object) = self.waiter.wait(poll_fn(|context| objects.as_mut().poll_next(context)))? {
            let name = self.name_of(&object.map_err(io_error)?.location);
            names.extend(name.filter(|name| !name.split('/').any(|part| part.starts_with('.'))));
        }
        Ok(names)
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
    watch: Watch,
    bytes: u64,
    part: PutPayloadMut,
    part_bytes: usize,
    in_flight: JoinSet<io::Result<()>>,
    is_finished: bool,
    waiter: Arc<Waiter>,
}

impl Multipart {
    /// Sends the part so far, and waits until at most `in_flight` are on their way.
    fn send_part(&mut self, in_flight: usize) -> io::Result<()> {
        if !self.part.is_empty() {
            let part = std::mem::take(&mut self.part).freeze();
            let sending = self.watch.clone().send(part.content_length(), self.upload.put_part(part));
            self.in_flight.spawn_on(sending, self.waiter.runtime.handle());
        }
        while self.in_flight.len() > in_flight
            && let Some(sent) = self.waiter.wait(self.in_flight.join_next())?
        {
            sent??;
        }
        Ok(())
    }
}

impl FileWriter for Multipart {
    fn write(&mut self, mut bytes: Bytes) -> io::Result<()> {
        self.bytes += bytes.len() as u64;
        while !bytes.is_empty() {
            self.part.push(bytes.split_to(bytes.len().min(self.part_bytes - self.part.content_length())));
            if self.part.content_length() == self.part_bytes {
                self.send_part(PARTS_IN_FLIGHT - 1)?;
            }
        }
        Ok(())
    }

    fn finish(&mut self) -> io::Result<()> {
        self.send_part(0)?;
        // S3 may take minutes to join the parts. If its answer is lost, the repeat finds no upload, but the file is there.
        let Watch { store, path } = &self.watch;
        if let Err(error) =
            self.waiter.wait(self.watch.clone().send(MIN_PART_BYTES, self.upload.complete()))?
            && (error.kind() != io::ErrorKind::NotFound
                || !self.waiter.wait(store.head(path))?.is_ok_and(|found| found.size == self.bytes))
        {
            return Err(error);
        }
        self.is_finished = true;
        Ok(())
    }
}

impl Drop for Multipart {
    fn drop(&mut self) {
        if !self.is_finished {
            self.in_flight.abort_all();
            // Parts that are left behind cost money and cannot be listed as files.
            let _ = self.waiter.wait(self.watch.clone().send(0, self.upload.abort()));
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
