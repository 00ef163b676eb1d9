//! The bound on an archive's log.
//!
//! Only a whole new base lets an archive trim its log, and each change of epoch abandons a base that is arriving. So the
//! primary slows writes: each attempt at a base may use half of the room that the log had left when it began, and gets
//! that room step by step as its rows are sent. However many attempts are abandoned, the log stays within its limit.

/// The log may reach so many times the size of a base, or of the log at which a base falls due if that is more.
///
/// A base is sent at least as fast as the log grows, so a first attempt slows no write unless the link is full.
const LIMIT_BASES: u64 = 4;

/// How long the log may be now, if a base takes `base_bytes`.
///
/// An `attempt` is the log's size when the arriving base began, and the share of that base which has been sent.
pub(crate) fn allowed_bytes(base_bytes: u64, attempt: Option<(u64, f64)>) -> u64 {
    let limit = base_bytes.saturating_mul(LIMIT_BASES);
    let Some((bytes_before, share_sent)) = attempt else { return limit };
    let room = limit.saturating_sub(bytes_before) / 2;
    // Half of it comes at once, so that writes need not wait for the first block.
    limit.min(bytes_before) + (room as f64 * (1.0 + share_sent) / 2.0) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_attempt_that_keeps_pace_with_the_log_slows_no_write() {
        for sent in [0, 250, 500, 1000] {
            assert!(1000 + sent < allowed_bytes(1000, Some((1000, sent as f64 / 1000.0))));
        }
    }

    #[test]
    fn attempts_that_are_abandoned_at_their_end_never_take_the_log_past_its_limit() {
        let sizes = std::iter::successors(Some(1000), |&log| Some(allowed_bytes(1000, Some((log, 1.0)))));
        let sizes = Vec::from_iter(sizes.take(100));
        assert_eq!(sizes[..4], [1000, 2500, 3250, 3625]);
        assert!(sizes.iter().all(|&it| it <= allowed_bytes(1000, None)));
    }
}
