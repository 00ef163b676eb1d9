//! Whatever a stranger sends to a node's HTTP port, it is answered once or not at all.
#![no_main]

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Builder::new_current_thread().build().unwrap());

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let response = String::from_utf8(RUNTIME.block_on(embank_node::fuzzing::http_response(data))).unwrap();
    let status_lines = response.lines().filter(|line| line.starts_with("HTTP/1."));
    assert_eq!(status_lines.count(), usize::from(!response.is_empty()), "{response}");
});
