//! The bytes that a catalog and a map are stored as.
//!
//! A field's number is its place in its struct. Swapping two fields therefore passes every round trip, and misreads
//! every old disk. So `stored/` has each sample twice: as JSON, which goes by names, and as the stored bytes.
//!
//! To change a format on purpose, read `docs/internals/formats.md`, give any new field a value in the JSON, and run
//! `EMBANK_REPIN=1 cargo test -p embank-placement --test stored_bytes`. Fields that are gone drop out by themselves.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs;
use std::path::Path;

use embank_placement::ClusterMap;
use embank_wire::{Catalog, frame};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

#[test]
fn a_catalog_is_stored_as_it_always_was() {
    check_pin::<Catalog>("catalog");
}

#[test]
fn a_map_is_stored_as_it_always_was() {
    check_pin::<ClusterMap>("map");
}

/// The files in `stored/earlier/` are never pinned anew.
#[test]
fn what_earlier_builds_stored_is_still_read() {
    for commit in ["5dff9c7", "3db7a96", "a2aadd4", "0b440a6", "6778d18"] {
        check_earlier::<Catalog>(&format!("catalog-{commit}"));
        check_earlier::<ClusterMap>(&format!("map-{commit}"));
    }
}

/// Every field that there was has its old value, and no newer field adds a byte.
fn check_earlier<T: Serialize + DeserializeOwned>(name: &str) {
    fn has_all_of(new: &Value, old: &Value) -> bool {
        match (new, old) {
            (Value::Object(new), Value::Object(old)) => {
                old.iter().all(|(name, old)| new.get(name).is_some_and(|new| has_all_of(new, old)))
            }
            (Value::Array(new), Value::Array(old)) => {
                new.len() == old.len() && new.iter().zip(old).all(|(new, old)| has_all_of(new, old))
            }
            _ => new == old,
        }
    }
    let stem = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/earlier").join(name);
    let [json, hex] = ["json", "hex"].map(|kind| fs::read_to_string(stem.with_extension(kind)).unwrap());
    let hex = hex.replace('\n', "");
    let bytes = (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap());
    let bytes = Vec::from_iter(bytes);
    let read: T = frame::deserialize(&bytes).unwrap();
    let [new, old] =
        [serde_json::to_string(&read).unwrap(), json].map(|it| serde_json::from_str(&it).unwrap());
    assert!(has_all_of(&new, &old), "{name} is read as {new}");
    let mut again = Vec::new();
    frame::serialize(&read, &mut again);
    assert_eq!(again, bytes, "{name}");
}

fn check_pin<T: Debug + PartialEq + Serialize + DeserializeOwned>(name: &str) {
    let stem = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored").join(name);
    let (json_file, hex_file) = (stem.with_extension("json"), stem.with_extension("hex"));
    let read = |file| fs::read_to_string(file).unwrap();
    let sample: T = serde_json::from_str(&read(&json_file)).unwrap();
    let json = serde_json::to_string_pretty(&sample).unwrap() + "\n";
    let mut bytes = Vec::new();
    frame::serialize(&sample, &mut bytes);
    let line = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))) + "\n";
    let hex = String::from_iter(bytes.chunks(32).map(line));
    // Off by default, since it makes any change of the bytes pass. Turn it on to write the samples anew after
    // changing a format on purpose. Gain not measured. Journal: journal/design/half-failures.md, "Stored bytes".
    if std::env::var_os("EMBANK_REPIN").is_some() {
        fs::write(&json_file, &json).unwrap();
        fs::write(&hex_file, &hex).unwrap();
    }

    assert_eq!(hex, read(&hex_file), "the stored {name} has changed: see the top of this test's file");
    assert_eq!(frame::deserialize::<T>(&bytes).unwrap(), sample);
    let [json, pinned] = [json, read(&json_file)].map(|text| serde_json::from_str::<Value>(&text).unwrap());
    assert_eq!(json, pinned, "the sample must give every field a value");

    let mut differ = BTreeMap::new();
    compare_fields(&json, &mut differ);
    let alike = Vec::from_iter(differ.into_iter().filter(|(_, differ)| !differ).map(|(fields, _)| fields));
    assert!(
        alike.is_empty(),
        "these fields could be swapped unnoticed, so give them other values: {alike:?}"
    );
}

/// Notes for each two fields of a struct whether they differ anywhere in `value`.
fn compare_fields<'a>(value: &'a Value, differ: &mut BTreeMap<(&'a str, &'a str), bool>) {
    match value {
        Value::Array(items) => items.iter().for_each(|item| compare_fields(item, differ)),
        Value::Object(fields) => {
            for (name, value) in fields {
                for (other_name, other) in fields.iter().filter(|(other_name, _)| name < *other_name) {
                    *differ.entry((name, other_name)).or_default() |= value != other;
                }
                compare_fields(value, differ);
            }
        }
        _ => {}
    }
}
