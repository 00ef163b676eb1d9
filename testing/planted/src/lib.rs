//! Bugs that can be switched on, because a checker is trusted only once it has caught one.
//!
//! Without the `enabled` feature, which no shipped build has, [`is_on`] is a constant `false` and
//! the bugs compile to nothing. With it, a test switches one on for its own thread with `with`,
//! or for whole processes with `EMBANK_PLANTED=name`.

/// Whether the bug called `name` is switched on.
#[cfg(not(feature = "enabled"))]
#[inline(always)]
pub fn is_on(_name: &str) -> bool {
    false
}

#[cfg(feature = "enabled")]
pub use switch::{is_on, with};

#[cfg(feature = "enabled")]
mod switch {
    use std::cell::Cell;
    use std::sync::LazyLock;

    static IN_PROCESS: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("EMBANK_PLANTED").ok());

    thread_local! {
        static IN_THREAD: Cell<Option<&'static str>> = const { Cell::new(None) };
    }

    /// Whether the bug called `name` is switched on.
    pub fn is_on(name: &str) -> bool {
        IN_THREAD.get().or(IN_PROCESS.as_deref()) == Some(name)
    }

    /// Runs `body` with the bug called `name` switched on in this thread.
    pub fn with<T>(name: &'static str, body: impl FnOnce() -> T) -> T {
        struct Restore(Option<&'static str>);
        impl Drop for Restore {
            fn drop(&mut self) {
                IN_THREAD.set(self.0);
            }
        }
        let _restore = Restore(IN_THREAD.replace(Some(name)));
        body()
    }
}
