//! The workers' all-reduce, which sums the gradients of hot rows and is the barrier of a step in windows.
//!
//! A host's workers first sum among themselves, so that each holds one slice of the host's sum. Each then sums its slice
//! with the same worker of every other host, and hands the result to its neighbours. Floats travel as bfloat16. Each is
//! added up in a fixed order and finished by one worker, so all workers get the same bits, and so does every run.
//! Like PyTorch's own all-reduce it is not encrypted.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener, UnixStream};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use half::bf16;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::runtime::Runtime;
use zerocopy::IntoBytes;

/// A buffer is not cut into slices shorter than this. A short one thus goes up and down a tree, in the fewest messages.
const MIN_SLICE_FLOATS: usize = 8192;

/// A worker whose peers can already connect to it.
pub(crate) struct Listening {
    run: String,
    worker: u32,
    for_host: UnixListener,
    for_other_hosts: TcpListener,
}

/// One worker's end of the all-reduce.
pub(crate) struct AllReduce {
    within_host: Group,
    among_hosts: Group,
    /// So many of each host's workers talk to other hosts: all of the smallest host's.
    speakers: usize,
    runtime: Runtime,
}

/// The store sums through it, and the worker reports its bytes.
pub(crate) type SharedAllReduce = Arc<Mutex<AllReduce>>;

/// Workers that sum a buffer together, in as many steps as their number has bits, whether or not it is a power of two.
#[derive(Default)]
struct Group {
    rank: usize,
    size: usize,
    /// By the peer's rank.
    links: BTreeMap<usize, (Reader, Writer)>,
    sent: Vec<u16>,
    received: Vec<u16>,
    bytes_sent: u64,
}

type Reader = Box<dyn AsyncRead + Unpin + Send>;
type Writer = Box<dyn AsyncWrite + Unpin + Send>;

impl Listening {
    /// Listens only on the address from which this machine reaches the `collector`.
    pub(crate) fn new(run: &str, worker: u32, collector: &str) -> Result<Self> {
        let route = UdpSocket::bind("0.0.0.0:0").and_then(|it| it.connect(collector).map(|()| it));
        let route =
            route.or_else(|_| UdpSocket::bind("[::]:0").and_then(|it| it.connect(collector).map(|()| it)))?;
        Ok(Self {
            run: run.to_owned(),
            worker,
            for_host: UnixListener::bind_addr(&local_address(run, worker)?)?,
            for_other_hosts: TcpListener::bind((route.local_addr()?.ip(), 0))?,
        })
    }

    pub(crate) fn address(&self) -> Result<SocketAddr> {
        Ok(self.for_other_hosts.local_addr()?)
    }

    /// Takes the workers of each host, and every worker's [`Self::address`].
    pub(crate) fn connect(self, hosts: &[Range<u32>], addresses: &[SocketAddr]) -> Result<AllReduce> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let entered = runtime.enter();
        let host = hosts.iter().position(|it| it.contains(&self.worker)).context("a worker has no host")?;
        let (first, rank) = (hosts[host].start, self.worker - hosts[host].start);
        let speakers = hosts.iter().map(Range::len).min().unwrap_or(1);

        let mut within_host = Group { rank: rank as usize, size: hosts[host].len(), ..Group::default() };
        let dial = |peer| Ok(UnixStream::connect_addr(&local_address(&self.run, first + peer as u32)?)?);
        for (peer, stream) in within_host.meet(&self.run, dial, || Ok(self.for_host.accept()?.0))? {
            stream.set_nonblocking(true)?;
            let (reader, writer) = tokio::net::UnixStream::from_std(stream)?.into_split();
            within_host.links.insert(peer, (Box::new(reader), Box::new(writer)));
        }

        let mut among_hosts = Group { rank: 0, size: 1, ..Group::default() };
        // The lowest ranks own a short buffer's slices, so each of a host's workers counts from another host.
        let first_host = within_host.rank * hosts.len() / speakers % hosts.len();
        if within_host.rank < speakers {
            (among_hosts.rank, among_hosts.size) =
                ((host + hosts.len() - first_host) % hosts.len(), hosts.len());
        }
        let dial = |peer: usize| {
            let address = addresses[(hosts[(first_host + peer) % hosts.len()].start + rank) as usize];
            TcpStream::connect(address).with_context(|| format!("cannot reach the worker at {address}"))
        };
        for (peer, stream) in among_hosts.meet(&self.run, dial, || Ok(self.for_other_hosts.accept()?.0))? {
            stream.set_nodelay(true)?;
            stream.set_nonblocking(true)?;
            let (reader, writer) = tokio::net::TcpStream::from_std(stream)?.into_split();
            among_hosts.links.insert(peer, (Box::new(reader), Box::new(writer)));
        }
        drop(entered);
        Ok(AllReduce { within_host, among_hosts, speakers, runtime })
    }
}

impl AllReduce {
    /// Replaces `floats` with their sum over all workers. Unless there are none, it returns only once all have come.
    pub(crate) fn sum(&mut self, floats: &mut [f32]) -> Result<()> {
        let Self { within_host, among_hosts, speakers, runtime } = self;
        let (length, hosts) = (floats.len(), among_hosts.size);
        let summed = runtime.block_on(async {
            let own = within_host.reduce_scatter(floats, *speakers, length).await?;
            let slice = &mut floats[own];
            let finished = among_hosts.reduce_scatter(slice, hosts, length).await?;
            slice[finished].iter_mut().for_each(|float| *float = widen(narrow(*float)));
            among_hosts.all_gather(slice, hosts, length).await?;
            within_host.all_gather(floats, *speakers, length).await
        });
        summed.context("the all-reduce failed")
    }

    /// What this worker has sent to other hosts, without TCP's headers.
    pub(crate) fn bytes_sent(&self) -> u64 {
        self.among_hosts.bytes_sent
    }
}

impl Group {
    /// In each step a worker sends so many slices to the worker that is so far ahead of it.
    fn steps(&self) -> Vec<(usize, usize)> {
        let left = std::iter::successors(Some(self.size), |left| Some(left.div_ceil(2)));
        left.take_while(|&left| left > 1).map(|left| (left / 2, left.div_ceil(2))).collect()
    }

    fn neighbours(&self, distance: usize) -> (usize, usize) {
        ((self.rank + distance) % self.size, (self.rank + self.size - distance) % self.size)
    }

    /// Dials the peers of lower rank, and waits for the others.
    fn meet<S: Read + Write>(
        &self,
        run: &str,
        dial: impl Fn(usize) -> Result<S>,
        accept: impl Fn() -> Result<S>,
    ) -> Result<BTreeMap<usize, S>> {
        let greeting = |rank: usize| format!("{run} {rank:010}").into_bytes();
        let peers =
            self.steps().into_iter().flat_map(|(_, distance)| <[_; 2]>::from(self.neighbours(distance)));
        let mut awaited = BTreeMap::from_iter(peers.map(|peer| (greeting(peer), peer)));
        let mut streams = BTreeMap::new();
        for (_, peer) in awaited.extract_if(.., |_, peer| *peer < self.rank) {
            streams.entry(peer).or_insert(dial(peer)?).write_all(&greeting(self.rank))?;
        }
        while !awaited.is_empty() {
            let (mut stream, mut heard) = (accept()?, greeting(0));
            stream.read_exact(&mut heard)?;
            streams.insert(awaited.remove(&heard).context("a stranger came to the all-reduce")?, stream);
        }
        Ok(streams)
    }

    /// Gives each of the first `owners` workers the sum of one slice, and returns this worker's place in `floats`.
    async fn reduce_scatter(
        &mut self,
        floats: &mut [f32],
        owners: usize,
        whole: usize,
    ) -> Result<Range<usize>> {
        let length = floats.len();
        for (count, distance) in self.steps() {
            let (ahead, behind) = self.neighbours(distance);
            let (given, taken) =
                (self.slices(length, owners, ahead, count), self.slices(length, owners, self.rank, count));
            self.exchange(floats, (ahead, given), (behind, taken), whole, |own, other| own + other).await?;
        }
        let [own, _] = self.slices(length, owners, self.rank, 1);
        Ok(own)
    }

    /// Spreads the owners' slices, by the same ways backward.
    async fn all_gather(&mut self, floats: &mut [f32], owners: usize, whole: usize) -> Result<()> {
        let length = floats.len();
        for (count, distance) in self.steps().into_iter().rev() {
            let (ahead, behind) = self.neighbours(distance);
            let (given, taken) =
                (self.slices(length, owners, self.rank, count), self.slices(length, owners, ahead, count));
            self.exchange(floats, (behind, given), (ahead, taken), whole, |_, other| other).await?;
        }
        Ok(())
    }

    /// The slices of `count` workers from `first` on, which may wrap around.
    fn slices(&self, length: usize, owners: usize, first: usize, count: usize) -> [Range<usize>; 2] {
        let start = |rank: usize| length.min(rank * length.div_ceil(owners).max(MIN_SLICE_FLOATS));
        [
            start(first)..start(self.size.min(first + count)),
            0..start((first + count).saturating_sub(self.size)),
        ]
    }

    /// Sends and receives at once, since every worker sends first. A message begins with the `whole` buffer's length.
    async fn exchange(
        &mut self,
        floats: &mut [f32],
        (to, given): (usize, [Range<usize>; 2]),
        (from, taken): (usize, [Range<usize>; 2]),
        whole: usize,
        combine: impl Fn(f32, f32) -> f32,
    ) -> Result<()> {
        let Self { links, sent, received, bytes_sent, .. } = self;
        let header = [whole as u16, (whole >> 16) as u16];
        sent.clear();
        sent.extend(header);
        given.into_iter().for_each(|slice| sent.extend(floats[slice].iter().map(|&float| narrow(float))));
        received.resize(taken.iter().map(Range::len).sum(), 0);

        let (mut reader, mut writer) = (None, None);
        for (&peer, link) in links {
            reader = reader.or((peer == from && !received.is_empty()).then_some(&mut link.0));
            writer = writer.or((peer == to && sent.len() > header.len()).then_some(&mut link.1));
        }
        let sending = async {
            let Some(writer) = writer else { return anyhow::Ok(()) };
            *bytes_sent += sent.as_bytes().len() as u64;
            Ok(writer.write_all(sent.as_bytes()).await?)
        };
        let receiving = async {
            let Some(reader) = reader else { return anyhow::Ok(()) };
            let mut theirs = [0u16; 2];
            reader.read_exact(theirs.as_mut_bytes()).await.context("another worker has gone")?;
            ensure!(theirs == header, "this worker sums {whole} floats, and another does not");
            Ok(reader.read_exact(received.as_mut_bytes()).await.map(drop)?)
        };
        tokio::try_join!(sending, receiving)?;

        let (before_wrap, after_wrap) = received.split_at(taken[0].len());
        for (slice, others) in taken.into_iter().zip([before_wrap, after_wrap]) {
            floats[slice].iter_mut().zip(others).for_each(|(own, &other)| *own = combine(*own, widen(other)));
        }
        Ok(())
    }
}

#[inline]
fn narrow(float: f32) -> u16 {
    bf16::from_f32(float).to_bits()
}

#[inline]
fn widen(bits: u16) -> f32 {
    f32::from_bits(u32::from(bits) << 16)
}

fn local_address(run: &str, worker: u32) -> Result<net::SocketAddr> {
    Ok(net::SocketAddr::from_abstract_name(format!("{run}-all-reduce-{worker}"))?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rng::Rng;

    /// What each worker returns, on hosts of these sizes.
    fn on_hosts<T: Send>(test: &str, sizes: &[u32], work: impl Fn(u32, AllReduce) -> T + Sync) -> Vec<T> {
        let (run, mut workers) = (format!("{test}-{}-{sizes:?}", std::process::id()), 0);
        let hosts = Vec::from_iter(sizes.iter().map(|size| {
            workers..{
                workers += size;
                workers
            }
        }));
        let all =
            Vec::from_iter((0..workers).map(|worker| Listening::new(&run, worker, "127.0.0.1:1").unwrap()));
        let addresses = Vec::from_iter(all.iter().map(|it| it.address().unwrap()));
        std::thread::scope(|scope| {
            let run =
                |it: Listening| scope.spawn(|| work(it.worker, it.connect(&hosts, &addresses).unwrap()));
            Vec::from_iter(all.into_iter().map(run)).into_iter().map(|it| it.join().unwrap()).collect()
        })
    }

    fn floats_of(worker: u32, length: usize) -> Vec<f32> {
        let mut rng = Rng::new(worker.into());
        Vec::from_iter((0..length).map(|_| 1.0 + rng.unit()))
    }

    #[test]
    fn all_workers_get_the_same_bits_of_the_sum_whatever_the_hosts_and_the_length() {
        for sizes in [&[1][..], &[5], &[1; 7], &[3, 2, 2], &[2; 6]] {
            for length in [1, MIN_SLICE_FLOATS + 1, 300_001] {
                let sums = on_hosts("sum", sizes, |worker, mut all_reduce| {
                    let mut sums = [(); 2].map(|()| floats_of(worker, length));
                    sums.iter_mut().for_each(|floats| all_reduce.sum(floats).unwrap());
                    sums
                });
                assert!(sums.iter().flatten().all(|sum| *sum == sums[0][0]), "{sizes:?}, {length}");
                let given = Vec::from_iter((0..sums.len()).map(|worker| floats_of(worker as u32, length)));
                for (at, sum) in sums[0][0].iter().enumerate() {
                    let exact: f32 = given.iter().map(|floats| floats[at]).sum();
                    assert!((sum / exact - 1.0).abs() < 0.02, "{sizes:?}, {length}: {sum} for {exact}");
                }
            }
        }
    }

    #[test]
    fn a_host_sends_less_than_twice_the_buffer_in_bfloat16() {
        let sent = on_hosts("bytes", &[2; 5], |_, mut all_reduce| {
            all_reduce.sum(&mut vec![1.0; 100_000]).unwrap();
            all_reduce.bytes_sent()
        });
        // Four fifths of it go out twice, and each worker sends six headers.
        assert_eq!(sent, [2 * 40_000 * 2 + 6 * 4; 10]);
    }

    #[test]
    fn no_host_sends_more_than_the_others_of_a_buffer_with_fewer_slices_than_workers() {
        let sent = on_hosts("spread", &[4; 4], |_, mut all_reduce| {
            all_reduce.sum(&mut vec![1.0; 4 * MIN_SLICE_FLOATS]).unwrap();
            all_reduce.bytes_sent()
        });
        let by_host = Vec::from_iter(sent.chunks(4).map(|it| it.iter().sum::<u64>()));
        assert_eq!(by_host, [by_host[0]; 4]);
    }

    #[test]
    fn buffers_of_different_lengths_are_refused() {
        let sums = on_hosts("lengths", &[1; 3], |worker, mut it| it.sum(&mut vec![1.0; 5 + worker as usize]));
        assert!(sums.iter().all(Result::is_err));
        assert!(format!("{:#}", sums[0].as_ref().unwrap_err()).contains("sums 5 floats"));
    }
}
