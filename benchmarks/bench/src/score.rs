//! How good a model's predictions are.

use serde::{Deserialize, Serialize};

use crate::model::{log_loss, sigmoid};

/// The quality of a model on samples that it was not trained on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Score {
    #[serde(rename = "heldout_log_loss")]
    pub log_loss: f64,
    #[serde(rename = "heldout_auc")]
    pub auc: f64,
    /// Clicks predicted over clicks seen: 1 is perfect.
    #[serde(rename = "heldout_calibration")]
    pub calibration: f64,
}

impl Score {
    /// Scores pairs of a logit and a label.
    pub(crate) fn of(mut predictions: Vec<(f32, f32)>) -> Self {
        let total = |term: fn(f32, f32) -> f32| -> f64 {
            predictions.iter().map(|&(logit, label)| f64::from(term(logit, label))).sum()
        };
        let count = predictions.len() as f64;
        let clicks = total(|_, label| label);
        let log_loss = total(log_loss) / count;
        let calibration = total(|logit, _| sigmoid(logit)) / clicks;

        predictions.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let (mut misses_below, mut ordered_pairs) = (0.0, 0.0);
        for tied in predictions.chunk_by(|a, b| a.0 == b.0) {
            let clicks: f64 = tied.iter().map(|&(_, label)| f64::from(label)).sum();
            let misses = tied.len() as f64 - clicks;
            ordered_pairs += clicks * (misses_below + misses / 2.0);
            misses_below += misses;
        }
        Self { log_loss, auc: ordered_pairs / (clicks * (count - clicks)), calibration }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_coin_toss_scores_as_one() {
        let score = Score::of(vec![(0.0, 1.0), (0.0, 0.0), (0.0, 0.0), (0.0, 0.0)]);
        assert!((score.log_loss - 2f64.ln()).abs() < 1e-6);
        assert_eq!((score.auc, score.calibration), (0.5, 2.0));
    }

    #[test]
    fn auc_is_the_share_of_pairs_in_the_right_order() {
        assert_eq!(Score::of(vec![(3.0, 1.0), (2.0, 0.0), (1.0, 1.0), (0.0, 0.0)]).auc, 0.75);
    }
}
