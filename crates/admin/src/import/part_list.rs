//! Spells out a caller's list of parts, in which `part-{00..63}.safetensors` stands for 64 names.
//!
//! Ranges are as in a shell. Wildcards are refused, since they match whatever is there, and so hide a missing part.

use std::collections::BTreeSet;

use crate::{Error, Result};

const MAX_PARTS: usize = 1_000_000;

/// Every name that the `patterns` stand for, in order. In a name with several ranges, the last one runs fastest.
pub(super) fn spell_out(patterns: &[String]) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for pattern in patterns {
        let invalid = |why: &str| Error::Invalid(format!("the list of parts has {pattern:?}, which {why}"));
        if pattern.contains(['*', '?']) {
            return Err(invalid("could hide a missing part: give a range such as part-{0..63}.safetensors"));
        }
        let (mut beginnings, mut rest) = (vec![String::new()], pattern.as_str());
        while let Some((before, range, after)) = split_at_range(rest) {
            let Range { first, last, width } = range;
            let count = last.checked_sub(first).ok_or_else(|| invalid("counts down"))?.saturating_add(1);
            if count.saturating_mul(beginnings.len()) > MAX_PARTS.saturating_sub(names.len()) {
                return Err(invalid(&format!("takes it past the limit of {MAX_PARTS} files")));
            }
            let longer = |it| (first..=last).map(move |number| format!("{it}{before}{number:0width$}"));
            (beginnings, rest) = (beginnings.iter().flat_map(longer).collect(), after);
        }
        names.extend(beginnings.into_iter().map(|it| it + rest));
    }
    let mut seen = BTreeSet::new();
    match names.iter().find(|&name| !seen.insert(name)) {
        Some(name) => Err(Error::Invalid(format!("the list of parts has {name:?} twice"))),
        None if names.is_empty() => Err(Error::Invalid("the list of parts is empty".into())),
        None => Ok(names),
    }
}

struct Range {
    first: usize,
    last: usize,
    /// Shorter numbers are filled up with zeros.
    width: usize,
}

/// The first `{first..last}` in `text`, and what is around it. Other braces are part of the name.
fn split_at_range(text: &str) -> Option<(&str, Range, &str)> {
    text.match_indices('{').find_map(|(at, _)| {
        let (inside, after) = text[at + 1..].split_once('}')?;
        let (first, last) = inside.split_once("..")?;
        let is_padded = [first, last].iter().any(|it| it.len() > 1 && it.starts_with('0'));
        let width = if is_padded { first.len().max(last.len()) } else { 0 };
        let range = Range { first: first.parse().ok()?, last: last.parse().ok()?, width };
        (width <= usize::MAX.ilog10() as usize).then_some((&text[..at], range, after))
    })
}
