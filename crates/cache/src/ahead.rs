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

pub(crate) static TRY: std::sync::atomic::AtomicU32 = std::sync::atomic::AtomicU32::new(0);
#[inline(always)]
pub(crate) fn tries(bit: u32) -> bool {
    TRY.load(std::sync::atomic::Ordering::Relaxed) & bit == 0
}

/// Asks for `items` that are probably in no cache.
#[inline(always)]
pub(crate) fn prefetch_cold<T>(items: &[T]) {
    if !tries(1) {
        embank_rows::prefetch(items);
    } else if !items.is_empty() {
        // An aligned item of one line needs one instruction.
        let slack = if align_of::<T>() == 64 { 63 } else { 0 };
        embank_rows::prefetch_at(items.as_ptr().cast(), size_of_val(items) - slack);
    }
}
