//! Which bug is switched on, in a build that has them.

use std::cell::Cell;
use std::sync::LazyLock;

use crate::Bug;

static IN_PROCESS: LazyLock<Option<Bug>> =
    LazyLock::new(|| from_environment().unwrap_or_else(|error| panic!("{error}")));

thread_local! {
    static IN_THREAD: Cell<Option<Bug>> = const { Cell::new(None) };
}

impl Bug {
    /// Whether this bug is switched on. Panics if `EMBANK_PLANTED` names no known bug.
    pub fn is_on(self) -> bool {
        IN_THREAD.get().or(*IN_PROCESS) == Some(self)
    }
}

// Unset by default, so that even a build with the bugs runs correctly: see `enabled` in
// testing/planted/Cargo.toml.
/// The bug that `EMBANK_PLANTED` names, if it is set.
pub fn from_environment() -> Result<Option<Bug>, String> {
    let name = std::env::var_os("EMBANK_PLANTED").filter(|name| !name.is_empty());
    name.map(|name| name.to_string_lossy().parse().map_err(|why| format!("EMBANK_PLANTED: {why}")))
        .transpose()
}

/// Runs `body` with `bug` switched on in this thread.
pub fn with<T>(bug: impl Into<Option<Bug>>, body: impl FnOnce() -> T) -> T {
    struct Restore(Option<Bug>);
    impl Drop for Restore {
        fn drop(&mut self) {
            IN_THREAD.set(self.0);
        }
    }
    let _restore = Restore(IN_THREAD.replace(bug.into()));
    body()
}
