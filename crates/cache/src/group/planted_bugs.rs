//! The planted bugs that need more than one line.

use crate::command::Part;

/// Packs are numbered as they come.
pub(super) fn in_order_of_arrival(mut parts: Vec<Part>) -> Vec<Part> {
    parts.sort_by_key(|part| part.pack.id);
    parts
}
