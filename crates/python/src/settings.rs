//! Settings, between the package's dataclasses and Rust's types.

use std::time::Duration;

use embank_client::CacheConfig;
use embank_rows::{Init, Optimizer, TableSpec};
use embank_wire::Staleness;
use pyo3::exceptions::{PyOverflowError, PyTypeError, PyValueError};
use pyo3::prelude::*;

type Any<'py> = Bound<'py, PyAny>;

/// Reads a `TableInfo`.
pub(crate) fn table(info: &Any<'_>) -> PyResult<(String, TableSpec, Staleness)> {
    // A bound beyond the largest is kept by keeping the largest.
    let bound = |name| field::<u64>(info, name).map(|bound| bound.try_into().unwrap_or(u32::MAX));
    let spec = TableSpec {
        dim: field(info, "dim")?,
        optimizer: optimizer(&info.getattr("optimizer")?)?,
        init: init(&info.getattr("init")?)?,
    };
    let staleness = Staleness {
        read_bound: bound("read_bound")?,
        write_bound: bound("write_bound")?,
        adaptive: field(info, "adaptive")?,
        staleness_scale: field(info, "staleness_scale")?,
        window_rows: field(info, "window_rows")?,
        ..Staleness::default()
    };
    Ok((field(info, "name")?, spec, staleness))
}

/// Reads a `CacheSettings`.
pub(crate) fn cache(cache: &Any<'_>) -> PyResult<CacheConfig> {
    let wire = field::<String>(cache, "wire")?;
    Ok(CacheConfig {
        max_read_delay: seconds("max_read_delay", field(cache, "max_read_delay")?)?,
        flush_interval: seconds("flush_interval", field(cache, "flush_interval")?)?,
        bytes: field(cache, "cache_bytes")?,
        wire: wire.parse().map_err(|why| PyValueError::new_err(format!("{why}")))?,
        ..CacheConfig::default()
    })
}

/// Infinity becomes a century, which can still be added to any clock.
pub(crate) fn seconds(name: &str, seconds: f64) -> PyResult<Duration> {
    let century = 100.0 * 365.25 * 86_400.0;
    let refuse = |_| PyValueError::new_err(format!("{name} must be seconds, not negative; got {seconds}"));
    Duration::try_from_secs_f64(if seconds > century { century } else { seconds }).map_err(refuse)
}

/// Makes a `TableInfo`.
pub(crate) fn info<'py>(py: Python<'py>, table: &embank_wire::TableInfo) -> PyResult<Any<'py>> {
    let class = |name| py.import("embank")?.getattr(name);
    let optimizer = match table.spec.optimizer {
        Optimizer::Sgd { lr } => class("Sgd")?.call1((wide(lr),)),
        Optimizer::Adagrad { lr, eps, initial_accumulator } => {
            class("Adagrad")?.call1((wide(lr), wide(eps), wide(initial_accumulator)))
        }
        Optimizer::RowwiseAdagrad { lr, eps, initial_accumulator } => {
            class("RowwiseAdagrad")?.call1((wide(lr), wide(eps), wide(initial_accumulator)))
        }
        Optimizer::Adam { lr, beta1, beta2, eps } => {
            class("Adam")?.call1((wide(lr), (wide(beta1), wide(beta2)), wide(eps)))
        }
    }?;
    let init = match table.spec.init {
        Init::Zeros => class("Zeros")?.call0(),
        Init::Uniform { low, high, seed } => class("Uniform")?.call1((wide(low), wide(high), seed)),
        Init::Normal { mean, std, seed } => class("Normal")?.call1((wide(mean), wide(std), seed)),
    }?;
    let Staleness { read_bound, write_bound, adaptive, staleness_scale, window_rows, .. } = table.staleness;
    let (name, dim, staleness_scale) = (&table.name, table.spec.dim, staleness_scale.map(wide));
    class("TableInfo")?.call1((
        name,
        dim,
        optimizer,
        init,
        read_bound,
        write_bound,
        adaptive,
        staleness_scale,
        window_rows,
    ))
}

pub(crate) fn optimizer(it: &Any<'_>) -> PyResult<Optimizer> {
    let adagrad = || PyResult::Ok((field(it, "lr")?, field(it, "eps")?, field(it, "initial_accumulator")?));
    if is(it, "Sgd")? {
        Ok(Optimizer::Sgd { lr: field(it, "lr")? })
    } else if is(it, "Adagrad")? {
        adagrad().map(|(lr, eps, initial_accumulator)| Optimizer::Adagrad { lr, eps, initial_accumulator })
    } else if is(it, "RowwiseAdagrad")? {
        adagrad().map(|(lr, eps, initial_accumulator)| Optimizer::RowwiseAdagrad {
            lr,
            eps,
            initial_accumulator,
        })
    } else if is(it, "Adam")? {
        let [beta1, beta2] = field(it, "betas")?;
        Ok(Optimizer::Adam { lr: field(it, "lr")?, beta1, beta2, eps: field(it, "eps")? })
    } else {
        let kinds = "embank.Sgd(...), Adagrad(...), RowwiseAdagrad(...) or Adam(...)";
        Err(PyTypeError::new_err(format!("optimizer must be {kinds}, not {it:?}")))
    }
}

pub(crate) fn init(it: &Any<'_>) -> PyResult<Init> {
    if is(it, "Zeros")? {
        Ok(Init::Zeros)
    } else if is(it, "Uniform")? {
        Ok(Init::Uniform { low: field(it, "low")?, high: field(it, "high")?, seed: field(it, "seed")? })
    } else if is(it, "Normal")? {
        Ok(Init::Normal { mean: field(it, "mean")?, std: field(it, "std")?, seed: field(it, "seed")? })
    } else {
        Err(PyTypeError::new_err(format!(
            "init must be embank.Zeros(), Uniform(...) or Normal(...), not {it:?}"
        )))
    }
}

fn is(it: &Any<'_>, class: &str) -> PyResult<bool> {
    it.is_instance(&it.py().import("embank")?.getattr(class)?)
}

/// Reads an attribute, and names it if it is of no use.
fn field<'py, T: FromPyObjectOwned<'py>>(it: &Any<'py>, name: &str) -> PyResult<T> {
    let value = it.getattr(name)?;
    value.extract::<T>().map_err(Into::into).map_err(|error: PyErr| {
        if error.is_instance_of::<PyOverflowError>(it.py()) {
            PyValueError::new_err(format!("{name} is negative or too large: {value}"))
        } else {
            PyTypeError::new_err(format!("{name} cannot be {value:?}: {}", error.value(it.py())))
        }
    })
}

/// The float that prints as this one does: 0.05, not 0.05000000074505806.
fn wide(narrow: f32) -> f64 {
    narrow.to_string().parse().expect("a float parses what it prints")
}
