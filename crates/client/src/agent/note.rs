//! Where an agent says why it failed, since it has no terminal: a file in the temporary folder.
//!
//! Anyone may have put anything under that name, and an earlier agent may have had the same process id.

use std::fmt::Display;
use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

const MAX_NOTE_BYTES: u64 = 16 << 10;

/// Leaves the note of the agent with this `name`, under a longer name if the usual one is taken.
pub(super) fn leave(name: &str, note: &dyn Display) {
    let create = |id: String| File::options().write(true).create_new(true).mode(0o600).open(path(&id));
    let pid = std::process::id();
    let file =
        create(pid.to_string()).or_else(|_| create(format!("{pid}-{:016x}", embank_link::random::<u64>())));
    let _ = file.and_then(|mut file| writeln!(file, "{name}: {note}"));
}

/// The note of the agent with this `name` and `pid`, if it has left one under the usual name.
pub(super) fn read(name: &str, pid: u32) -> Option<String> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK | libc::O_NOCTTY;
    let file = File::options().read(true).custom_flags(flags).open(path(&pid.to_string())).ok()?;
    file.metadata().ok().filter(|it| it.is_file() && it.uid() == rustix::process::geteuid().as_raw())?;
    let mut note = Vec::new();
    file.take(MAX_NOTE_BYTES).read_to_end(&mut note).ok()?;
    Some(String::from_utf8_lossy(&note).strip_prefix(name)?.strip_prefix(':')?.trim().into())
}

fn path(id: &str) -> PathBuf {
    std::env::temp_dir().join(format!("embank-agent-{id}.log"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_agents_note_is_read_and_none_is_silenced() {
        let pid = std::process::id();
        let notes = || {
            let all = std::env::temp_dir().read_dir().unwrap().flatten();
            let is_own =
                |name: &str| ['.', '-'].iter().any(|it| name.starts_with(&format!("embank-agent-{pid}{it}")));
            Vec::from_iter(all.filter(|it| is_own(&it.file_name().to_string_lossy())).map(|it| it.path()))
        };
        let clear = || notes().into_iter().for_each(|note| std::fs::remove_file(note).unwrap());
        clear();
        leave("earlier", &"one");
        leave("later", &"two");
        let mut texts = Vec::from_iter(notes().iter().map(|note| std::fs::read_to_string(note).unwrap()));
        texts.sort();
        let found = (read("earlier", pid), read("later", pid));
        clear();
        assert_eq!(texts, ["earlier: one\n", "later: two\n"]);
        assert_eq!(found, (Some("one".into()), None));
    }
}
