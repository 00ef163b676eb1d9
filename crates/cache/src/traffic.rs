//! How much a cache has been used lately, which decides its share of a limit on memory.

/// How much of the remembered traffic is kept each time that it is brought up to date.
const KEPT: f64 = 0.95;

#[derive(Default)]
pub(crate) struct Traffic {
    recent_rows: f64,
    rows_counted: u64,
}

impl Traffic {
    /// A fading count of the rows that were looked up.
    pub fn recent_rows(&self) -> f64 {
        self.recent_rows
    }

    /// Whether some of all the `rows` ever looked up are not counted yet.
    pub fn is_behind(&self, rows: u64) -> bool {
        rows > self.rows_counted
    }

    /// Counts them, and lets the older ones fade.
    pub fn catch_up(&mut self, rows: u64) {
        let new_rows = rows - std::mem::replace(&mut self.rows_counted, rows);
        self.recent_rows = KEPT * self.recent_rows + new_rows as f64;
    }
}
