//! What ends a long-running command: a signal, its parent's end, or a broken invariant.

use std::io::Read;

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use embank_node::{RunState, RunStateReceiver};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// When to stop.
#[derive(clap::Args)]
pub(crate) struct ShutdownArgs {
    // Off by default, or a node with no standard input, as under systemd, would stop at once. Turn it on in a
    // parent that must leave no node behind. Gain not measured. No journal entry.
    /// Stop when standard input ends. A parent that holds the other end of a pipe can then leave
    /// nothing behind, however it dies
    #[arg(long, help_heading = "Logs and lifetime")]
    until_stdin_closes: bool,
}

impl ShutdownArgs {
    /// Runs `body` on this thread. SIGTERM asks for a handover; Ctrl-C, or a second SIGTERM, for a stop.
    pub(crate) fn run(&self, body: impl AsyncFnOnce(RunStateReceiver) -> Result<()>) -> Result<()> {
        stop_on_panic();
        let (target, run_state) = watch::channel(RunState::Run);
        if self.until_stdin_closes {
            let target = target.clone();
            std::thread::spawn(move || {
                // If the parent dies just as this process is being paused, nobody else would ever wake it.
                #[cfg(target_os = "linux")]
                let _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::CONT));
                std::io::stdin().lock().bytes().take_while(Result::is_ok).for_each(drop);
                target.send_replace(RunState::Stop);
            });
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let outcome = runtime.block_on(async {
            let mut terminate = signal(SignalKind::terminate())?;
            let mut interrupt = signal(SignalKind::interrupt())?;
            tokio::spawn(async move {
                loop {
                    let is_gentle = tokio::select! {
                        _ = terminate.recv() => true,
                        _ = interrupt.recv() => false,
                    };
                    target.send_modify(|it| {
                        *it = if is_gentle && *it == RunState::Run {
                            RunState::HandOver
                        } else {
                            RunState::Stop
                        }
                    });
                }
            });
            body(run_state).await
        });
        runtime.shutdown_background();
        outcome
    }
}

/// A node with one thread dead would go on reporting that it is well. One that is gone gets replaced.
fn stop_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(70);
    }));
}

/// Tells whoever started a node where it is.
pub(crate) fn print_ready(address: &str) {
    crate::print_line(format_args!("ready {address}"));
}

/// Lets a command clean up after Ctrl-C or SIGTERM, which the function returned reports once. A second one ends it.
pub(crate) fn catch_interrupts() -> Result<fn() -> bool> {
    static UNREPORTED: AtomicBool = AtomicBool::new(false);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listen = |kind| runtime.block_on(async { signal(kind) });
    let (mut interrupt, mut terminate) = (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?);
    let mut wait = move || {
        runtime.block_on(async { tokio::select!(_ = interrupt.recv() => {}, _ = terminate.recv() => {}) })
    };
    std::thread::spawn(move || {
        wait();
        UNREPORTED.store(true, Ordering::Relaxed);
        wait();
        std::process::exit(130);
    });
    Ok(|| UNREPORTED.swap(false, Ordering::Relaxed))
}
