//! Asking memory for a row some turns before a loop needs it, so that the loop's cache misses overlap.

/// How many rows ahead a loop usually asks.
pub(crate) const AHEAD: usize = 20;

/// The items to ask for in turn `i` of a loop that stays so far ahead. In the first turn those are all up to there,
/// because with many shards or tables most lists are no longer than that.
#[inline(always)]
pub(crate) fn ahead<T>(items: &[T], i: usize, distance: usize) -> std::slice::Iter<'_, T> {
    let end = items.len().min(i + distance + 1);
    items[if i == 0 { 0 } else { end.min(i + distance) }..end].iter()
}

/// Asks for the first few `items` of a short list, or for the place of its next one.
#[inline]
pub(crate) fn prefetch_first<T>(items: &[T]) {
    // Asking for a list that has no memory would cost a search of the page tables.
    if items.as_ptr() != std::ptr::dangling() {
        embank_rows::prefetch_at(items.as_ptr().cast(), size_of::<T>() * items.len().clamp(1, 3));
    }
}
