//! Tells from the numbers in their names whether a part is missing. No row's id depends on this: see [`super::order`].

use std::collections::{BTreeMap, BTreeSet};

/// A number after one of these words is a count.
const COUNTED: [&str; 4] = ["part", "shard", "chunk", "rank"];
/// Numbers this far apart are taken for times, ids or the like, and not for a count of parts.
const FAR_APART: u128 = 100;

/// A name as its runs of digits and of other characters.
type Key = Vec<(Option<u128>, String)>;

struct Part<'a> {
    name: &'a str,
    key: Key,
    rows: u64,
}

/// What a hexadecimal word is. Only the other names' words in its place can tell.
#[derive(Clone, Copy)]
enum HexWord {
    /// Such as `e0000001`.
    LettersAndNumbers,
    /// Such as `0000000a`.
    Number,
    /// Its digits count nothing.
    Hash,
}

/// What the hexadecimal words of a folder's names are, by their place among the words.
pub(super) struct Naming(BTreeMap<usize, HexWord>);

impl Naming {
    pub fn of<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        let (mut by_place, mut in_uuids) = (BTreeMap::<usize, BTreeSet<&str>>::new(), BTreeSet::new());
        for words in names.map(|name| Vec::from_iter(words(name))) {
            for (place, word) in words.iter().enumerate().filter(|it| is_hex(it.1)) {
                by_place.entry(place).or_default().insert(word);
                let groups = words[place..].iter().step_by(2).take(5).filter(|it| is_hex(it));
                if groups.map(|it| it.len()).eq([8, 4, 4, 4, 12]) {
                    in_uuids.extend(place..place + 9);
                }
            }
        }
        let kind = |place, words| if in_uuids.contains(&place) { HexWord::Hash } else { HexWord::of(words) };
        Self(by_place.iter().map(|(&place, words)| (place, kind(place, words))).collect())
    }

    /// A key by which the parts come in their order.
    pub fn key(&self, name: &str) -> Key {
        let (mut key, mut text) = (Key::new(), String::new());
        for (place, word) in words(name).enumerate() {
            let whole = match self.0.get(&place).filter(|_| is_hex(word)) {
                Some(HexWord::Number) => (u128::from_str_radix(word, 16).ok(), String::new()),
                Some(HexWord::Hash) => (None, word.into()),
                _ => {
                    text += word;
                    continue;
                }
            };
            key.extend(natural_order(&std::mem::take(&mut text)).into_iter().chain([whole]));
        }
        [key, natural_order(&text)].concat()
    }
}

impl HexWord {
    fn of(words: &BTreeSet<&str>) -> Self {
        let places_of_letters =
            |word: &&str| Vec::from_iter(word.match_indices(char::is_alphabetic).map(|it| it.0));
        let widths = BTreeSet::from_iter(words.iter().map(|it| it.len()));
        let is_ragged = widths.len() > 1 && widths.first() < Some(&8);
        if is_ragged || BTreeSet::from_iter(words.iter().map(places_of_letters)).len() == 1 {
            Self::LettersAndNumbers
        } else if words.iter().all(|it| it.starts_with("00"))
            || words.iter().any(|it| matches!(it.trim_start_matches('0'), "" | "1"))
        {
            Self::Number
        } else {
            Self::Hash
        }
    }
}

/// The runs of letters and digits, and those of other characters.
fn words(name: &str) -> impl Iterator<Item = &str> {
    let runs = name.as_bytes().chunk_by(|a, b| a.is_ascii_alphanumeric() == b.is_ascii_alphanumeric());
    runs.map(|run| str::from_utf8(run).expect("it is cut beside ASCII"))
}

fn is_hex(word: &str) -> bool {
    word.bytes().all(|it| it.is_ascii_hexdigit())
}

/// A key by which `part-2` comes before `part-10`.
fn natural_order(name: &str) -> Key {
    let words = name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    let words = words.map(|word| String::from_utf8_lossy(word).into_owned());
    words.map(|word| word.parse().map_or((None, word), |number| (Some(number), String::new()))).collect()
}

/// What shows that a part is missing among these `files`, each with its count of rows.
pub(super) fn find_gap<'a>(files: impl Iterator<Item = (&'a str, u64)>) -> Option<String> {
    let files = Vec::from_iter(files);
    let naming = Naming::of(files.iter().map(|it| it.0));
    let mut parts =
        Vec::from_iter(files.iter().map(|&(name, rows)| Part { name, key: naming.key(name), rows }));
    parts.sort_by(|one, other| one.key.cmp(&other.key));
    let is_one_of_others = |Part { name, key, .. }: &Part<'_>| {
        let all = key.windows(2).find(|pair| pair[0].1.trim_matches(['-', '_']) == "of")?[1].0?;
        (all != parts.len() as u128).then(|| format!("{name:?} is one of {all}"))
    };
    parts
        .iter()
        .find_map(is_one_of_others)
        .or_else(|| find_skip(&parts, 0))
        .or_else(|| find_late_start(&parts))
}

/// A count begins at 0 or 1. If several ranks each count their own parts, they all begin at the same.
fn find_late_start(parts: &[Part<'_>]) -> Option<String> {
    // By the word that is counted, and by what comes before it.
    let mut counts = BTreeMap::<&str, BTreeMap<_, BTreeMap<u128, &str>>>::new();
    for Part { name, key, .. } in parts {
        for (place, pair) in key.windows(2).enumerate() {
            let word =
                COUNTED.into_iter().find(|word| pair[0].1.trim_end_matches(['-', '_']).ends_with(word));
            if let Some((word, number)) = word.zip(pair[1].0) {
                counts.entry(word).or_default().entry(&key[..=place]).or_default().insert(number, name);
            }
        }
    }
    counts.values().find_map(|runs| {
        let firsts = || runs.values().filter_map(BTreeMap::first_key_value);
        let earliest = runs.values().min_by_key(|run| run.keys().next())?;
        let lowest = *earliest.keys().next()?;
        let is_late = |first: u128| match first == lowest {
            true => first > 1 && earliest.contains_key(&first.saturating_add(1)),
            false => earliest.contains_key(&first),
        };
        firsts().find(|(first, _)| is_late(**first)).map(|(_, name)| format!("nothing comes before {name:?}"))
    })
}

/// Looks for a skipped number among `parts` whose keys agree before `place`.
fn find_skip(parts: &[Part<'_>], place: usize) -> Option<String> {
    if parts.len() < 2 || parts.iter().all(|part| part.key.len() <= place) {
        return None;
    }
    let groups = Vec::from_iter(parts.chunk_by(|one, other| one.key.get(place) == other.key.get(place)));
    let numbers = groups.iter().map(|group| group[0].key.get(place)?.0).collect::<Option<Vec<_>>>();
    let steps = Vec::from_iter(numbers.unwrap_or_default().windows(2).map(|pair| pair[1] - pair[0]));
    // They may be the numbers of the files' first rows, or of their last.
    let spans_rows = |i: usize| {
        groups[i..=i + 1]
            .iter()
            .any(|group| group.iter().map(|it| u128::from(it.rows)).sum::<u128>() == steps[i])
    };
    let skip = if steps.contains(&1) && !(0..steps.len()).all(spans_rows) {
        steps.iter().position(|&step| step > 1)
    } else if (0..steps.len()).any(|i| spans_rows(i) || steps[i] < FAR_APART) {
        (0..steps.len()).find(|&i| !spans_rows(i))
    } else {
        None
    };
    let describe =
        |i: usize| format!("{:?} follows {:?}", groups[i + 1][0].name, groups[i][groups[i].len() - 1].name);
    skip.map(describe).or_else(|| groups.iter().find_map(|group| find_skip(group, place + 1)))
}
