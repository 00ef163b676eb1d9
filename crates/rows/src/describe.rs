//! A table's settings in messages, written as a user would write them in Python.

use std::fmt::{self, Display};

use crate::init::Init;
use crate::optimizer::Optimizer;
use crate::table::TableSpec;

impl TableSpec {
    /// The settings in which this differs from `other`, such as `dim=8, init=Zeros()`.
    pub fn describe_difference(&self, other: &Self) -> String {
        let Self { dim, optimizer, init, storage } = *self;
        let differences = [
            (dim != other.dim).then(|| format!("dim={dim}")),
            (optimizer != other.optimizer).then(|| format!("optimizer={optimizer}")),
            (init != other.init).then(|| format!("init={init}")),
            (storage != other.storage).then(|| format!("storage='{storage}'")),
        ];
        Vec::from_iter(differences.into_iter().flatten()).join(", ")
    }
}

impl Display for Optimizer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Sgd { lr, .. } => write!(f, "Sgd(lr={lr:?}"),
            Self::Adagrad { lr, eps, initial_accumulator, .. } => {
                write!(f, "Adagrad(lr={lr:?}, eps={eps:?}, initial_accumulator={initial_accumulator:?}")
            }
            Self::RowwiseAdagrad { lr, eps, initial_accumulator, .. } => {
                write!(
                    f,
                    "RowwiseAdagrad(lr={lr:?}, eps={eps:?}, initial_accumulator={initial_accumulator:?}"
                )
            }
            Self::Adam { lr, beta1, beta2, eps, .. } => {
                write!(f, "Adam(lr={lr:?}, betas=({beta1:?}, {beta2:?}), eps={eps:?}")
            }
            Self::Ftrl { lr, l1, l2, beta, initial_accumulator: first } => {
                write!(
                    f,
                    "Ftrl(lr={lr:?}, l1={l1:?}, l2={l2:?}, beta={beta:?}, initial_accumulator={first:?}"
                )
            }
        }?;
        if self.decays() {
            write!(f, ", weight_decay={:?}", self.weight_decay())?;
        }
        if let Self::Adam { corrects_eps: true, .. } = self {
            write!(f, ", corrects_eps=True")?;
        }
        if let Self::Adam { skips_correction: true, .. } = self {
            write!(f, ", corrects_bias=False")?;
        }
        if let Self::Adam { decays_first: true, .. } = self {
            write!(f, ", decaying first")?;
        }
        write!(f, ")")
    }
}

impl Display for Init {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Zeros => write!(f, "Zeros()"),
            Self::Uniform { low, high, seed } => {
                write!(f, "Uniform(low={low:?}, high={high:?}, seed={seed})")
            }
            Self::Normal { mean, std, seed } => write!(f, "Normal(mean={mean:?}, std={std:?}, seed={seed})"),
        }
    }
}
