//! Orders parts whose rows get their ids from their places. A wrong order would go unnoticed, so the names must prove it.
//!
//! Where the names first differ, they must count the parts from the start with no gap, or give the places of the parts'
//! first or last rows. Parts that agree there must in turn be ordered by what follows, as in `rank0-part1`.
//! No later word may prove another order, as in `rank1-part0` and `rank0-part1`.

use std::collections::{BTreeMap, BTreeSet};

/// In `part0-rank1`, either count may be meant to come first.
const WRITERS: [&str; 5] = ["rank", "worker", "host", "node", "shard"];

/// A file's name, and its count of rows.
type Part<'a> = (&'a str, u64);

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
    let names = order(parts, true, &[])?;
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
            if (ends == parts || letters.len() < 2)
                && let Some(theirs) = order(&ends, true, &WRITERS)
            {
                if !names.iter().filter_map(|name| from_word(name, word)).eq(theirs) {
                    return None;
                }
                is_proved = true;
            }
        }
    }
    is_proved.then_some(names)
}

/// The `name` from each of its words on. If it `splits_words`, one also begins with a letter after a digit.
fn tails(name: &str, splits_words: bool) -> impl DoubleEndedIterator<Item = &str> {
    let begins_word = move |&(at, next): &(usize, char)| {
        name[..at].chars().next_back().is_none_or(|last| {
            !last.is_alphanumeric()
                || (splits_words && last.is_ascii_digit() && next.is_alphabetic() && !is_hash(&name[at..]))
        })
    };
    name.char_indices().filter(begins_word).map(|(at, _)| &name[at..])
}

/// Whether the first word of `tail` may be the end of a hash, in which a count would be chance.
fn is_hash(tail: &str) -> bool {
    tail.chars().take_while(|it| it.is_alphanumeric()).all(|it| it.is_ascii_hexdigit())
}

fn order<'a>(parts: &[Part<'a>], is_outermost: bool, never_inner: &[&str]) -> Option<Vec<&'a str>> {
    let [(first, _), _, ..] = *parts else { return Some(parts.iter().map(|it| it.0).collect()) };
    let is_shared = |&end: &usize| parts.iter().all(|it| it.0.starts_with(&first[..end]));
    let shared = &first[..first.char_indices().map(|it| it.0).take_while(is_shared).last()?];
    let label = shared.trim_end_matches(|it: char| !it.is_alphabetic()).to_lowercase();
    if !is_outermost && never_inner.iter().any(|it| label.ends_with(it)) {
        return None;
    }
    let readings = [Numerals::Digits { radix: 10 }, Numerals::Digits { radix: 16 }, Numerals::Letters];
    readings.into_iter().find_map(|numerals| {
        let groups = numerals.group(parts, shared).filter(|it| is_unbroken(it, is_outermost))?;
        Some(
            groups
                .values()
                .map(|group| order(group, false, never_inner))
                .collect::<Option<Vec<_>>>()?
                .concat(),
        )
    })
}

impl Numerals {
    /// The `parts` by the number in which they differ after `shared`, if that is a number and not the start of a hash.
    fn group<'a>(self, parts: &[Part<'a>], shared: &str) -> Option<BTreeMap<u128, Vec<Part<'a>>>> {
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
fn is_unbroken(groups: &BTreeMap<u128, Vec<Part<'_>>>, must_begin: bool) -> bool {
    let numbers = Vec::from_iter(groups.keys().copied());
    let rows = Vec::from_iter(groups.values().map(|all| all.iter().map(|it| u128::from(it.1)).sum::<u128>()));
    // Each may be counted from 0 or from 1.
    let fits = |first: u128, steps: &[u128]| {
        (!must_begin || (first.saturating_sub(1)..=first).contains(&numbers[0]))
            && numbers.windows(2).zip(steps).all(|(pair, &step)| pair[1] - pair[0] == step)
    };
    fits(1, &vec![1; rows.len()]) || fits(1, &rows) || fits(rows[0], &rows[1..])
}
