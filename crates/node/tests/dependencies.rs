//! A server must build and ship without any of a worker's code.

use std::process::Command;

#[test]
fn the_server_depends_on_neither_the_client_nor_the_cache() {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--package=embank-node", "--edges=normal", "--prefix=none"])
        .output()
        .unwrap();
    let listed = String::from_utf8(tree.stdout).unwrap();
    let uses = |name| listed.lines().any(|line| line.split(' ').next() == Some(name));
    assert!(uses("embank-shard"), "{}", String::from_utf8_lossy(&tree.stderr));
    assert_eq!(["embank-client", "embank-cache", "embank-admin"].map(uses), [false; 3]);
}
