//! Runs one task for each shard or file on a few threads, under one progress bar.
//!
//! The first failure, or an interrupt, stops them all.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use embank_checkpoint::interrupt::{is_stopped, stop_with};
use embank_checkpoint::row_file::OnProgress;
use embank_wire::transfer::Progress;
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use parking_lot::Mutex;

use crate::{Error, Result};

const REDRAW_INTERVAL: Duration = Duration::from_millis(50);
/// Work that is over sooner would only flicker.
const DRAW_DELAY: Duration = Duration::from_millis(200);
const BAR_STEPS: f32 = 10_000.0;

thread_local! {
    static ADVANCES: Arc<AtomicU64> = Arc::default();
}

/// A count that rises whenever a transfer of the calling thread gets further, for those who wait for it on other threads.
pub fn advances() -> Arc<AtomicU64> {
    ADVANCES.with(Arc::clone)
}

/// Runs tasks in parallel for a caller that may want to watch them or to interrupt them.
#[derive(Clone, Copy, Debug)]
pub struct TaskPool {
    /// Whether to draw a progress bar, if standard error is a terminal.
    pub show_progress: bool,
    /// Asked now and then, on the calling thread, whether to give up.
    pub interrupted: fn() -> bool,
}

impl TaskPool {
    /// Runs `task` for each number below `tasks`, `threads` at a time, and returns the results in order.
    pub(crate) fn run<T: Send>(
        self,
        label: &'static str,
        tasks: usize,
        threads: usize,
        task: impl Fn(usize, OnProgress<'_>) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let (stop, next) = (Arc::new(AtomicBool::new(false)), AtomicUsize::new(0));
        let progress = Mutex::new(vec![Progress::default(); tasks]);
        let ((finish, finished), advances) = (channel(), advances());
        let work = |finish: std::sync::mpsc::Sender<_>| {
            stop_with(stop.clone());
            let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            for number in numbers.take_while(|&number| number < tasks && !is_stopped()) {
                let on_progress = |now| {
                    // A server that is stuck on a file keeps giving the same answer.
                    if std::mem::replace(&mut progress.lock()[number], now).bytes != now.bytes {
                        advances.fetch_add(1, Relaxed);
                    }
                    if is_stopped() { Err(Error::Interrupted) } else { Ok(()) }
                };
                let _ = finish.send((number, task(number, &on_progress)));
                advances.fetch_add(1, Relaxed);
            }
        };

        let bar = self.bar(label);
        let (mut results, mut failure) = (Vec::new(), None);
        std::thread::scope(|scope| {
            for finish in vec![finish; threads.min(tasks)] {
                scope.spawn(|| work(finish));
            }
            loop {
                match finished.recv_timeout(REDRAW_INTERVAL) {
                    Ok((number, Ok(result))) => results.push((number, result)),
                    Ok((_, Err(error))) => drop(failure.get_or_insert(error)),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => break,
                }
                if failure.is_none() && (self.interrupted)() {
                    failure = Some(Error::Interrupted);
                }
                stop.store(failure.is_some(), Relaxed);
                if bar.elapsed() > DRAW_DELAY {
                    draw(&bar, &progress.lock());
                }
            }
        });
        bar.finish_and_clear();
        results.sort_by_key(|(number, _)| *number);
        failure.map_or_else(|| Ok(results.into_iter().map(|(_, result)| result).collect()), Err)
    }

    fn bar(self, label: &'static str) -> ProgressBar {
        if !self.show_progress {
            return ProgressBar::hidden();
        }
        let style = ProgressStyle::with_template(
            "{prefix:.bold} {wide_bar:.cyan/blue} {percent:>3}% {msg}, {eta} left",
        );
        ProgressBar::new(BAR_STEPS as u64)
            .with_style(style.expect("the template is valid"))
            .with_prefix(label)
    }
}

fn draw(bar: &ProgressBar, tasks: &[Progress]) {
    let share = tasks.iter().map(|task| task.share).sum::<f32>() / tasks.len() as f32;
    let bytes: u64 = tasks.iter().map(|task| task.bytes).sum();
    let rate = (bytes as f64 / bar.elapsed().as_secs_f64()) as u64;
    bar.set_position((share * BAR_STEPS) as u64);
    bar.set_message(format!("{} at {}/s", HumanBytes(bytes), HumanBytes(rate)));
}
