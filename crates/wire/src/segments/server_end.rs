//! A server's end of a connection: frames into requests, and replies into frames.

use bytes::Bytes;

use super::layout::{
    AboutHost, AboutPushes, AboutShard, Body, Columns, ForecastBody, PushBody, ReadBody, ReplySegment,
    RequestSegment, ShortIds, WindowBody, if_new,
};
use super::subsets;
use crate::columns::{MAX_REQUEST_FRAME_BYTES, ensure};
use crate::forecast::{Forecast, RowList};
use crate::frame::{Messages, Outgoing};
use crate::malformed::Malformed;
use crate::position::Positions;
use crate::push::{Push, PushAttempt, PushedRows};
use crate::read::WantedRows;
use crate::short_ids::{IdExpander, Remember, RingSize};
use crate::watermark::Progress;
use crate::window::{Nominees, WindowPart};
use crate::worker::{Read, Reply, Request, RequestBody};
use crate::zero_copy::MIN_SHARED_BYTES;

/// A server's end of one connection. It must see all of the connection's requests in order, and after an error the
/// connection must end.
#[derive(Default)]
pub struct ServerEnd {
    expander: Option<IdExpander>,
    /// How many ids it remembers, until the host has been told.
    untold_ids: u32,
    /// Those of the last push.
    positions: Positions,
}

/// The requests of one frame, which [`ServerEnd::next`] decodes one at a time. A tiny one takes a hundred times as much
/// in memory.
pub struct Requests<'a> {
    segments: Messages<'a>,
    host: AboutHost,
    pushes: AboutPushes,
    shard: AboutShard,
    forecast_reads: Option<WantedRows>,
    nominated_ids: Option<Bytes>,
    has_short_ids: bool,
    /// The ids that had short names, and how many bytes of each kind have been taken.
    new_ids: (Vec<u8>, usize),
    known_ids: (Vec<u8>, usize),
}

impl ServerEnd {
    /// Whether the host has been offered short names.
    pub fn remembers(&self) -> bool {
        self.expander.is_some()
    }

    /// Offers the host short names for so many ids, with the next reply. They pay once it sends compact rows.
    pub fn remember(&mut self, size: RingSize) {
        if !self.remembers() {
            (self.expander, self.untold_ids) = (Some(IdExpander::new(size)), size.ids() as u32);
        }
    }

    /// The next of a frame's `requests`.
    pub fn next(&mut self, requests: &mut Requests<'_>) -> Result<Option<Request>, Malformed> {
        let Some(RequestSegment { short_ids, host, pushes, shard, body }) = requests.segments.read()? else {
            return Ok(None);
        };
        if let Some(short_ids) = short_ids {
            self.expand(&short_ids, requests)?;
        }
        if let Some(host) = host {
            requests.host = host;
        }
        if let Some(pushes) = pushes {
            ensure(
                pushes.tag.as_ref().is_none_or(|tag| tag.forecast.is_none() && tag.window.is_none()),
                "a forecast or a window for several shards",
            )?;
            requests.pushes = pushes;
        }
        if let Some(shard) = shard {
            requests.shard = shard;
        }
        let body = match body {
            Body::Open(id) => RequestBody::Open(id),
            Body::Close(writer) => RequestBody::Close(writer),
            Body::Push(push) => requests.push(push, &mut self.positions)?,
            Body::Read(read) => requests.read(read)?,
        };
        let AboutHost { cluster, history, ref tables, .. } = requests.host;
        let AboutShard { shard, seen, heard, .. } = requests.shard;
        Ok(Some(Request { shard, cluster, history, body, seen, tables: tables.clone(), heard }))
    }

    /// Adds one frame of these `replies` to what is to be written. There must be at least one.
    pub fn write(
        &mut self,
        replies: impl Iterator<Item = Reply>,
        out: &mut Outgoing,
    ) -> Result<(), Malformed> {
        let mut last = Default::default();
        out.add_all(replies.map(|Reply { shard, body, at, news }| ReplySegment {
            remembers: std::mem::take(&mut self.untold_ids),
            shard: if_new((shard, at), &mut last),
            body,
            news,
        }))
    }

    fn expand(
        &mut self,
        ShortIds { new, known }: &ShortIds,
        requests: &mut Requests<'_>,
    ) -> Result<(), Malformed> {
        let expander =
            self.expander.as_mut().ok_or(Malformed::Content("short names that were not offered"))?;
        ensure(!std::mem::replace(&mut requests.has_short_ids, true), "a frame has its short names twice")?;
        let (new_ids, known_ids) = (&mut requests.new_ids.0, &mut requests.known_ids.0);
        if !new.is_empty() {
            expander.expand(new, Remember::Yes, new_ids)?;
        }
        if !known.is_empty() {
            expander.expand(known, Remember::No, known_ids)?;
        }
        ensure(new_ids.len() + known_ids.len() <= MAX_REQUEST_FRAME_BYTES, "a frame names too many ids")
    }
}

impl<'a> Requests<'a> {
    /// The requests in a frame's `body`. The rows of large pushes are views of it.
    pub fn new(body: &'a Bytes) -> Result<Self, Malformed> {
        let (host, pushes, shard, new_ids, known_ids) = Default::default();
        Ok(Self {
            segments: Messages::new(body)?,
            host,
            pushes,
            shard,
            forecast_reads: None,
            nominated_ids: None,
            has_short_ids: false,
            new_ids,
            known_ids,
        })
    }

    fn push(
        &mut self,
        PushBody { sequence, held, mut rows, forecast, alone_since, window, is_last_try, positions: change }: PushBody,
        positions: &mut Positions,
    ) -> Result<RequestBody, Malformed> {
        change.map_or(Ok(()), |it| it.apply(positions))?;
        let rows = PushedRows { ids: self.ids(&mut rows)?, blocks: rows.blocks, verdicts: None };
        let AboutPushes { mut tag, claims, is_solo } = self.pushes.clone();
        if let (Some(ForecastBody { pushes, reads, is_compact }), Some(tag)) = (forecast, &mut tag) {
            let (pushes, reads) = (self.wanted(pushes)?, self.wanted(reads)?);
            self.forecast_reads = Some(reads.clone());
            tag.forecast = Some(Forecast { pushes: RowList(pushes), reads: RowList(reads), is_compact });
        }
        if let (Some(window), Some(tag)) = (window, &mut tag) {
            tag.window = Some(Box::new(self.window(*window)?));
        }
        let (writer, author) = (self.shard.writer.unwrap_or_default(), self.host.author);
        let push = Push { writer, sequence, tag, rows, author, is_solo, held, positions: positions.clone() };
        Ok(RequestBody::Push(
            push,
            PushAttempt { claims, alone_since, progress: self.progress(), is_last_try },
        ))
    }

    fn window(&mut self, window: WindowBody) -> Result<WindowPart, Malformed> {
        let WindowBody { trained_steps, nominees, counts, is_compact, moves, has_all_sums, checksum } =
            window;
        let rows = self.wanted(nominees)?;
        self.nominated_ids = Some(rows.ids.clone());
        let nominees = Nominees { rows: RowList(rows), counts, is_compact };
        Ok(WindowPart { trained_steps, nominees, moves, has_all_sums, checksum })
    }

    fn read(&mut self, read: ReadBody) -> Result<RequestBody, Malformed> {
        let ReadBody { id, after, confirm, kind, is_as_forecast, rows, unheard, nominated } = read;
        let mut rows = match is_as_forecast {
            true => self.forecast_reads.take().ok_or(Malformed::Content("a read without its forecast"))?,
            false => self.wanted(rows)?,
        };
        if !nominated.is_empty() {
            let all = self.nominated_ids.take().ok_or(Malformed::Content("a read without its nominees"))?;
            rows.ids = subsets::pick(&all, &nominated)?;
        }
        let (writer, author, progress) = (self.shard.writer, self.host.author, self.progress());
        Ok(RequestBody::Read(Read { id, writer, after, confirm, kind, rows, unheard, author, progress }))
    }

    fn progress(&self) -> Progress {
        let (&AboutShard { serial, watermark, calls, .. }, host) = (&self.shard, &self.host);
        Progress {
            serial,
            trained: host.trained.clone(),
            watermark,
            calls,
            name: host.name.clone(),
            resting: host.resting.clone(),
            is_undrained: host.is_undrained,
            kept: self.shard.kept.clone(),
            still_since: self.shard.still_since,
        }
    }

    /// A read may be held for long, and counts only for its own size. So it keeps no view of the frame.
    fn wanted(&mut self, mut columns: Columns) -> Result<WantedRows, Malformed> {
        let own = |bytes: Bytes| {
            if bytes.len() < MIN_SHARED_BYTES { bytes } else { Bytes::copy_from_slice(&bytes) }
        };
        Ok(WantedRows { ids: own(self.ids(&mut columns)?), blocks: own(columns.blocks) })
    }

    fn ids(&mut self, columns: &mut Columns) -> Result<Bytes, Malformed> {
        let ((all, taken), count) = match (columns.new_ids, columns.known_ids) {
            (0, 0) => return Ok(std::mem::take(&mut columns.ids)),
            (0, count) => (&mut self.known_ids, count),
            (count, _) => (&mut self.new_ids, count),
        };
        let ids = all[*taken..].get(..count as usize * 8).ok_or(Malformed::Content("too few short names"))?;
        // In windows a frame has one list of each kind.
        if ids.len() == all.len() {
            return Ok(std::mem::take(all).into());
        }
        *taken += ids.len();
        Ok(Bytes::copy_from_slice(ids))
    }
}
