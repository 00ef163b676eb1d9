use proptest::prelude::*;

use super::*;
use crate::{Init, MAX_DIM, RowId};

const VARIABLE: Precision = Precision::Variable { unit: 1.0, least_bits: 2, may_skip: true };

fn normal_row(dim: usize, std: f32, id: u64) -> Vec<f32> {
    let mut row = vec![0.0; dim];
    Init::Normal { mean: 0.0, std, seed: 1 }.fill(RowId(id), &mut row);
    row
}

fn encoded(floats: &[f32], precision: Precision, noise: u64) -> Vec<u8> {
    let mut row = Vec::new();
    encode(floats, precision, noise, &mut row);
    assert_eq!(encoded_bytes(&row, floats.len()), Some(row.len()));
    row
}

fn round_trip(floats: &[f32], precision: Precision, noise: u64) -> Vec<f32> {
    let mut decoded = vec![f32::NAN; floats.len()];
    decode(&encoded(floats, precision, noise), noise, &mut decoded);
    decoded
}

fn squared_error(found: &[f32], sent: &[f32]) -> f64 {
    found.iter().zip(sent).map(|(&found, &sent)| (f64::from(found) - f64::from(sent)).powi(2)).sum()
}

#[test]
fn every_width_takes_its_bits_and_no_more_and_each_bit_quarters_the_error() {
    let mut mean = 0.0;
    for dim in 1..=1024 {
        let floats = normal_row(dim, 1.0, dim as u64);
        let length = squared_error(&floats, &vec![0.0; dim]);
        for bits in 1..=8 {
            let (precision, noise) = (Precision::Bits(bits), mix(dim as u64));
            assert_eq!(encoded(&floats, precision, noise).len(), 2 + (dim * bits as usize).div_ceil(8));
            let error = squared_error(&round_trip(&floats, precision, noise), &floats) / length;
            // This comes to a third of the largest rotated float's square, in units of their mean square.
            let error_at_one_bit = error * f64::from((1 << bits) - 1).powi(2);
            assert!(error_at_one_bit < 12.0, "{dim} floats, {bits} bits: {error}");
            mean += error_at_one_bit / (8.0 * 1024.0);
        }
    }
    assert!((3.0..3.8).contains(&mean), "{mean}, where normal floats would give 3.5");
}

/// Published codecs that round to the nearest level after such a rotation fail this test: the small columns
/// arrive several times too large, or not at all.
#[test]
fn small_columns_beside_a_dominant_one_arrive_without_bias() {
    const DRAWS: u32 = 40_000;
    for dim in [1, 2, 3, 16, 17, 64, 100] {
        for precision in [Precision::Bits(1), Precision::Bits(2), Precision::Bits(4), VARIABLE] {
            let mut floats = normal_row(dim, 0.05 / (dim as f32).sqrt(), 7);
            floats[dim / 3] = 1.0;
            // The error in each column, and last along all the small columns together.
            let mut moments = vec![(0.0, 0.0); dim + 1];
            for draw in 0..DRAWS {
                let decoded = round_trip(&floats, precision, mix(draw.into()));
                let errors = decoded.iter().zip(&floats).map(|(found, sent)| f64::from(found - sent));
                let small = errors.clone().zip(&floats).filter(|(_, sent)| **sent != 1.0);
                let along_small = small.map(|(error, &sent)| error * f64::from(sent)).sum();
                for ((sum, squares), error) in moments.iter_mut().zip(errors.chain([along_small])) {
                    (*sum, *squares) = (*sum + error, *squares + error * error);
                }
            }
            for (column, (sum, squares)) in moments.into_iter().enumerate() {
                assert!(sum.abs() <= 4.5 * squares.sqrt(), "{precision:?}, column {column} of {dim}: {sum}");
            }
        }
    }
}

#[test]
fn a_dominant_column_does_not_drown_the_others() {
    let mut floats = normal_row(64, 0.01, 3);
    floats[0] = 1.0;
    // Without the rotation, levels that reach 1 would give each column an error of 0.04.
    let error = squared_error(&round_trip(&floats, Precision::Bits(4), 9), &floats);
    assert!((error / 64.0).sqrt() < 0.008, "{error}");
}

#[test]
fn bits_follow_a_rows_size_and_a_small_row_is_mostly_skipped() {
    let bytes = |size: f32, precision, draw| encoded(&[size; 64], precision, mix(draw)).len();
    assert_eq!([2.0, 3.9, 4.0, 100.0, 1e9].map(|size| bytes(size, VARIABLE, 0)), [18, 18, 26, 58, 66]);
    let sent = (0..10_000).filter(|&draw| bytes(0.2, VARIABLE, draw) > 1).count();
    assert!((900..1100).contains(&sent), "{sent}");
    assert_eq!(bytes(0.2, Precision::Variable { unit: 1.0, least_bits: 3, may_skip: false }, 0), 26);
    assert_eq!(bytes(0.2, Precision::Variable { unit: 0.0, least_bits: 2, may_skip: true }, 0), 66);
}

#[test]
fn zeros_stay_zeros_in_one_byte() {
    for precision in [Precision::FINEST, VARIABLE] {
        assert_eq!(encoded(&[0.0, -0.0, 0.0], precision, 1), [0]);
        assert_eq!(round_trip(&[0.0, -0.0, 0.0], precision, 1), [0.0; 3]);
    }
}

#[test]
fn the_widest_row_of_the_largest_floats_fits_its_header() {
    // With these signs the rotation gathers the whole row into one float.
    let sign = |lane| if random_bits(5, lane) & 1 == 0 { f32::MAX } else { f32::MIN };
    let floats: Vec<_> = (0..MAX_DIM).map(sign).collect();
    assert!(largest_magnitude(&round_trip(&floats, Precision::Bits(1), 5)) <= MAX_DECODED);
}

/// The digest pins the format: logs hold these bytes, and replicas on other processors must agree with it.
#[test]
fn the_bits_are_the_same_with_and_without_wide_vectors_and_never_change() {
    let mut digest = 0;
    for dim in (1..=130).chain([256, 1000, 1024]) {
        for precision in (1..=8).map(Precision::Bits).chain([VARIABLE]) {
            let (floats, noise) = (normal_row(dim, 3.0, digest), mix(digest));
            let (mut row, mut decoded) = (Vec::new(), vec![0.0; dim]);
            encode_portably(&floats, precision, noise, &mut row);
            decode_portably(&row, noise, &mut decoded);
            assert_eq!(encoded(&floats, precision, noise), row);
            let bits = |floats: &[f32]| floats.iter().map(|x| x.to_bits()).collect::<Vec<_>>();
            assert_eq!(bits(&round_trip(&floats, precision, noise)), bits(&decoded));
            let words = row.into_iter().map(u32::from).chain(bits(&decoded));
            digest = words.fold(digest, |digest, word| mix(digest ^ u64::from(word)));
        }
    }
    assert_eq!(digest, 2_550_942_473_970_608_537);
}

proptest! {
    #[test]
    fn floats_at_the_ends_of_f32_decode_to_finite_ones(
        floats in prop::collection::vec(
            prop::sample::select(vec![0.0, 1e-45, f32::MIN_POSITIVE, -1e-30, 1.0, 1e19, f32::MAX, f32::MIN]), 1..40,
        ),
        unit in prop::sample::select(vec![0.0, 1e-45, 1.0, 1e19, f32::INFINITY, f32::NAN]),
        least_bits in 0..10u32,
        noise: u64,
    ) {
        let decoded = round_trip(&floats, Precision::Variable { unit, least_bits, may_skip: true }, noise);
        prop_assert!(largest_magnitude(&decoded) <= MAX_DECODED);
    }

    #[test]
    fn any_bytes_are_refused_or_decode_within_the_limit(
        bytes in prop::collection::vec(any::<u8>(), 0..50), dim in 1..40usize, noise: u64,
    ) {
        if let Some(row) = encoded_bytes(&bytes, dim).and_then(|length| bytes.get(..length)) {
            let mut floats = vec![f32::NAN; dim];
            decode(row, noise, &mut floats);
            prop_assert!(largest_magnitude(&floats) <= MAX_DECODED);
        }
    }
}
