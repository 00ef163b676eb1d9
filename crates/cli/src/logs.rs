//! Structured logs, on standard error. Standard output is kept for what scripts read.

use std::io::{IsTerminal, Write};

use tracing::Level;

/// How to log.
#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "Logs and lifetime")]
pub struct LogArgs {
    // `json` is off by default, since text is for people. Turn it on for a log collector, as
    // deploy/Dockerfile does. Gain not measured. No journal entry.
    /// One line an event, for people or for a log collector
    #[arg(long, env = "EMBANK_LOG_FORMAT", global = true, default_value = "text", value_name = "FORMAT")]
    log_format: Format,
    /// The least serious events to show: error, warn, info or debug
    #[arg(long, env = "EMBANK_LOG_LEVEL", global = true, default_value = "info", value_name = "LEVEL")]
    log_level: Level,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl LogArgs {
    /// Starts logging, unless this process already has.
    pub fn start(self) {
        // A log on a full disk must not take the node down, and reporting the failure would.
        let logs = tracing_subscriber::fmt().with_writer(std::io::stderr).log_internal_errors(false);
        let logs = logs.with_max_level(self.log_level).with_target(false);
        let _ = match self.log_format {
            Format::Text => logs.with_ansi(std::io::stderr().is_terminal()).try_init(),
            Format::Json => logs.json().flatten_event(true).try_init(),
        };
    }

    /// Tells of the error that ended a command.
    pub fn report(self, error: &anyhow::Error) {
        match self.log_format {
            Format::Text => drop(writeln!(std::io::stderr(), "error: {error:#}")),
            Format::Json => tracing::error!("{error:#}"),
        }
    }

    /// The flags that make a child process log in the same way.
    pub fn flags(self) -> [String; 2] {
        let format = if matches!(self.log_format, Format::Json) { "json" } else { "text" };
        [format!("--log-format={format}"), format!("--log-level={}", self.log_level)]
    }
}
