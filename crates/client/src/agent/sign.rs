//! Shows a restarted job that an agent may still hold steps, which the shards have not counted.
//!
//! The sign is a socket's name, so it stays while the agent is paused, and goes if that is killed.

use std::io;
use std::os::unix::net::UnixListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Condvar, Mutex};

use super::discovery::listen;

pub(super) const SUFFIX: &str = "-s";

#[derive(Default)]
pub(super) struct Sign {
    socket: Mutex<Option<Arc<Option<UnixListener>>>>,
    raised: Condvar,
    is_in_use: AtomicBool,
}

impl Sign {
    /// Comes before a step is taken. The sign stays up at least as long as the result lives.
    pub fn raise(&self, agent: &str) -> io::Result<Arc<Option<UnixListener>>> {
        self.is_in_use.store(true, Relaxed);
        let mut sign = self.socket.lock();
        match &*sign {
            Some(raised) => Ok(raised.clone()),
            None => {
                self.raised.notify_one();
                Ok(sign.insert(Arc::new(listen(&format!("{agent}-{}{SUFFIX}", std::process::id()))?)).clone())
            }
        }
    }

    /// Sleeps for as long as the sign is down.
    pub fn wait_until_raised(&self) {
        self.raised.wait_while(&mut self.socket.lock(), |sign| sign.is_none());
    }

    /// A busy cache is not asked.
    pub fn lower_if(&self, has_delivered_all: impl FnOnce() -> bool) {
        if !self.is_in_use.swap(false, Relaxed) {
            self.socket.lock().take_if(|raised| Arc::get_mut(raised).is_some() && has_delivered_all());
        }
    }
}
