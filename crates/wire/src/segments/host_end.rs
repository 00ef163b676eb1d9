//! A host's end of a connection: requests into frames, and frames into replies.

use bytes::Bytes;

use super::layout::{
    AboutHost, AboutPushes, AboutShard, Body, Columns, ForecastBody, PushBody, ReadBody, ReplySegment,
    RequestSegment, ShortIds, WindowBody, if_new,
};
use super::positions::Change;
use super::subsets;
use crate::columns::{self, MAX_ROWS_BYTES};
use crate::frame::{self, Outgoing};
use crate::malformed::Malformed;
use crate::position::Positions;
use crate::push::{Author, Push, PushAttempt, RoundTag};
use crate::read::WantedRows;
use crate::short_ids::{IdShortener, Remember, RingSize};
use crate::watermark::Progress;
use crate::window::{Nominees, WindowPart};
use crate::worker::{Read, ReadKind, Reply, Request, RequestBody, WriterId};

/// A host's end of one connection. A new connection needs a new one, and after an error the connection must end.
pub struct HostEnd {
    most_ids: usize,
    /// Made once the server has said how many ids it will remember.
    shortener: Option<IdShortener>,
    /// The ids of the frame that is being written, which get short names.
    new_ids: Vec<u8>,
    known_ids: Vec<u8>,
    /// Those of the last push.
    positions: Positions,
}

/// What the segments of a frame have said so far.
#[derive(Default)]
struct Said<'a> {
    host: AboutHost,
    pushes: AboutPushes,
    shard: AboutShard,
    forecast_reads: Option<&'a WantedRows>,
    nominated_ids: Option<&'a Bytes>,
}

impl HostEnd {
    /// For a connection on which the host may remember up to so many `ids`, in order to give them short names.
    pub fn new(ids: usize) -> Self {
        let (new_ids, known_ids, positions) = Default::default();
        Self { most_ids: ids, shortener: None, new_ids, known_ids, positions }
    }

    /// Adds these `requests` to what is to be written, in as few frames as a server takes. Returns how many those are.
    ///
    /// Give it all that is ready for the server at once, since a server [gathers](super::Gatherer) its replies by frame.
    /// Each shard's requests keep their order, and take the least room if they follow each other.
    pub fn write(&mut self, mut requests: &[Request], out: &mut Outgoing) -> Result<usize, Malformed> {
        let mut frames = 0;
        while !requests.is_empty() {
            self.write_frame(take_frame(&mut requests), out)?;
            frames += 1;
        }
        Ok(frames)
    }

    /// Appends the replies in a frame's `body`. Their rows may be views of it.
    pub fn read(&mut self, body: &Bytes, replies: &mut Vec<Reply>) -> Result<(), Malformed> {
        let mut last = Default::default();
        for segment in frame::read_messages(body)? {
            let ReplySegment { remembers, shard, body, news } = segment?;
            if remembers > 0 && self.shortener.is_none() {
                let size = RingSize::at_most(self.most_ids.min(remembers as usize));
                self.shortener = Some(IdShortener::new(size));
            }
            last = shard.unwrap_or(last);
            replies.push(Reply { shard: last.0, body, at: last.1, news });
        }
        Ok(())
    }

    fn write_frame(&mut self, requests: &[Request], out: &mut Outgoing) -> Result<(), Malformed> {
        let mut said = Said::default();
        let mut segments = Vec::from_iter(requests.iter().map(|request| self.segment(request, &mut said)));
        if let Some(shortener) = &mut self.shortener {
            let mut shorten = |ids: &mut Vec<u8>, remember| {
                let short = if ids.is_empty() { Vec::new() } else { shortener.shorten(ids, remember) };
                columns::recycle(ids);
                Bytes::from(short)
            };
            let new = shorten(&mut self.new_ids, Remember::Yes);
            let known = shorten(&mut self.known_ids, Remember::No);
            if !new.is_empty() || !known.is_empty() {
                segments[0].short_ids = Some(Box::new(ShortIds { new, known }));
            }
        }
        out.add(&segments)
    }

    fn segment<'a>(&mut self, request: &'a Request, said: &mut Said<'a>) -> RequestSegment {
        let (mut pushes, no_progress) = (None, Progress::default());
        let (body, author, writer, progress) = match &request.body {
            RequestBody::Open(id) => (Body::Open(*id), Author(0), None, &no_progress),
            RequestBody::Close(writer) => (Body::Close(*writer), Author(0), None, &no_progress),
            RequestBody::Push(push, attempt) => {
                let tag = push.tag.as_ref().map(|tag| RoundTag {
                    forecast: None,
                    window: None,
                    rates: tag.rates.clone(),
                    ..*tag
                });
                let about = AboutPushes { tag, claims: attempt.claims.clone(), is_solo: push.is_solo };
                pushes = if_new(about, &mut said.pushes);
                (
                    Body::Push(self.push(push, attempt, said)),
                    push.author,
                    Some(push.writer),
                    &attempt.progress,
                )
            }
            RequestBody::Read(read) => {
                (Body::Read(self.read_body(read, said)), read.author, read.writer, &read.progress)
            }
        };
        let (host, shard) = about(request, author, writer, progress);
        let (host, shard) = (if_new(host, &mut said.host), if_new(shard, &mut said.shard));
        RequestSegment { short_ids: None, host, pushes, shard, body }
    }

    fn push<'a>(&mut self, push: &'a Push, attempt: &PushAttempt, said: &mut Said<'a>) -> PushBody {
        let Push { sequence, held, ref rows, ref positions, writer: _, tag: _, author: _, is_solo: _ } =
            *push;
        let PushAttempt { alone_since, claims: _, progress: _, is_last_try } = attempt;
        let rows = self.columns(&rows.ids, &rows.blocks, rows.has_compact_block().then_some(Remember::No));
        let forecast = push.forecast().map(|forecast| {
            let (pushes, reads, is_compact) = (&forecast.pushes.0, &forecast.reads.0, forecast.is_compact);
            said.forecast_reads = Some(reads);
            ForecastBody {
                pushes: self.columns(&pushes.ids, &pushes.blocks, is_compact.then_some(Remember::No)),
                reads: self.columns(&reads.ids, &reads.blocks, is_compact.then_some(Remember::Yes)),
                is_compact,
            }
        });
        let window = push.window().map(|window| Box::new(self.window(window, said)));
        PushBody {
            sequence,
            held,
            rows,
            forecast,
            alone_since: alone_since.clone(),
            window,
            is_last_try: *is_last_try,
            positions: Change::to(positions, &mut self.positions),
        }
    }

    /// The nominees enter the ring, so the push two windows later need only name them.
    fn window<'a>(&mut self, window: &'a WindowPart, said: &mut Said<'a>) -> WindowBody {
        let WindowPart { trained_steps, ref nominees, ref moves, has_all_sums, checksum } = *window;
        let Nominees { ref rows, ref counts, is_compact } = *nominees;
        said.nominated_ids = Some(&rows.0.ids);
        let nominees = self.columns(&rows.0.ids, &rows.0.blocks, is_compact.then_some(Remember::Yes));
        let (counts, moves) = (counts.clone(), moves.clone());
        WindowBody { trained_steps, nominees, counts, is_compact, moves, has_all_sums, checksum }
    }

    fn read_body(&mut self, read: &Read, said: &mut Said<'_>) -> ReadBody {
        let Read { id, after, confirm, kind, ref rows, ref unheard, writer: _, author: _, progress: _ } =
            *read;
        let is_as_forecast = said.forecast_reads.take_if(|forecast| *forecast == rows).is_some();
        let remember = match kind {
            // The connection has just carried these rows.
            ReadKind::Peek { .. }
            | ReadKind::Ahead { forecast: Some(_), .. }
            | ReadKind::Window { is_ahead: true, .. } => Remember::No,
            _ => Remember::Yes,
        };
        let nominated = said.nominated_ids.take().and_then(|all| subsets::mark(all, &rows.ids));
        let nominated = nominated.filter(|_| !is_as_forecast).unwrap_or_default();
        let rows = match is_as_forecast {
            true => Columns::default(),
            false if !nominated.is_empty() => Columns { blocks: rows.blocks.clone(), ..Columns::default() },
            false => self.columns(&rows.ids, &rows.blocks, rows.is_compact().then_some(remember)),
        };
        ReadBody { id, after, confirm, kind, is_as_forecast, rows, unheard: unheard.clone(), nominated }
    }

    /// The `ids` get short names if they are of compact rows, and then it is said whether to `remember` them.
    fn columns(&mut self, ids: &Bytes, blocks: &Bytes, remember: Option<Remember>) -> Columns {
        let mut columns = Columns { blocks: blocks.clone(), ..Columns::default() };
        let (all, count) = match remember.filter(|_| self.shortener.is_some()) {
            None => return Columns { ids: ids.clone(), ..columns },
            Some(Remember::Yes) => (&mut self.new_ids, &mut columns.new_ids),
            Some(Remember::No) => (&mut self.known_ids, &mut columns.known_ids),
        };
        let whole = ids.as_chunks::<8>().0;
        all.extend_from_slice(whole.as_flattened());
        *count = whole.len() as u32;
        columns
    }
}

#[inline]
fn about(
    request: &Request,
    author: Author,
    writer: Option<WriterId>,
    progress: &Progress,
) -> (AboutHost, AboutShard) {
    let Request { shard, cluster, history, seen, ref tables, heard, body: _ } = *request;
    let Progress {
        serial,
        ref trained,
        watermark,
        calls,
        ref name,
        ref resting,
        is_undrained,
        ref kept,
        still_since,
    } = *progress;
    (
        AboutHost {
            cluster,
            history,
            tables: tables.clone(),
            author,
            trained: trained.clone(),
            name: name.clone(),
            resting: resting.clone(),
            is_undrained,
        },
        AboutShard { shard, writer, seen, heard, serial, watermark, calls, kept: kept.clone(), still_since },
    )
}

/// Takes from the front as many requests as surely fit in a frame, and at least one.
fn take_frame<'a>(requests: &mut &'a [Request]) -> &'a [Request] {
    let mut bytes = 0;
    let fitting = requests.iter().take_while(|request| {
        bytes += request.max_bytes();
        bytes <= MAX_ROWS_BYTES
    });
    let count = fitting.count().max(1);
    requests.split_off(..count).expect("no more than there are")
}
