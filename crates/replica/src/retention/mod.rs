//! A primary's part in removing rows: when it looks for them, whom it waits for, and the time that it goes by.

pub(crate) mod notices;
pub(crate) mod overflow;
pub(crate) mod service_time;
pub(crate) mod sweeper;
pub(crate) mod watermarks;
