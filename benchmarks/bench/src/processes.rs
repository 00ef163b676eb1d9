//! Workers as child processes. None outlives the process that started it.

use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

const IS_CHILD: &str = "EMBANK_BENCH_CHILD";
/// Names the host that the bench has dealt a worker to, where all of them are on one machine.
pub(crate) const HOST_NAME: &str = "EMBANK_BENCH_HOST";

/// Processes that are killed when this is dropped. If the bench itself is killed, they see their
/// standard input close.
#[derive(Default)]
pub(crate) struct Processes(pub Vec<Child>);

impl Processes {
    pub(crate) fn spawn(&mut self, command: &mut Command) -> Result<&mut Child> {
        let child = command.stdin(Stdio::piped()).env(IS_CHILD, "1").spawn();
        Ok(self.0.push_mut(child.with_context(|| format!("cannot run {:?}", command.get_program()))?))
    }
}

/// In a worker that is one of [`Processes`], ends the process with its parent. It would otherwise wait
/// out its client's timeouts, for servers that have gone too.
pub(crate) fn end_with_parent() {
    if std::env::var_os(IS_CHILD).is_some() {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(1);
        });
    }
}

/// The host that this worker runs on.
pub(crate) fn host_name() -> String {
    std::env::var(HOST_NAME).unwrap_or_else(|_| embank_node::host::name())
}

impl Drop for Processes {
    fn drop(&mut self) {
        // Errors mean that the child has already gone.
        self.0.iter_mut().for_each(|child| drop(child.kill()));
        self.0.iter_mut().for_each(|child| drop(child.wait()));
    }
}
