//! A request to `embank serve`: it is refused, or has as many ids as its shapes say, within the limit.
#![no_main]

#[path = "../../../crates/serving/src/grpc/inputs.rs"]
mod inputs;
#[allow(dead_code)]
#[path = "../../../crates/serving/src/grpc/messages.rs"]
mod messages;

use messages::{InferRequest, InferResponse, Integers, ModelMetadata, Tensor};
use prost::Message;

libfuzzer_sys::fuzz_target!(init: add_seeds(), |data: &[u8]| {
    // These two come from the readers of other parts.
    let _ = (InferResponse::decode(data), ModelMetadata::decode(data));
    let Ok(Ok(inputs)) = InferRequest::decode(data).as_ref().map(inputs::parse) else { return };
    assert!(inputs.iter().map(|input| input.ids.len()).sum::<usize>() <= inputs::MAX_IDS);
    for input in &inputs {
        assert_eq!(input.shape.iter().copied().fold(1, i64::saturating_mul), input.ids.len() as i64);
        assert_eq!(inputs.iter().filter(|other| other.table == input.table).count(), 1);
    }
});

fn add_seeds() {
    let contents = Some(Integers { int32: vec![1, -2], ..Integers::default() }.into());
    let listed = Tensor { contents, ..Tensor::new("ads", "INT32", [2, 1]) };
    let raw = Tensor::new("ads", "UINT64", [1]);
    for (name, tensor, raw_inputs) in [("listed", listed, vec![]), ("raw", raw, vec![vec![7; 8].into()])] {
        let request = InferRequest { inputs: vec![tensor], raw_inputs, ..InferRequest::default() };
        embank_fuzz::seed::<()>("lookup", name, &request.encode_to_vec(), []);
    }
}
