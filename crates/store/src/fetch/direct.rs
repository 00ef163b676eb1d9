//! Reads pages from a real folder, past the kernel's cache and many at once.
//!
//! That takes `O_DIRECT` and `io_submit`, which containers allow, unlike io_uring. Where either is missing, the pages are read
//! one after the other (`journal/design/tier.md`).

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::directory::{Device, ExtentFile, PageRead};
use crate::fs::with_handle;

/// With no file to spare, a reader still opens so many for a moment.
const PASSING_FILES: usize = 8;

/// How many more extents a process may keep open for reading.
#[derive(Clone, Debug)]
pub struct SpareFiles(Arc<AtomicUsize>);

impl SpareFiles {
    /// So many in all.
    pub fn new(files: usize) -> Self {
        Self(Arc::new(files.into()))
    }
}

pub(super) struct KeptFile(File, SpareFiles);

impl Drop for KeptFile {
    fn drop(&mut self) {
        self.1.0.fetch_add(1, Relaxed);
    }
}

/// One replica's folder, as a [`Device`].
pub struct DirectReader {
    folder: PathBuf,
    spare_files: SpareFiles,
    queue: Option<aio::Queue>,
}

impl DirectReader {
    /// It keeps extents open for as long as there are `spare_files`.
    pub fn new(folder: PathBuf, spare_files: SpareFiles) -> Self {
        Self { folder, spare_files, queue: aio::Queue::new() }
    }

    /// Whether it can have many reads under way.
    pub fn has_queue(&self) -> bool {
        self.queue.is_some()
    }

    /// Opens a file that is not open yet. Returns it if it cannot be kept.
    fn open(&self, extent: &ExtentFile) -> Option<File> {
        if extent.kept.get().is_some() {
            return None;
        }
        let path = self.folder.join(&extent.name);
        let file = with_handle(|| aio::open_direct(&path).or_else(|_| File::open(&path))).ok()?;
        if self.spare_files.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err() {
            return Some(file);
        }
        extent.kept.get_or_init(|| KeptFile(file, self.spare_files.clone()));
        None
    }
}

impl Device for DirectReader {
    fn read_pages(&mut self, reads: &mut [PageRead<'_>]) {
        let mut by_file = reads.chunk_by_mut(|one, next| std::ptr::eq(one.file, next.file)).peekable();
        while by_file.peek().is_some() {
            let (mut opened, mut passing) = (Vec::new(), 0);
            while let Some(reads) = by_file.next_if(|_| passing < PASSING_FILES) {
                let file = self.open(reads[0].file);
                passing += usize::from(file.is_some());
                opened.push((file, reads));
            }
            let mut due = Vec::new();
            for (file, reads) in &mut opened {
                let Some(file) = file.as_ref().or(reads[0].file.kept.get().map(|kept| &kept.0)) else {
                    continue;
                };
                due.extend(reads.iter_mut().map(|read| (file, read.offset, &mut *read.buffer)));
            }
            let done = self.queue.as_mut().map_or(0, |queue| queue.read(&mut due));
            due[done..].iter_mut().for_each(|(file, offset, buffer)| _ = file.read_at(buffer, *offset));
        }
    }
}

#[cfg(all(target_os = "linux", target_endian = "little"))]
#[allow(unsafe_code, reason = "no safe wrapper has these calls")]
mod aio {
    use std::fs::File;
    use std::io;
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::OpenOptionsExt;
    use std::path::Path;

    use libc::{SYS_io_destroy, SYS_io_getevents, SYS_io_setup, SYS_io_submit, c_ulong, syscall};

    use crate::fetch::directory::WAVE_READS;

    /// The kernel's `struct iocb`. Zeroes make it a plain read.
    #[derive(Default)]
    #[repr(C)]
    struct Request {
        data_key_and_flags: [u64; 2],
        opcode_and_priority: u32,
        file: u32,
        buffer: u64,
        bytes: u64,
        offset: u64,
        rest: [u64; 2],
    }

    /// The kernel's `struct io_event`.
    type Event = [u64; 4];

    pub fn open_direct(path: &Path) -> io::Result<File> {
        File::options().read(true).custom_flags(libc::O_DIRECT).open(path)
    }

    /// Between calls it has no read under way.
    pub struct Queue(c_ulong);

    impl Queue {
        pub fn new() -> Option<Self> {
            let mut context: c_ulong = 0;
            // SAFETY: the kernel writes only to `context`.
            (unsafe { syscall(SYS_io_setup, WAVE_READS, &raw mut context) } == 0).then(|| Self(context))
        }

        /// Returns how many of the `reads` the kernel has taken, once it has ended all of those.
        pub fn read(&mut self, reads: &mut [(&File, u64, &mut [u8])]) -> usize {
            let mut requests = Vec::from_iter(reads.iter_mut().map(|(file, offset, buffer)| Request {
                file: file.as_raw_fd().cast_unsigned(),
                buffer: buffer.as_mut_ptr().expose_provenance() as u64,
                bytes: buffer.len() as u64,
                offset: *offset,
                ..Request::default()
            }));
            let pointers = Vec::from_iter(requests.iter_mut().map(std::ptr::from_mut));
            // SAFETY: each request names a buffer that is borrowed until this returns, which is after its read has ended.
            let taken = unsafe { syscall(SYS_io_submit, self.0, pointers.len(), pointers.as_ptr()) };
            let taken = usize::try_from(taken).unwrap_or(0);
            let (mut events, mut left) = (vec![Event::default(); taken], taken);
            while left > 0 {
                let no_timeout = std::ptr::null::<libc::timespec>();
                // SAFETY: `events` has room for as many as are asked for.
                let ended =
                    unsafe { syscall(SYS_io_getevents, self.0, left, left, events.as_mut_ptr(), no_timeout) };
                match usize::try_from(ended) {
                    Ok(ended) => left -= ended,
                    Err(_) if io::Error::last_os_error().kind() == io::ErrorKind::Interrupted => {}
                    // Unwinding would free buffers that the kernel may still write to.
                    Err(_) => std::process::abort(),
                }
            }
            taken
        }
    }

    impl Drop for Queue {
        fn drop(&mut self) {
            // SAFETY: the context is ours, and is not used again.
            unsafe { syscall(SYS_io_destroy, self.0) };
        }
    }
}

#[cfg(not(all(target_os = "linux", target_endian = "little")))]
mod aio {
    use std::fs::File;

    pub fn open_direct(path: &std::path::Path) -> std::io::Result<File> {
        File::open(path)
    }

    pub enum Queue {}

    impl Queue {
        pub fn new() -> Option<Self> {
            None
        }

        pub fn read(&mut self, _: &mut [(&File, u64, &mut [u8])]) -> usize {
            match *self {}
        }
    }
}
