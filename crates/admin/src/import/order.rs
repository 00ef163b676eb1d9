//! Orders parts whose rows get their ids from their places. A wrong order would go unnoticed, so the names must prove it.
//!
//! Where the names first differ, they must count the parts from the start with no gap, or give the places of the parts'
//! first or last rows. Parts that agree there must in turn be ordered by what follows, as in `rank0-part1`.
//! No later word may prove another order, as in `rank1-part0` and `rank0-part1`, or would if some missing parts came.
//! Nor may one give places of rows that skip a part.

use std::collections::{BTreeMap, BTreeSet};

/// In `part0-rank1`, either count may be meant to come first.
const WRITERS: [&str; 5] = ["rank", "worker", "host", "node", "shard"];
/// Among smaller parts, any numbers could pass for places of rows by chance.
const LEAST_TELLING_ROWS: u128 = 16;

/// A file's name, and its count of rows.
type Part<'a> = (&'a str, u64);
/// Parts, by a number in their names.
type Groups<'a> = BTreeMap<u128, Vec<Part<'a>>>;

#[derive(Clone, Copy)]
enum Numerals {
    Digits {
        radix: u32,
    },
    /// `aa`, `ab` and so on, as `split` writes them.
    Letters,
}

/// The names of the `parts` in their order, if they prove one.
pub(super) fn proved_order<'a>(parts: &[Part<'a>]) -> Option<Vec<&'a str>> {
    let names = order(parts, true, &[], is_unbroken)?;
    let mut is_proved = false;
    // Some names may have more words than others, and words may lack a separator.
    for (is_from_right, splits_words) in [(false, false), (true, false), (false, true), (true, true)] {
        let from_word = |name: &'a str, word| match is_from_right {
            true => tails(name, splits_words).nth_back(word),
            false => tails(name, splits_words).nth(word),
        };
        for word in 0.. {
            let ends = parts.iter().map(|&(name, rows)| Some((from_word(name, word)?, rows)));
            let Some(ends) = ends.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty()) else { break };
            // Later words that begin with different letters are no count, as in two UUIDs.
            let letters = BTreeSet::from_iter(
                ends.iter().filter_map(|it| it.0.chars().next().filter(char::is_ascii_alphabetic)),
            );
            if ends == parts || letters.len() < 2 {
                let proved = order(&ends, true, &WRITERS, is_unbroken);
                is_proved |= proved.is_some();
                if proved.is_none() && order(&ends, true, &WRITERS, skips_rows).is_some() {
                    return None;
                }
                // Bare digits with gaps may well be a hash's.
                let has_label = ends.iter().all(|it| !is_hash(it.0, 0));
                let with_gaps = || order(&ends, true, &WRITERS, lacks_some_parts).filter(|_| has_label);
                if let Some(theirs) = proved.or_else(with_gaps)
                    && !names.iter().filter_map(|name| from_word(name, word)).eq(theirs)
                {
                    return None;
                }
            }
        }
    }
    (is_proved && !has_unsound_ranges(parts)).then_some(names)
}

/// Whether each name has a range that is as long as its part, at one place, and those do not cover the rows just once.
fn has_unsound_ranges(parts: &[Part<'_>]) -> bool {
    let range_at = |place: usize, &(name, rows): &Part<'_>| {
        let numbers = name.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse::<u64>().ok());
        let mut numbers = numbers.map(u128::from).skip(place);
        let (start, last) = (numbers.next()?, numbers.next()?);
        // The second number may be the part's last row, or the next part's first.
        Some(start..start + u128::from(rows)).filter(|it| (last..=last + 1).contains(&it.end))
    };
    let is_unsound = |place| {
        let ranges = parts.iter().map(|part| range_at(place, part)).collect::<Option<Vec<_>>>();
        let Some(mut ranges) = ranges else { return false };
        ranges.sort_by_key(|it| it.start);
        // Each writer may count its own rows, and a count may stand before a size.
        let are_places = ranges.windows(2).all(|pair| pair[0].start < pair[1].start)
            && ranges.iter().any(|it| it.start > parts.len() as u128)
            && ranges.iter().any(|it| it.end - it.start >= LEAST_TELLING_ROWS);
        are_places && (ranges[0].start > 1 || ranges.windows(2).any(|pair| pair[0].end != pair[1].start))
    };
    parts.first().is_some_and(|(name, _)| (0..name.len() / 2).any(is_unsound))
}

/// The `name` from each of its words on. If it `splits_words`, one also begins with a letter after a digit.
fn tails(name: &str, splits_words: bool) -> impl DoubleEndedIterator<Item = &str> {
    let begins_word = move |&(at, next): &(usize, char)| {
        name[..at].chars().next_back().is_none_or(|last| {
            !last.is_alphanumeric()
                || (splits_words && last.is_ascii_digit() && next.is_alphabetic() && !is_hash(name, at))
        })
    };
    name.char_indices().filter(begins_word).map(|(at, _)| &name[at..])
}

/// Whether the word around this place may be a hash, in which a count would be chance.
fn is_hash(name: &str, at: usize) -> bool {
    let start = name[..at].trim_end_matches(char::is_alphanumeric).len();
    name[start..].chars().take_while(|it| it.is_alphanumeric()).all(|it| it.is_ascii_hexdigit())
}

fn order<'a>(
    parts: &[Part<'a>],
    is_outermost: bool,
    never_inner: &[&str],
    is_count: fn(&Groups<'_>, bool) -> bool,
) -> Option<Vec<&'a str>> {
    let [(first, _), _, ..] = *parts else { return Some(parts.iter().map(|it| it.0).collect()) };
    let is_shared = |&end: &usize| parts.iter().all(|it| it.0.starts_with(&first[..end]));
    let shared = &first[..first.char_indices().map(|it| it.0).take_while(is_shared).last()?];
    let label = shared.trim_end_matches(|it: char| !it.is_alphabetic()).to_lowercase();
    if !is_outermost && never_inner.iter().any(|it| label.ends_with(it)) {
        return None;
    }
    let readings = [Numerals::Digits { radix: 10 }, Numerals::Digits { radix: 16 }, Numerals::Letters];
    readings.into_iter().find_map(|numerals| {
        let groups = numerals.group(parts, shared).filter(|it| is_count(it, is_outermost))?;
        Some(
            groups
                .values()
                .map(|group| order(group, false, never_inner, is_count))
                .collect::<Option<Vec<_>>>()?
                .concat(),
        )
    })
}

impl Numerals {
    /// The `parts` by the number in which they differ after `shared`, if that is a number and not the start of a hash.
    fn group<'a>(self, parts: &[Part<'a>], shared: &str) -> Option<Groups<'a>> {
        let (start, radix) = match self {
            Self::Digits { radix } => (shared.trim_end_matches(|it: char| it.is_digit(radix)).len(), radix),
            Self::Letters => (shared.len(), 26),
        };
        let (mut groups, mut forms) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for &(name, rows) in parts {
            let digits = Vec::from_iter(name[start..].chars().map_while(|it| self.value(it)));
            let append = |sum: u128, &it: &u32| sum.checked_mul(radix.into())?.checked_add(it.into());
            let number = digits.iter().try_fold(0, append).filter(|_| !digits.is_empty())?;
            let rest_of_word = name[start + digits.len()..].chars().take_while(|it| it.is_alphanumeric());
            let width = matches!(self, Self::Letters).then_some(digits.len());
            forms.insert((width, String::from_iter(rest_of_word.filter(|it| it.is_alphabetic()))));
            groups.entry(number).or_default().push((name, rows));
        }
        (forms.len() == 1 && groups.len() > 1).then_some(groups)
    }

    fn value(self, digit: char) -> Option<u32> {
        match self {
            Self::Digits { radix } => digit.to_digit(radix),
            Self::Letters => digit.to_digit(36)?.checked_sub(10),
        }
    }
}

/// Whether the numbers count these `groups`, or are the places of their first rows, or of their last.
fn is_unbroken(groups: &Groups<'_>, must_begin: bool) -> bool {
    let (numbers, rows) = numbers_and_rows(groups);
    // Each may be counted from 0 or from 1.
    let fits = |first: u128, steps: &[u128]| {
        (!must_begin || (first.saturating_sub(1)..=first).contains(&numbers[0]))
            && numbers.windows(2).zip(steps).all(|(pair, &step)| pair[1] - pair[0] == step)
    };
    fits(1, &vec![1; rows.len()]) || fits(1, &rows) || fits(rows[0], &rows[1..])
}

/// Whether the numbers could be [unbroken](is_unbroken) with up to three times as many like `groups` again.
fn lacks_some_parts(groups: &Groups<'_>, _must_begin: bool) -> bool {
    let (numbers, rows) = numbers_and_rows(groups);
    // A name may also give its part's size.
    numbers != rows
        && (goes_by(&numbers, &vec![1; rows.len()], rows.len() as u128) || are_places(&numbers, &rows))
}

/// Whether the numbers are places of rows, between which whole parts are missing.
fn skips_rows(groups: &Groups<'_>, _must_begin: bool) -> bool {
    let (numbers, rows) = numbers_and_rows(groups);
    numbers != rows
        && rows.iter().all(|&it| it >= LEAST_TELLING_ROWS)
        && are_places(&numbers, &rows)
        && !is_unbroken(groups, false)
}

fn are_places(numbers: &[u128], rows: &[u128]) -> bool {
    let total = rows.iter().sum();
    goes_by(numbers, rows, total) || goes_by(numbers, &rows[1..], total)
}

/// Whether the `numbers` rise by multiples of these `steps`, and stay within four times the `total`.
fn goes_by(numbers: &[u128], steps: &[u128], total: u128) -> bool {
    numbers.iter().all(|&it| it <= 4 * total)
        && numbers.windows(2).zip(steps).all(|(pair, &step)| (pair[1] - pair[0]).is_multiple_of(step))
}

fn numbers_and_rows(groups: &Groups<'_>) -> (Vec<u128>, Vec<u128>) {
    groups.iter().map(|(&number, all)| (number, all.iter().map(|it| u128::from(it.1)).sum::<u128>())).unzip()
}
