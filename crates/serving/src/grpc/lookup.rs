//! One lookup in one version: each id goes to the reader of its part, and the rows are put back in order.

use bytes::Bytes;
use embank_rows::RowId;
use tokio::task::{JoinSet, block_in_place};
use tonic::{Code, Status};
use zerocopy::IntoBytes;

use super::Reader;
use super::calls::{ROWS, status_of};
use super::inputs::Input;
use super::messages::{InferRequest, Tensor};
use super::peers::Peer;
use crate::{HeldVersion, Table};

/// Work on more bytes than this would hold up the other calls of its thread.
const QUICK_BYTES: usize = 2 << 20;

/// The rows of each of the `inputs`, which are of these `tables`.
pub(super) async fn look_up(
    reader: &Reader,
    held: &HeldVersion,
    tables: &[&Table],
    inputs: &[Input],
    may_forward: bool,
) -> Result<Vec<Bytes>, Status> {
    let own = reader.config.part;
    // For each part: the inputs of which it has any ids, and their places there.
    let mut shares = vec![Vec::<(usize, Vec<u32>)>::new(); own.count as usize];
    for (input, (Input { ids, .. }, table)) in inputs.iter().zip(tables).enumerate() {
        let special_ids = held.special_ids(table);
        for (place, &id) in (0..).zip(ids) {
            let share = &mut shares[own.holder_of(special_ids.row_for(id), table.salt) as usize];
            match share.last_mut() {
                Some((last, places)) if *last == input => places.push(place),
                _ => share.push((input, vec![place])),
            }
        }
    }
    let ids_of = |(input, places): &(usize, Vec<u32>)| -> Vec<RowId> {
        places.iter().map(|&place| inputs[*input].ids[place as usize]).collect()
    };

    let mut forwarded = JoinSet::new();
    for (part, share) in (0..).zip(&shares).filter(|(part, share)| *part != own.number && !share.is_empty()) {
        let Some(peer) = reader.peers.iter().find(|it| it.part.number == part && may_forward).cloned() else {
            return Err(Status::failed_precondition(format!(
                "this reader holds part {own}, and was asked for ids of part {part}: give every reader the same --peers, \
                 in the order of their parts"
            )));
        };
        let tensor = |(input, places): &(usize, Vec<_>)| {
            Tensor::new(&inputs[*input].table, "UINT64", [places.len() as i64])
        };
        let request = InferRequest {
            model: ROWS.into(),
            version: held.version.number.to_string(),
            inputs: share.iter().map(tensor).collect(),
            raw_inputs: share.iter().map(|it| Bytes::copy_from_slice(ids_of(it).as_bytes())).collect(),
            ..InferRequest::default()
        };
        let id = held.version.id;
        forwarded.spawn(async move { (peer.clone().infer(request, id).await, peer) });
    }
    if !forwarded.is_empty() {
        // So that those requests leave before the work below begins.
        tokio::task::yield_now().await;
    }

    let mut outputs =
        Vec::from_iter(inputs.iter().zip(tables).map(|(it, table)| vec![0.0; it.ids.len() * table.dim()]));
    let is_quick = outputs.iter().map(|it| size_of_val(&it[..])).sum::<usize>() <= QUICK_BYTES;
    let mut read_own = || {
        shares[own.number as usize].iter().try_for_each(|share @ (input, places)| {
            let (table, output) = (tables[*input], &mut outputs[*input]);
            if places.len() == inputs[*input].ids.len() {
                return held.lookup(table, &inputs[*input].ids, output);
            }
            let mut rows = vec![0.0; places.len() * table.dim()];
            held.lookup(table, &ids_of(share), &mut rows).map(|()| scatter(rows.as_bytes(), places, output))
        })
    };
    if is_quick { read_own() } else { block_in_place(read_own) }.map_err(status_of)?;

    while let Some(joined) = forwarded.join_next().await {
        let (answer, peer) = joined.map_err(|_| Status::unavailable("the reader is stopping"))?;
        let (rows, share) =
            (answer.map_err(|why| blame(&peer, &why))?.raw_outputs, &shares[peer.part.number as usize]);
        if !rows
            .iter()
            .map(Bytes::len)
            .eq(share.iter().map(|(input, places)| 4 * tables[*input].dim() * places.len()))
        {
            return Err(blame(&peer, &Status::internal("its answer does not fit the question")));
        }
        rows.iter()
            .zip(share)
            .for_each(|(rows, (input, places))| scatter(rows, places, &mut outputs[*input]));
    }
    Ok(outputs.into_iter().map(|floats| Bytes::from_owner(Floats(floats))).collect())
}

/// Copies each of `rows` to its place in `output`.
fn scatter(rows: &[u8], places: &[u32], output: &mut [f32]) {
    let (row_bytes, output) = (rows.len() / places.len(), output.as_mut_bytes());
    for (row, &place) in rows.chunks_exact(row_bytes).zip(places) {
        output[place as usize * row_bytes..][..row_bytes].copy_from_slice(row);
    }
}

fn blame(peer: &Peer, why: &Status) -> Status {
    let code = match why.code() {
        code @ (Code::NotFound | Code::Aborted | Code::ResourceExhausted) => code,
        Code::FailedPrecondition | Code::Unauthenticated | Code::InvalidArgument | Code::Unimplemented => {
            Code::FailedPrecondition
        }
        _ => Code::Unavailable,
    };
    Status::new(code, format!("the reader of part {}, at {}: {}", peer.part, peer.address, why.message()))
}

struct Floats(Vec<f32>);

impl AsRef<[u8]> for Floats {
    fn as_ref(&self) -> &[u8] {
        self.0.as_bytes()
    }
}
