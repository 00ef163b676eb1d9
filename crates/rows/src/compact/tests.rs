use proptest::prelude::*;

use super::group::{Group, most_rows};
use super::*;
use crate::simd::{ARCH, largest_magnitude};
use crate::{Block, BlockBuilder, Format, Init, MAX_DIM, RowId, mix};

/// Gives every row an error of 1, and so skips most of those that are far smaller.
const ABSOLUTE: Precision = Precision { absolute: 1.0, relative: f32::INFINITY };

type Rows = Vec<Vec<f32>>;

fn normal_row(dim: usize, std: f32, id: u64) -> Vec<f32> {
    let mut row = vec![0.0; dim];
    Init::Normal { mean: 0.0, std, seed: 1 }.fill(RowId(id), &mut row);
    row
}

fn sum(a: &[f32], b: &[f32], scale: f32) -> Vec<f32> {
    a.iter().zip(b).map(|(a, b)| a + scale * b).collect()
}

/// Rows like gradients: multiples of one direction, with a little of their own. Every fourth resembles the one before.
fn related_rows(dim: usize, count: u64) -> Rows {
    let (direction, mut rows) = (normal_row(dim, 1.0, u64::MAX), Rows::new());
    for (id, scale) in (0..count).zip(normal_row(count as usize, 20.0, 0)) {
        let (own, is_alike) = (normal_row(dim, 3.0, id), id % 4 == 3);
        rows.push(if is_alike {
            sum(&rows[id as usize - 1], &own, 0.2)
        } else {
            sum(&own, &direction, scale)
        });
    }
    rows
}

fn fit(rows: &Rows) -> Basis {
    Basis::fit(rows.iter().map(|row| &row[..]), rows[0].len())
}

/// The block's bytes, and its rows as a reader finds them.
fn round_trip(rows: &[Vec<f32>], basis: &Basis, precision: Precision, noise: u64) -> (Vec<u8>, Rows) {
    let dim = rows[0].len();
    let mut builder = BlockBuilder::new(Format::Compact, dim, 1000, basis);
    rows.iter().for_each(|row| builder.add(row, precision, noise));
    let (most_bytes, bytes) = (builder.bytes(), builder.finish());
    let block = Block { format: Format::Compact, bytes: &bytes };
    assert!(block.is_whole(rows.len(), dim) && bytes.len() <= most_bytes);
    let header_bytes = FIXED_HEADER_BYTES + basis.worth_sending(1000).len() * direction_bytes(dim);
    let mut rest = if dim <= MAX_WIDTH { &bytes[header_bytes..] } else { &[] };
    while let bytes_left @ 1.. = rest.len() {
        let group = Group::take(&mut rest, dim).unwrap();
        assert!(bytes_left - rest.len() <= group.rows * Format::Compact.row_bytes(dim));
    }
    let found = decode_all(&bytes, dim);
    (bytes, found)
}

/// Checks that all kernels find the same bits.
fn decode_both_ways(bytes: &[u8], dim: usize) -> Rows {
    let bits = |rows: &Rows| Vec::from_iter(rows.iter().flatten().map(|x| x.to_bits()));
    with_each_codec(|| bits(&decode_all(bytes, dim)));
    decode_all(bytes, dim)
}

/// Checks that all kernels write the same bytes.
fn encode_both_ways(rows: &Rows, precision: Precision, bounds_each_error: bool, noise: u64) -> Vec<u8> {
    let basis = fit(rows);
    with_each_codec(|| {
        let mut builder = BlockBuilder::new(Format::Compact, rows[0].len(), 1000, &basis);
        if bounds_each_error {
            builder = builder.bounding_each_error();
        }
        rows.iter().for_each(|row| builder.add(row, precision, noise));
        builder.finish()
    })
}

fn decode_all(bytes: &[u8], dim: usize) -> Rows {
    let block = Block { format: Format::Compact, bytes };
    let mut reader = block.reader(dim);
    let decode = |row| {
        let mut floats = vec![f32::NAN; dim];
        reader.decode(row, &mut floats);
        assert!(largest_magnitude(&floats) <= MAX_DECODED);
        floats
    };
    (0..block.rows(dim)).map(decode).collect()
}

/// As a root mean square.
fn error(found: &[Vec<f32>], sent: &[Vec<f32>]) -> f64 {
    let (found, sent) = (found.concat(), sent.concat());
    let squares = found.iter().zip(&sent).map(|(&found, &sent)| (f64::from(found) - f64::from(sent)).powi(2));
    (squares.sum::<f64>() / sent.len() as f64).sqrt()
}

#[test]
fn at_every_width_the_error_is_as_asked_and_halving_it_takes_a_bit_a_float() {
    for dim in 1..=MAX_WIDTH {
        let rows: Rows = (0..4000 / dim as u64 + 1).map(|id| normal_row(dim, 1.0, id)).collect();
        for (absolute, bits) in [(0.24, 2.6), (0.12, 3.6), (0.03, 5.6)] {
            let precision = Precision { absolute, relative: f32::INFINITY };
            let (bytes, found) = round_trip(&rows, &Basis::default(), precision, mix(dim as u64));
            let error = error(&found, &rows) / f64::from(absolute);
            assert!((0.9..1.17).contains(&error), "{dim} floats, asked for {absolute}: {error} times that");
            let most = FIXED_HEADER_BYTES as f32 + rows.len() as f32 * (2.5 + dim as f32 * bits / 8.0);
            assert!(bytes.len() as f32 <= most, "{dim} floats: {} bytes", bytes.len());
        }
    }
}

#[test]
fn at_every_width_directions_and_keys_keep_the_error_small() {
    for dim in 1..=MAX_WIDTH {
        let rows = related_rows(dim, 24);
        let (_, found) = round_trip(&rows, &fit(&rows), ABSOLUTE, mix(dim as u64));
        assert!(error(&found, &rows) < 1.6, "{dim} floats: {}", error(&found, &rows));
    }
}

#[test]
fn a_wider_row_is_sent_as_int8() {
    for dim in [MAX_WIDTH + 1, MAX_DIM] {
        let rows = vec![normal_row(dim, 1.0, 0); 16];
        let (bytes, found) = round_trip(&rows, &fit(&rows), ABSOLUTE, 0);
        assert!(bytes.len() == 16 * (2 + dim) && error(&found, &rows) < 0.02);
    }
}

#[test]
fn a_shared_direction_saves_bytes_and_noise_has_none() {
    let rows = related_rows(64, 1000);
    let bytes = |basis| round_trip(&rows, basis, ABSOLUTE, 0).0.len() / rows.len();
    let (plain, predicted) = (bytes(&Basis::default()), bytes(&fit(&rows)));
    assert!(plain >= 26 && predicted <= 17, "{plain}, {predicted}");
    assert!(fit(&rows).worth_sending(3).is_empty());
    for (dim, count) in [(8, 16), (16, 128), (64, 16), (64, 128), (1024, 16), (1024, 128)] {
        let noise: Rows = (0..count).map(|id| normal_row(dim, 1.0, id)).collect();
        assert!(fit(&noise).worth_sending(usize::MAX).is_empty(), "{count} rows of {dim}");
    }
}

#[test]
fn the_gradients_of_a_bag_take_less_than_a_byte_each_after_the_first() {
    let bag = vec![normal_row(64, 10.0, 0); 1000];
    let (one, (all, found)) =
        (round_trip(&bag[..1], &fit(&bag), ABSOLUTE, 0).0, round_trip(&bag, &fit(&bag), ABSOLUTE, 0));
    assert!(all.len() < one.len() + 750, "{} bytes", all.len());
    assert!(found.iter().all(|row| *row == found[0]));

    let of_many_groups = vec![normal_row(2, 10.0, 0); 70_000];
    assert!(error(&round_trip(&of_many_groups, &Basis::default(), ABSOLUTE, 0).1, &of_many_groups) < 2.0);
}

#[test]
fn a_reader_that_leaves_rows_out_finds_the_same_floats() {
    // Rows that follow a key are in every fourth place, and so also at the start of a group.
    let rows = &related_rows(64, 200)[3..];
    let (bytes, found) = round_trip(rows, &Basis::default(), ABSOLUTE, 0);
    assert!(error(&found, rows) < 1.6);
    let (mut reader, mut floats) =
        (Block { format: Format::Compact, bytes: &bytes }.reader(64), vec![0.0; 64]);
    for row in [32, 33, 128, 196] {
        reader.decode(row, &mut floats);
        assert_eq!(floats, found[row]);
    }
}

/// Published codecs that round to the nearest level after a fast rotation fail this test: the small columns
/// arrive several times too large, or not at all.
#[test]
fn small_columns_beside_a_dominant_one_arrive_without_bias() {
    const DRAWS: u32 = 20_000;
    for dim in [1, 2, 3, 16, 17, 64, 100] {
        let with_dominant_column = |id, size| {
            let mut row = normal_row(dim, 0.05 * size / (dim as f32).sqrt(), id);
            row[dim / 3] = size;
            row
        };
        // A key, a row that follows it, and one so small that it is mostly skipped.
        let rows =
            [with_dominant_column(7, 40.0), with_dominant_column(7, 40.1), with_dominant_column(8, 1.0)];
        let fitting = fit(&(0..32).map(|id| with_dominant_column(id, 30.0)).collect());
        let bases = [Basis::default(), fitting, fit(&related_rows(dim, 32))];
        for (basis, precision) in bases.iter().flat_map(|it| [(it, ABSOLUTE), (it, Precision::relative(0.2))])
        {
            // For each row the error in each column, and last along all the small columns together.
            let mut moments = vec![(0.0, 0.0); rows.len() * (dim + 1)];
            for draw in 0..DRAWS {
                let (_, found) = round_trip(&rows, basis, precision, mix(draw.into()));
                for ((found, sent), moments) in found.iter().zip(&rows).zip(moments.chunks_mut(dim + 1)) {
                    let errors = found.iter().zip(sent).map(|(found, sent)| f64::from(found - sent));
                    let small = errors.clone().zip(sent).enumerate().filter(|(column, _)| *column != dim / 3);
                    let along_small = small.map(|(_, (error, &sent))| error * f64::from(sent)).sum();
                    for ((sum, squares), error) in moments.iter_mut().zip(errors.chain([along_small])) {
                        (*sum, *squares) = (*sum + error, *squares + error * error);
                    }
                }
            }
            for (i, (sum, squares)) in moments.into_iter().enumerate() {
                assert!(sum.abs() <= 4.5 * squares.sqrt(), "{precision:?}, float {i} at width {dim}: {sum}");
            }
        }
    }
}

#[test]
fn the_errors_of_two_columns_are_not_correlated() {
    let (rows, mut products) = ([normal_row(16, 5.0, 0)], [[0.0; 16]; 16]);
    for draw in 0..10_000 {
        let errors = sum(&round_trip(&rows, &Basis::default(), ABSOLUTE, mix(draw)).1[0], &rows[0], -1.0);
        for (i, j) in (0..16).flat_map(|i| (0..i).map(move |j| (i, j))) {
            products[i][j] += errors[i] * errors[j] / 10_000.0;
        }
    }
    assert!(largest_magnitude(products.as_flattened()) < 0.05);
}

#[test]
fn one_huge_column_costs_the_others_nothing() {
    for dim in [64, MAX_WIDTH] {
        let mut rows = [normal_row(dim, 2.0, 3)];
        rows[0][0] = 150.0 * (dim as f32).sqrt();
        assert!(error(&round_trip(&rows, &Basis::default(), ABSOLUTE, 9).1, &rows) < 1.2);
    }
}

#[test]
fn a_small_row_is_mostly_skipped_unless_its_precision_is_relative() {
    let sent = |precision| {
        let is_sent = |&draw: &u64| {
            round_trip(&[vec![0.173; 64]], &Basis::default(), precision, mix(draw)).1[0][0] != 0.0
        };
        (0..10_000).filter(is_sent).count()
    };
    assert!((900..1100).contains(&sent(ABSOLUTE)), "{}", sent(ABSOLUTE));
    assert_eq!(sent(Precision { relative: 0.2, ..ABSOLUTE }), 10_000);
}

#[test]
fn zeros_stay_zeros_in_a_byte_and_are_no_key() {
    let mut rows = related_rows(16, 32);
    let basis = fit(&rows);
    rows.splice(1.., [vec![-0.0; 16], rows[0].clone()]);
    for precision in [Precision::FINEST, ABSOLUTE] {
        let bytes = |count| round_trip(&rows[..count], &basis, precision, 1).0.len();
        let (_, found) = round_trip(&rows, &basis, precision, 1);
        assert!(bytes(2) <= bytes(1) + 1 && found[1] == [0.0; 16]);
        assert!(error(&found, &rows) < 1.5);
    }
}

/// The digest pins the format: logs hold these bytes, and replicas on other processors must agree with it.
#[test]
fn the_bits_are_the_same_with_and_without_wide_vectors_and_never_change() {
    let digest = || {
        let mut digest = 0;
        for dim in (1..=130).chain([256, 1000, 1024]) {
            let rows = related_rows(dim, 40);
            for precision in [Precision::FINEST, Precision::relative(0.09), ABSOLUTE] {
                let (bytes, found) = round_trip(&rows, &fit(&rows), precision, digest);
                let words =
                    bytes.into_iter().map(u32::from).chain(found.concat().into_iter().map(f32::to_bits));
                digest = words.fold(digest, |digest, word| mix(digest ^ u64::from(word)));
            }
        }
        digest
    };
    for arch in crate::simd::all_widths() {
        ARCH.set(arch);
        assert_eq!(with_each_codec(digest), 8_227_896_639_328_952_499, "{arch:?}");
    }
}

#[test]
fn at_every_width_all_kernels_agree_on_whole_blocks_and_on_damaged_ones() {
    for dim in 1..=MAX_WIDTH {
        let (rows, seed) = (related_rows(dim, 17 + mix(dim as u64) % 24), mix(dim as u64));
        for (precision, bounds_each_error) in [(ABSOLUTE, false), (Precision::FINEST, true)] {
            let mut bytes = encode_both_ways(&rows, precision, bounds_each_error, seed);
            for damage in 0..4 {
                decode_both_ways(&bytes, dim);
                let at = mix(seed ^ damage) as usize % bytes.len();
                bytes[at] = mix(seed ^ at as u64) as u8;
            }
        }
    }
}

proptest! {
    /// Spikes make long unary parts, which each set of kernels gives up on in its own way.
    #[test]
    fn all_kernels_agree_on_rows_of_any_sizes_with_spikes(
        dim in prop_oneof![1..=MAX_WIDTH, 1..=130usize, prop::sample::select(vec![8, 16, 32, 64, 128])],
        scales in prop::collection::vec(prop::sample::select(vec![0.0, 1e-3, 1.0, 1.0, -1.0, 30.0, 1e16]), 1..70),
        spikes in prop::collection::vec((any::<[prop::sample::Index; 2]>(), -3e3..3e3f32), 0..40),
        precision in prop::sample::select(vec![ABSOLUTE, Precision::FINEST, Precision::relative(0.1)]),
        bounds_each_error: bool,
        noise: u64,
    ) {
        let mut rows = related_rows(dim, scales.len() as u64);
        for ([row, column], spike) in spikes {
            rows[row.index(scales.len())][column.index(dim)] = spike;
        }
        rows.iter_mut().zip(scales).for_each(|(row, scale)| row.iter_mut().for_each(|x| *x *= scale));
        decode_both_ways(&encode_both_ways(&rows, precision, bounds_each_error, noise), dim);
    }

    #[test]
    fn floats_at_the_ends_of_f32_decode_to_finite_ones(
        floats in prop::collection::vec(
            prop::sample::select(vec![0.0, 1e-45, f32::MIN_POSITIVE, -1e-20, 1.0, 1e13, 1e19, f32::MAX, f32::MIN]), 1..40,
        ),
        scales in prop::collection::vec(prop::sample::select(vec![0.0, 1e-30, 1e-10, -1.0, 1.0]), 40),
        [absolute, relative] in prop::array::uniform(
            prop::sample::select(vec![0.0, 1e-45, -1.0, 1.0, 1e19, f32::INFINITY, f32::NAN]),
        ),
        noise: u64,
    ) {
        let rows: Rows = scales.iter().map(|scale| floats.iter().map(|x| x * scale).collect()).collect();
        round_trip(&rows, &fit(&rows), Precision { absolute, relative }, noise);
        encode_both_ways(&rows, Precision { absolute, relative }, false, noise);
    }

    #[test]
    fn a_damaged_block_decodes_within_the_limit(
        dim in 1..70usize, damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..20),
    ) {
        let rows = related_rows(dim, 40);
        let (mut bytes, _) = round_trip(&rows, &fit(&rows), ABSOLUTE, 0);
        for (i, (at, byte)) in damage.into_iter().enumerate() {
            let reach = if i % 2 == 0 { bytes.len() } else { 10 };
            bytes[at.index(reach)] = byte;
            decode_both_ways(&bytes, dim);
        }
    }

    /// Damage mostly spoils a group's header or cuts its codes short, and then little is decoded.
    #[test]
    fn whole_groups_of_any_codes_decode_within_the_limit_whatever_was_decoded_before(
        dim in prop_oneof![1..70usize, Just(128), Just(MAX_WIDTH), 1..=MAX_WIDTH],
        directions in 0..=MAX_DIRECTIONS,
        groups in prop::collection::vec((1..=32usize, 0..3u64), 1..4),
        seed: u64,
    ) {
        let random = |stream: u64| (0..).map(move |i| mix(mix(seed ^ stream) ^ i) as u8);
        let mut bytes = Vec::from_iter(random(0).take(FIXED_HEADER_BYTES + directions * direction_bytes(dim)));
        bytes[FIXED_HEADER_BYTES - 1] = directions as u8;
        for (stream, (rows, sparseness)) in (1..).step_by(4).zip(groups) {
            bytes.extend(Group::header(rows.min(most_rows(dim)), [4096, 8191]));
            let thin = |(byte, mask): (u8, u8)| [byte | mask, byte, byte & mask][sparseness as usize];
            bytes.extend(random(stream).zip(random(stream + 1)).map(thin).take(4096 + 8191));
        }
        let found = decode_both_ways(&bytes, dim);
        round_trip(&related_rows(200, 40), &Basis::default(), Precision::FINEST, seed);
        prop_assert_eq!(decode_all(&bytes, dim), found);
    }
}
