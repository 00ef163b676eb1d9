//! Real sockets on loopback: who gets in, and what crosses.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use embank_link::{Error, Listener, Security, SecurityArgs, connect};
use embank_wire::{Role, frame};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

fn write(folder: &Path, name: &str, text: &str) -> Option<PathBuf> {
    std::fs::write(folder.join(name), text).unwrap();
    Some(folder.join(name))
}

/// A node's settings, with both tokens and a new self-signed certificate for `host`.
fn node_args(host: &str) -> (TempDir, SecurityArgs) {
    let folder = tempfile::tempdir().unwrap();
    let made = rcgen::generate_simple_self_signed([host.to_owned()]).unwrap();
    let args = SecurityArgs {
        token_file: write(folder.path(), "operator", "operator-secret\n"),
        worker_token_file: write(folder.path(), "worker", "worker-secret\n"),
        reader_token_file: None,
        tls_ca: write(folder.path(), "ca.pem", &made.cert.pem()),
        tls_cert: write(folder.path(), "cert.pem", &made.cert.pem()),
        tls_key: write(folder.path(), "key.pem", &made.signing_key.serialize_pem()),
        insecure: false,
    };
    (folder, args)
}

fn caller(node: &SecurityArgs) -> Security {
    SecurityArgs { tls_ca: node.tls_ca.clone(), ..Default::default() }.load().unwrap()
}

async fn echo_server(security: &Security) -> String {
    let mut listener = Listener::bind("127.0.0.1:0", security).await.unwrap();
    let address = listener.local_addr().to_string();
    tokio::spawn(async move {
        loop {
            let mut link = listener.accept().await;
            tokio::spawn(async move {
                while let Ok(bytes) = link.receiver.receive::<Bytes>().await {
                    link.sender.send(&bytes).await.unwrap();
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn an_echo_needs_a_token_and_leaves_nothing_behind() {
    let (_folder, args) = node_args("localhost");
    let security = args.load().unwrap();
    let address = echo_server(&security).await.replace("127.0.0.1", "localhost");
    let mut link =
        embank_link::connect_with_fitting_packets(&address, &security, Role::Worker).await.unwrap();
    link.sender.send(&Bytes::from("a row")).await.unwrap();
    assert_eq!(link.receiver.receive::<Bytes>().await.unwrap(), "a row");
    assert!(
        !embank_link::carries_full_packets(&address, &caller(&args), Role::Worker).await,
        "it has no token"
    );
}

async fn denial(address: &str, security: &Security, role: Role) -> String {
    match connect(address, security, role).await {
        Err(Error::Denied(why)) => why,
        Err(other) => panic!("failed, but was not denied: {other}"),
        Ok(_) => panic!("was let in"),
    }
}

#[tokio::test]
async fn frames_of_every_size_arrive_whole_and_in_order_though_reads_are_cancelled() {
    let (_folder, args) = node_args("127.0.0.1");
    for security in [Security::default(), args.load().unwrap()] {
        let link = connect(&echo_server(&security).await, &security, Role::Node).await.unwrap();
        let (mut sender, mut receiver) = (link.sender, link.receiver);
        let sizes = [0, 1, 4_096, 9 << 20, 3, 100_000, 100_000, 7];
        let frames = sizes.map(|size| Bytes::from_iter((0..size).map(|place: u32| (place % 251) as u8)));
        frames.iter().for_each(|frame| sender.queue(frame).unwrap());
        let _sender = tokio::spawn(async move { (sender.flush().await, sender) });
        for sent in frames {
            let received: Bytes = loop {
                tokio::select! {
                    received = receiver.receive() => break received.unwrap(),
                    () = tokio::task::yield_now() => {}
                }
            };
            assert!(received == sent);
        }
    }
}

#[tokio::test]
async fn each_token_opens_only_its_own_roles() {
    let (_folder, args) = node_args("127.0.0.1");
    let address = echo_server(&args.load().unwrap()).await;
    let with = |token| caller(&args).with_token(token).unwrap();
    for role in [Role::Worker, Role::Operator, Role::Node] {
        assert!(connect(&address, &with("operator-secret"), role).await.is_ok());
        assert!(denial(&address, &with("operator-secre"), role).await.contains("token is wrong"));
        assert!(denial(&address, &caller(&args), role).await.contains("needs a token"));
    }
    assert!(connect(&address, &with("worker-secret"), Role::Worker).await.is_ok());
    for role in [Role::Operator, Role::Node] {
        assert!(denial(&address, &with("worker-secret"), role).await.contains("operator's token"));
    }
}

#[tokio::test]
async fn a_certificate_from_another_authority_or_for_another_host_is_refused() {
    let ((_a, ours), (_b, theirs), (_c, elsewhere)) =
        (node_args("127.0.0.1"), node_args("127.0.0.1"), node_args("elsewhere.example"));
    let impostor = echo_server(&theirs.load().unwrap()).await;
    assert!(denial(&impostor, &ours.load().unwrap(), Role::Worker).await.contains("certificate"));
    let misnamed = echo_server(&elsewhere.load().unwrap()).await;
    assert!(denial(&misnamed, &elsewhere.load().unwrap(), Role::Worker).await.contains("not valid for name"));
}

/// What a caller says to a node that greets it with `greeting`, and why it gives up.
async fn greet(greeting: &[u8], security: Security) -> (Vec<u8>, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let caller = tokio::spawn(async move { denial(&address, &security, Role::Worker).await });
    let (mut stream, _) = listener.accept().await.unwrap();
    stream.write_all(greeting).await.unwrap();
    let mut heard = Vec::new();
    let _reset_or_closed = stream.read_to_end(&mut heard).await;
    (heard, caller.await.unwrap())
}

#[tokio::test]
async fn a_caller_that_disagrees_on_tls_or_protocol_says_why_and_keeps_its_token() {
    let (_folder, args) = node_args("127.0.0.1");
    let plain = Security::default().with_token("secret").unwrap();
    let greeting = |tls: bool| {
        let mut greeting = Vec::new();
        frame::encode(&tls, &mut greeting).unwrap();
        greeting
    };
    let mut newer = greeting(false);
    newer[2] += 1;
    for (greeting, security, expected) in [
        (greeting(true), plain.clone(), "EMBANK_TLS_CA"),
        (greeting(false), args.load().unwrap(), "does not use TLS"),
        (newer, plain, "the same embank release"),
    ] {
        let (heard, why) = greet(&greeting, security).await;
        assert!(heard.is_empty() && why.contains(expected), "{heard:?} {why}");
    }
}

#[tokio::test]
async fn listening_beyond_loopback_needs_tls_and_a_token_or_consent() {
    let (_folder, full) = node_args("127.0.0.1");
    let no_token = SecurityArgs { token_file: None, worker_token_file: None, ..full.clone() };
    let no_tls = SecurityArgs { token_file: full.token_file.clone(), ..Default::default() };
    for args in [&no_token, &no_tls] {
        let refusal = Listener::bind("0.0.0.0:0", &args.load().unwrap()).await.err().unwrap();
        assert!(refusal.to_string().contains("--insecure"));
    }
    for args in [&full, &SecurityArgs { insecure: true, ..no_tls }] {
        assert!(Listener::bind("0.0.0.0:0", &args.load().unwrap()).await.is_ok());
    }
}

#[tokio::test]
async fn tokens_that_would_protect_nothing_are_refused() {
    let (folder, full) = node_args("127.0.0.1");
    assert!(SecurityArgs { token_file: write(folder.path(), "empty", "\n"), ..full.clone() }.load().is_err());
    for token_file in [None, full.worker_token_file.clone()] {
        let security = SecurityArgs { token_file, ..full.clone() }.load().unwrap();
        assert!(Listener::bind("127.0.0.1:0", &security).await.is_err());
    }
}

#[tokio::test]
async fn idle_strangers_are_dropped_to_let_an_honest_caller_in() {
    let address = echo_server(&Security::default()).await;
    let mut idle = Vec::new();
    for _ in 0..400 {
        idle.push(TcpStream::connect(&address).await.unwrap());
    }
    connect(&address, &Security::default(), Role::Worker).await.unwrap();
    // Sooner than the handshake's own timeout would have closed it.
    let dropped = tokio::time::timeout(Duration::from_secs(5), idle[0].read_to_end(&mut Vec::new())).await;
    assert!(dropped.is_ok());
}
