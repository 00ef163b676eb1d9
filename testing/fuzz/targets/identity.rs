//! A server's identity and its saved map, whatever their files hold: it refuses to start, or is the same server next time.
#![no_main]

use embank_node::fuzzing::begin_run;
use embank_wire::{ClusterId, ServerId};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((&kind, data)) = data.split_first() else { return };
    // A file holds its contents twice, each with a checksum, which is 0 here.
    let sealed = |contents: &[u8]| [contents, b"\n00000000\n"].concat().repeat(2);
    let sound = br#"{"format":4,"identity":{"cluster":1,"server":1},"machine":null,"stopped_cleanly":true}"#;
    let (identity, map) = match kind % 3 {
        0 => (data.to_vec(), data.to_vec()),
        1 => (sealed(data), Vec::new()),
        _ => (sealed(sound), sealed(&[b"embank last map 1\n", data].concat())),
    };
    let folder = embank_fuzz::folder_with(&[("identity", &identity), ("map", &map)]);
    match begin_run(folder, (ClusterId(2), ServerId(2))) {
        Ok(first) => assert_eq!(begin_run(folder, (ClusterId(3), ServerId(3))).unwrap(), first),
        Err(_) => assert!(kind % 3 != 2, "a damaged map is no reason to stay down"),
    }
});
