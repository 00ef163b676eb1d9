//! Calls that wait for the servers, made on many tables at once so that they share their frames.

use std::sync::Arc;
use std::task::{Poll, ready};

use embank_cache::{AwaitedReply, Cache, ExactRead, Flush, Lookup};
use embank_rows::{Batch, Version};
use embank_wire::Time;
use parking_lot::MutexGuard;

use crate::error::Result;
use crate::shared::Shared;
use crate::state::{ClientState, Handle};

/// One table's part in an [`exchange`].
pub(crate) trait Call {
    /// What the cache hands out for the call while it is under way.
    type Begun;

    fn begin(&self, cache: &mut Cache, now: Time) -> Self::Begun;

    fn poll(&mut self, cache: &mut Cache, now: Time, begun: &mut Self::Begun) -> Poll<Result<()>>;

    /// The one answer that a pending call needs first, if it can tell.
    fn awaited(_: &Self::Begun) -> Option<AwaitedReply> {
        None
    }

    /// Frees what the call holds, whether or not it has finished.
    fn end(cache: &mut Cache, begun: Self::Begun);
}

/// Begins all the calls, sends their requests together, and waits until each is done or one has failed.
pub(crate) fn exchange<C: Call>(
    shared: &Shared,
    state: &mut MutexGuard<'_, ClientState>,
    calls: Vec<(Handle, C)>,
) -> Result<()> {
    calls.iter().try_for_each(|&(handle, _)| state.cache(handle).map(drop))?;
    let mut running = Vec::with_capacity(calls.len());
    for (handle, call) in calls {
        running.push((handle, call.begin(state.cache(handle)?, shared.now()), call));
    }
    // Before serving, which takes a while, and even if nothing is missing: the feed must keep moving.
    shared.send(state);

    let mut done = 0;
    let result = shared.wait(state, shared.options.timeout, |state, now| {
        for (handle, begun, call) in &mut running[done..] {
            let polled = call.poll(state.cache(*handle)?, now, begun);
            if polled.is_pending() {
                state.needed = C::awaited(begun).map(|awaited| (*handle, awaited));
            }
            ready!(polled)?;
            done += 1;
        }
        Poll::Ready(Ok(()))
    });
    for (handle, begun, _) in running {
        if let Ok(cache) = state.cache(handle) {
            C::end(cache, begun);
        }
    }
    shared.send(state);
    result
}

/// Serves rows within the read bound.
pub(crate) struct LookupCall<'a> {
    pub batch: &'a Arc<Batch>,
    pub values: &'a mut [f32],
    pub versions: Option<&'a mut [Version]>,
}

impl Call for LookupCall<'_> {
    type Begun = Lookup;

    fn begin(&self, cache: &mut Cache, now: Time) -> Lookup {
        cache.begin_lookup(now, self.batch)
    }

    fn poll(&mut self, cache: &mut Cache, now: Time, lookup: &mut Lookup) -> Poll<Result<()>> {
        cache.poll_lookup(now, lookup, self.values, self.versions.as_deref_mut())
    }

    fn awaited(lookup: &Lookup) -> Option<AwaitedReply> {
        lookup.awaited()
    }

    fn end(cache: &mut Cache, lookup: Lookup) {
        cache.cancel_lookup(lookup);
    }
}

/// Fills the same outputs from the shards, past the cache.
pub(crate) struct ReadCall<'a>(pub LookupCall<'a>);

impl Call for ReadCall<'_> {
    type Begun = ExactRead;

    fn begin(&self, cache: &mut Cache, now: Time) -> ExactRead {
        cache.begin_read(now, self.0.batch)
    }

    fn poll(&mut self, cache: &mut Cache, _: Time, read: &mut ExactRead) -> Poll<Result<()>> {
        cache.poll_read(read, self.0.values, self.0.versions.as_deref_mut())
    }

    fn end(cache: &mut Cache, read: ExactRead) {
        cache.cancel_read(read);
    }
}

/// Waits until every update accepted so far is acknowledged.
pub(crate) struct FlushCall;

impl Call for FlushCall {
    type Begun = Flush;

    fn begin(&self, cache: &mut Cache, now: Time) -> Flush {
        cache.begin_flush(now)
    }

    fn poll(&mut self, cache: &mut Cache, _: Time, flush: &mut Flush) -> Poll<Result<()>> {
        cache.poll_flush(flush)
    }

    fn end(_: &mut Cache, _: Flush) {}
}
