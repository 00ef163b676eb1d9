//! A caller that is slow, or sends much, keeps neither a pool nor a thread from the others.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use embank_rows::Format;
use embank_wire::{Author, HostEnd, ReplyBody, RequestBody, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, connect, exchange, flood, hello_and, receive, send};
use crate::{A_WHILE, BUDGET_MIB, MOST_WIDE_ROWS, wide_table};

/// More than the pool has room for, with frames of the largest size.
const CALLERS: usize = 5;
const PAUSE: Duration = Duration::from_millis(50);
/// The slow callers below need several times as long.
const PATIENCE: Duration = Duration::from_secs(30);

#[tokio::test]
async fn frames_that_arrive_slowly_hold_up_no_other_and_arrive_in_the_end() {
    let cluster = Cluster::start([2 * BUDGET_MIB; 2]);
    let (table, mut link, writer) = wide_table(&cluster).await;
    let largest = |writer, sequence| table.push(writer, sequence, Format::F32, 0..MOST_WIDE_ROWS as u64);
    let (is_slow, mut callers, mut writers) = (Arc::new(AtomicBool::new(true)), JoinSet::new(), Vec::new());
    for _ in 0..CALLERS {
        writers.push(table.open_writer(&mut link).await);
    }
    for bytes in Vec::from_iter(writers.iter().map(|&it| hello_and(&[(&largest(it, 1), 1)]))) {
        let (address, is_slow) = (table.primary().to_owned(), is_slow.clone());
        let send = async move || {
            let mut socket = TcpStream::connect(&address).await?;
            for piece in bytes.chunks(2000) {
                socket.write_all(piece).await?;
                if is_slow.load(Relaxed) {
                    sleep(PAUSE).await;
                }
            }
            // Only a server that hangs up ends this, as it may if this process stalls.
            socket.read_to_end(&mut Vec::new()).await
        };
        callers.spawn(async move {
            loop {
                let _ = send().await;
            }
        });
    }
    let frame = [largest(writer, 2)];
    sleep(A_WHILE).await;
    let pushed = timeout(PATIENCE, exchange(&mut link, &frame)).await.expect("a quick frame gets through");
    assert!(matches!(pushed[0], ReplyBody::Acknowledged { .. }));

    is_slow.store(false, Relaxed);
    for writer in writers {
        let read = [table.read(1, writer, 1)];
        let applied = async { while !matches!(exchange(&mut link, &read).await[0], ReplyBody::Rows(_)) {} };
        timeout(4 * PATIENCE, applied).await.expect("a slow frame gets its turn");
    }
}

#[tokio::test]
async fn frames_that_stall_together_do_not_each_get_a_turn() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, mut link, writer) = wide_table(&cluster).await;
    let largest = [table.push(writer, 2, Format::F32, 0..MOST_WIDE_ROWS as u64)];
    let (begun, mut callers) =
        (bytes::Bytes::from(hello_and(&[(&largest[0], 1)])).slice(..8 << 20), JoinSet::new());
    // Four at a time would take a minute.
    for _ in 0..240 {
        let (mut socket, begun) = (TcpStream::connect(table.primary()).await.unwrap(), begun.clone());
        callers.spawn(async move { (socket.write_all(&begun).await, std::future::pending::<()>().await) });
    }
    let pushed = async {
        while send(&mut link, &largest).await.is_err() || receive(&mut link).await.is_err() {
            link = connect(table.primary()).await;
        }
    };
    timeout(PATIENCE, pushed).await.expect("a caller that is running gets through");
}

#[tokio::test]
async fn replies_that_are_taken_slowly_hold_up_no_other() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, _, writer) = wide_table(&cluster).await;
    let taken: [Arc<AtomicUsize>; CALLERS] = Default::default();
    let mut callers = JoinSet::new();
    for taken in taken.clone() {
        let mut socket = TcpStream::connect(table.primary()).await.unwrap();
        socket.write_all(&hello_and(&[(&table.read(MOST_WIDE_ROWS, writer, 0), 1)])).await.unwrap();
        callers.spawn(async move {
            // Quickly enough for the server to see it move, through the kernel's buffers.
            let mut piece = vec![0; 100_000];
            while socket.read_exact(&mut piece).await.is_ok() {
                taken.fetch_add(piece.len(), Relaxed);
                sleep(PAUSE).await;
            }
        });
    }
    let taken = || taken.iter().map(|it| it.load(Relaxed));
    while taken().filter(|&bytes| bytes > 0).count() < 5 {
        sleep(PAUSE).await;
    }
    // A reply's first bytes are proof enough, and take no time to receive.
    let mut quick = TcpStream::connect(table.primary()).await.unwrap();
    quick.write_all(&hello_and(&[(&table.read(MOST_WIDE_ROWS, writer, 0), 1)])).await.unwrap();
    let answered = async {
        loop {
            let bytes = next_body_bytes(&mut quick).await;
            if bytes > 2 * frame::FILLER_BYTES {
                return quick.read_exact(&mut [0; 10_000]).await;
            }
            quick.read_exact(&mut vec![0; bytes]).await?;
        }
    };
    timeout(4 * PATIENCE, answered).await.expect("it is answered").unwrap();
    assert!(taken().all(|bytes| bytes < 10 << 20), "it waited for a slow reply to end");
}

#[tokio::test]
async fn a_crowd_of_slow_readers_that_come_back_leaves_room_for_a_quick_one() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, mut link, writer) = wide_table(&cluster).await;
    let (answered, mut callers) = (Arc::new(AtomicUsize::new(0)), JoinSet::new());
    for _ in 0..64 {
        let (address, answered) = (table.primary().to_owned(), answered.clone());
        let read = hello_and(&[(&table.read(MOST_WIDE_ROWS, writer, 0), 1)]);
        callers.spawn(async move {
            loop {
                let (mut socket, mut piece) = (TcpStream::connect(&address).await.unwrap(), vec![0; 100_000]);
                let _ = socket.write_all(&read).await;
                // A refusal is too short to fill a piece.
                while let Ok(Ok(_)) = timeout(20 * PAUSE, socket.read_exact(&mut piece)).await {
                    answered.fetch_add(1, Relaxed);
                    sleep(PAUSE).await;
                }
            }
        });
    }
    while answered.load(Relaxed) < 100 {
        sleep(PAUSE).await;
    }
    // A read that finds no room for a second is refused.
    let (read, mut in_a_row) = ([table.read(MOST_WIDE_ROWS / 32, writer, 0)], 0);
    let unhindered = async {
        while in_a_row < 60 {
            let is_answered = matches!(exchange(&mut link, &read).await[0], ReplyBody::Rows(_));
            in_a_row = if is_answered { in_a_row + 1 } else { 0 };
            sleep(PAUSE).await;
        }
    };
    timeout(2 * PATIENCE, unhindered).await.expect("a quick reader finds room every time");
}

#[tokio::test]
async fn a_first_large_read_does_not_draw_lots_with_slow_readers_that_are_as_new() {
    let cluster = Cluster::start([BUDGET_MIB; 2]);
    let (table, _, writer) = wide_table(&cluster).await;
    let (answered, mut callers) = (Arc::new(AtomicUsize::new(0)), JoinSet::new());
    for caller in 1..=64 {
        let (address, answered) = (table.primary().to_owned(), answered.clone());
        let mut request = table.read(MOST_WIDE_ROWS, writer, 0);
        callers.spawn(async move {
            // Each connection is of a new job, so that the server knows nothing of it.
            for job in (caller..).step_by(64) {
                let RequestBody::Read(read) = &mut request.body else { unreachable!() };
                read.author = Author(job);
                let (mut socket, mut piece) = (TcpStream::connect(&address).await.unwrap(), vec![0; 100_000]);
                let _ = socket.write_all(&hello_and(&[(&request, 1)])).await;
                while let Ok(Ok(_)) = timeout(20 * PAUSE, socket.read_exact(&mut piece)).await {
                    answered.fetch_add(1, Relaxed);
                    sleep(PAUSE).await;
                }
            }
        });
    }
    while answered.load(Relaxed) < 100 {
        sleep(PAUSE).await;
    }
    // A read that finds no room for a second is refused.
    let (read, mut in_a_row) = ([table.read(MOST_WIDE_ROWS / 8, writer, 0)], 0);
    let unhindered = async {
        while in_a_row < 20 {
            let replies = exchange(&mut connect(table.primary()).await, &read).await;
            in_a_row = if matches!(replies[0], ReplyBody::Rows(_)) { in_a_row + 1 } else { 0 };
        }
    };
    timeout(2 * PATIENCE, unhindered).await.expect("a new reader that is quick finds room every time");
}

/// The commit needs the server's only thread, to talk to the backup.
#[tokio::test]
async fn a_write_is_committed_while_a_frame_of_many_requests_is_handled() {
    let cluster = Cluster::with_threads([BUDGET_MIB; 2], 1);
    let (table, mut link, writer) = wide_table(&cluster).await;
    // A slow disk may lose this race now and then. A server that keeps its thread loses it every time.
    for _ in 0..20 {
        let close = table.request(RequestBody::Close(table.open_writer(&mut link).await));
        let mut socket = flood(table.primary(), &[(&close, 400_000), (&table.read(1, writer, 0), 1)]).await;
        let (_greeting, _welcome) = (next_body(&mut socket).await, next_body(&mut socket).await);
        let mut replies = Vec::new();
        HostEnd::new(0).read(&next_body(&mut socket).await, &mut replies).unwrap();
        if matches!(replies[0].body, ReplyBody::Closed { .. }) {
            return;
        }
    }
    panic!("the frame's last request was always answered first");
}

async fn next_body(socket: &mut TcpStream) -> bytes::Bytes {
    let mut body = vec![0; next_body_bytes(socket).await];
    socket.read_exact(&mut body).await.unwrap();
    body.into()
}

async fn next_body_bytes(socket: &mut TcpStream) -> usize {
    let mut header = [0; frame::HEADER_BYTES];
    socket.read_exact(&mut header).await.unwrap();
    frame::Header::parse(&header, usize::MAX).unwrap().body_bytes
}
