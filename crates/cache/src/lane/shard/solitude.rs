//! Whether a host, or its job, is the only writer of a table on one shard. The shard says when anybody else last wrote.

use embank_wire::LogIndex;

#[derive(Default)]
pub(crate) struct Solitude {
    /// Outside writes after this position are news. It starts at the host's first read.
    watched_from: Option<LogIndex>,
    copies: Copies,
}

/// How a solo host's copies relate to the shard's rows.
#[derive(Clone, Copy, Default)]
enum Copies {
    #[default]
    None,
    /// The first was read at this position. Unless others have written since, each is its row plus the host's own steps.
    ExactSince(LogIndex),
    /// Some may lack a write.
    Behind,
}

impl Solitude {
    /// Notes that rows were read at this `position`.
    pub fn note_read(&mut self, position: LogIndex) {
        self.watched_from.get_or_insert(position);
        if let Copies::None = self.copies {
            self.copies = Copies::ExactSince(position);
        }
    }

    /// Takes the `position` of the latest outside write, and returns whether that is news.
    pub fn hear_of_write(&mut self, position: LogIndex) -> bool {
        let is_news = self.watched_from.is_some_and(|from| position > from);
        if is_news {
            self.watched_from = Some(position);
            self.fall_behind();
        }
        is_news
    }

    /// Notes that some rows have changed without their copies.
    pub fn fall_behind(&mut self) {
        self.copies = Copies::Behind;
    }

    /// No outside write before the next read is news.
    pub fn stop_watching(&mut self) {
        self.watched_from = None;
    }

    pub fn drop_copies(&mut self) {
        self.copies = Copies::None;
    }

    /// The position up to which the copies have all outside writes, unless they are known to lack a later one.
    pub fn alone_since(&self) -> Option<LogIndex> {
        match self.copies {
            Copies::ExactSince(position) => Some(position),
            Copies::None | Copies::Behind => None,
        }
    }
}
