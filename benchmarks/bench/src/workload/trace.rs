//! Recorded samples in NumPy files, read a batch at a time so that a worker stays small.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use npyz::{NpyHeader, Order};
use zerocopy::{FromBytes, IntoBytes};

use super::{Reader, Samples, Stream};

pub(super) struct Trace {
    ids: Array,
    labels: Option<Array>,
    next: u64,
}

impl Trace {
    pub(super) fn open(folder: &Path, reader: Reader) -> Result<Self> {
        let stem = match reader {
            Reader::Worker(index) => format!("worker-{index:05}"),
            Reader::HeldOut => "heldout".to_owned(),
        };
        let ids = Array::open(folder.join(format!("{stem}.ids.npy")), Content::Ids)?;
        // The first worker's files decide, so that one missing file is an error and not a lazy worker.
        let labels = if folder.join("worker-00000.labels.npy").exists() {
            let labels = Array::open(folder.join(format!("{stem}.labels.npy")), Content::Labels)?;
            ensure!(
                labels.samples == ids.samples,
                "{} has {} labels for the {} samples of {}",
                labels.path.display(),
                labels.samples,
                ids.samples,
                ids.path.display(),
            );
            Some(labels)
        } else {
            None
        };
        Ok(Self { ids, labels, next: 0 })
    }
}

impl Stream for Trace {
    fn take(&mut self, count: usize, _clock: u64) -> Result<Samples> {
        let first = self.next;
        let count = count.min((self.ids.samples - first) as usize);
        self.next = (first + count as u64) % self.ids.samples;
        let mut samples =
            Samples { ids: self.ids.read(first, count)?, labels: Vec::new(), width: self.ids.width };
        if let Some(labels) = &self.labels {
            samples.labels = labels.read(first, count)?;
            if let Some(at) = samples.labels.iter().position(|label| !(0.0..=1.0).contains(label)) {
                let (path, label) = (labels.path.display(), samples.labels[at]);
                bail!("{path}: label {} is {label}, but labels must lie between 0 and 1", first + at as u64);
            }
        }
        Ok(samples)
    }

    fn is_labelled(&self) -> bool {
        self.labels.is_some()
    }

    fn length(&self) -> Option<u64> {
        Some(self.ids.samples)
    }
}

#[derive(Clone, Copy)]
enum Content {
    Ids,
    Labels,
}

/// A `.npy` file whose header has been checked against its size.
struct Array {
    path: PathBuf,
    file: File,
    data_offset: u64,
    samples: u64,
    width: usize,
}

impl Array {
    fn open(path: PathBuf, content: Content) -> Result<Self> {
        Self::check(&path, content).with_context(|| format!("cannot use the trace file {}", path.display()))
    }

    fn check(path: &Path, content: Content) -> Result<Self> {
        let mut file = File::open(path)?;
        let header = read_header(&mut file).context("it is not in NumPy's .npy format")?;
        let dtype = header.dtype().descr();
        let (samples, width, item_bytes) = match (content, dtype.trim_matches('\''), header.shape()) {
            (Content::Ids, "<u8" | "<i8", &[samples, width]) => (samples, width, 8),
            (Content::Labels, "<f4", &[samples] | &[samples, 1]) => (samples, 1, 4),
            (Content::Ids, _, shape) => bail!("ids must be uint64, samples x ids, not {dtype} {shape:?}"),
            (Content::Labels, _, shape) => {
                bail!("labels must be float32, one a sample, not {dtype} {shape:?}")
            }
        };
        ensure!(samples > 0 && width > 0, "it is empty");
        ensure!(header.order() == Order::C || width == 1, "it is in Fortran order: use ascontiguousarray");
        let data_offset = file.stream_position()?;
        let held = (file.metadata()?.len() - data_offset) / item_bytes / width;
        ensure!(held >= samples, "it is cut short: it holds {held} of its {samples} samples");
        Ok(Self { path: path.to_owned(), file, data_offset, samples, width: width as usize })
    }

    fn read<T: FromBytes + IntoBytes + Default + Clone>(&self, first: u64, count: usize) -> Result<Vec<T>> {
        let mut items = vec![T::default(); count * self.width];
        let offset = self.data_offset + first * (self.width * size_of::<T>()) as u64;
        self.file
            .read_exact_at(items.as_mut_bytes(), offset)
            .with_context(|| format!("cannot read the trace file {}", self.path.display()))?;
        Ok(items)
    }
}

/// The library's parser takes exponential time over nested brackets, so it sees only a line with few.
fn read_header(file: &mut File) -> Result<NpyHeader> {
    const MAX_BYTES: u64 = 4096;
    // The magic, the version and a length, in any of whose bytes a newline means nothing.
    let mut header = vec![0; 12];
    file.read_exact(&mut header)?;
    BufReader::new(Read::take(&*file, MAX_BYTES)).read_until(b'\n', &mut header)?;
    ensure!(header.iter().filter(|byte| b"([{".contains(byte)).count() <= 4, "its header is nested");
    let mut unread = &header[..];
    let parsed = NpyHeader::from_reader(&mut unread)?;
    file.seek(SeekFrom::Start((header.len() - unread.len()) as u64))?;
    Ok(parsed)
}
