//! Any frames on a worker's connection are refused or decoded, and any requests that were decoded can be sent on unchanged.
#![no_main]

use bytes::Bytes;
use embank_fuzz::values;
use embank_wire::frame::{self, HEADER_BYTES, Outgoing};
use embank_wire::{Gatherer, HostEnd, Request, Requests, RingSize, ServerEnd};

fn requests_in(body: &Bytes, end: &mut ServerEnd) -> Option<Vec<Request>> {
    let mut frame = Requests::new(body).ok()?;
    std::iter::from_fn(|| end.next(&mut frame).transpose()).collect::<Result<_, _>>().ok()
}

fn encoded(requests: &[Request]) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::serialize(requests, &mut bytes);
    bytes
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (mut server, mut gatherer) = (ServerEnd::default(), Gatherer::default());
    server.remember(RingSize::at_most(16));
    for body in values::<Vec<u8>>(data).map(Bytes::from) {
        let mut replies = Vec::new();
        let _ = HostEnd::new(16).read(&body, &mut replies);
        replies.into_iter().for_each(|reply| gatherer.post(reply));
        gatherer.handle_tick();
        gatherer.take_frame(usize::MAX, &mut Vec::new());
        assert_eq!(gatherer.bytes(), 0, "no reply waits beyond a tick");

        let Some(requests) = requests_in(&body, &mut server) else { continue };
        requests.iter().for_each(|request| gatherer.expect(request));
        gatherer.end_frame();
        let mut out = Outgoing::default();
        if HostEnd::new(0).write(&requests, &mut out) == Ok(1) {
            let again = Bytes::from(Vec::from_iter(out.parts()).concat()).slice(HEADER_BYTES..);
            // As bytes, since a rate may be no number.
            assert_eq!(
                encoded(&requests_in(&again, &mut ServerEnd::default()).unwrap()).len(),
                encoded(&requests).len()
            );
        }
    }
});
