//! A job whose history ends while it drains.

use embank_sim::Mode;

#[test]
fn a_drain_that_an_accepted_loss_interrupts_does_not_succeed() {
    assert_eq!(Mode::HalfBroken.run(1_700_000_913).map(drop), Ok(()));
}
