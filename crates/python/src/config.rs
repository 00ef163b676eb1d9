//! Settings, between the package's dataclasses and Rust's types.

use std::time::Duration;

use embank_client::{CacheConfig, Options};
use embank_rows::{Init, Optimizer, Rounding, Storage, TableSpec};
use embank_wire::{Retention, Staleness};
use numpy::PyReadwriteArray2;
use pyo3::exceptions::{PyOverflowError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyDict;

type Any<'py> = Bound<'py, PyAny>;

/// The defaults that the package's dataclasses and functions show as their own.
#[pyfunction]
pub(crate) fn defaults(py: Python<'_>) -> PyResult<Bound<'_, PyDict>> {
    let (defaults, cache) = (staleness_fields(py, Staleness::default())?, CacheConfig::default());
    defaults.set_item("bytes", cache.bytes)?;
    defaults.set_item("wire", cache.wire.map(|wire| wire.to_string()))?;
    defaults.set_item("max_read_delay", cache.max_read_delay.as_secs_f64())?;
    defaults.set_item("flush_interval", cache.flush_interval.as_secs_f64())?;
    defaults.set_item("timeout", Options::default().timeout.as_secs_f64())?;
    defaults.set_item("adagrad_eps", wide(Optimizer::ADAGRAD_EPS))?;
    defaults.set_item("initial_accumulator", wide(Optimizer::INITIAL_ACCUMULATOR))?;
    defaults.set_item("adam_betas", <(_, _)>::from(Optimizer::ADAM_BETAS.map(wide)))?;
    defaults.set_item("adam_eps", wide(Optimizer::ADAM_EPS))?;
    Ok(defaults)
}

/// The `TableInfo` of a new table for which the user gives nothing else.
#[pyfunction]
pub(crate) fn default_table<'py>(name: &str, dim: &Any<'py>) -> PyResult<Any<'py>> {
    let (py, dim) = (dim.py(), extract("dim", dim)?);
    let spec = TableSpec::new(dim, Optimizer::default_for(dim), Init::default_for(name));
    describe(py, name, spec, Staleness::default(), Retention::default())
}

/// Refuses a learning rate that no update could have.
#[pyfunction]
pub(crate) fn check_lr(lr: f32) -> PyResult<()> {
    embank_rows::check_lr(lr).map_err(|why| PyValueError::new_err(why.to_string()))
}

/// Reads a `TableInfo`.
pub(crate) fn table(info: &Any<'_>) -> PyResult<(String, TableSpec, Staleness)> {
    let name: String = field(info, "name")?;
    let spec = TableSpec {
        dim: field(info, "dim")?,
        optimizer: optimizer(&info.getattr("optimizer")?)?,
        init: init(&info.getattr("init")?, &name)?,
        storage: storage(&field::<String>(info, "storage")?)?,
    };
    Ok((name, spec, staleness(&info.getattr("staleness")?)?))
}

pub(crate) fn storage(name: &str) -> PyResult<Storage> {
    name.parse().map_err(|why| PyValueError::new_err(format!("{why}")))
}

/// Rounds `values` in place to what the table of this `TableInfo` would hold if its rows were set to them.
#[pyfunction]
pub(crate) fn round_as_stored(info: &Any<'_>, mut values: PyReadwriteArray2<'_, f32>) -> PyResult<()> {
    let (_, spec, _) = table(info)?;
    values.as_slice_mut()?.chunks_exact_mut(spec.dim).for_each(|row| spec.round(row, Rounding::Nearest));
    Ok(())
}

pub(crate) fn staleness(it: &Any<'_>) -> PyResult<Staleness> {
    require_class(it, "staleness", "Staleness")?;
    // A bound beyond the largest is kept by keeping the largest.
    let bound = |name| field::<u64>(it, name).map(|bound| bound.try_into().unwrap_or(u32::MAX));
    Ok(Staleness {
        read_bound: bound("read_bound")?,
        write_bound: bound("write_bound")?,
        adaptive: field(it, "adaptive")?,
        slack: field(it, "slack")?,
        stride: field(it, "stride")?,
    })
}

pub(crate) fn retention(it: &Any<'_>) -> PyResult<Retention> {
    require_class(it, "retention", "Retention")?;
    let min_count = Some(field(it, "min_count")?).filter(|&count| count != 1);
    Ok(Retention { min_count, ttl: field(it, "ttl")?, max_rows: field(it, "max_rows")? })
}

fn staleness_fields(py: Python<'_>, staleness: Staleness) -> PyResult<Bound<'_, PyDict>> {
    let Staleness { slack, read_bound, write_bound, adaptive, stride } = staleness;
    let fields = PyDict::new(py);
    fields.set_item("read_bound", read_bound)?;
    fields.set_item("write_bound", write_bound)?;
    fields.set_item("adaptive", adaptive)?;
    fields.set_item("slack", slack.map(wide))?;
    fields.set_item("stride", stride)?;
    Ok(fields)
}

/// Reads a `CacheConfig`.
pub(crate) fn cache(it: &Any<'_>) -> PyResult<CacheConfig> {
    require_class(it, "cache", "CacheConfig")?;
    let bytes = match it.getattr("bytes")?.extract::<String>() {
        Ok(text) => embank_wire::size::parse(&text).map_err(PyValueError::new_err)?,
        Err(_) => field(it, "bytes")?,
    };
    let wire = field::<Option<String>>(it, "wire")?.map(|name| name.parse()).transpose();
    Ok(CacheConfig {
        max_read_delay: seconds("max_read_delay", field(it, "max_read_delay")?)?,
        flush_interval: seconds("flush_interval", field(it, "flush_interval")?)?,
        bytes,
        wire: wire.map_err(|why| PyValueError::new_err(format!("{why}")))?,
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
    describe(py, &table.name, table.spec, table.staleness, table.retention)
}

pub(crate) fn describe<'py>(
    py: Python<'py>,
    name: &str,
    spec: TableSpec,
    staleness: Staleness,
    retention: Retention,
) -> PyResult<Any<'py>> {
    let class = |name| py.import("embank")?.getattr(name);
    let optimizer = match spec.optimizer {
        Optimizer::Sgd { lr, weight_decay } => class("Sgd")?.call1((wide(lr), wide(weight_decay))),
        Optimizer::Adagrad { lr, eps, initial_accumulator, weight_decay } => {
            class("Adagrad")?.call1((wide(lr), wide(eps), wide(initial_accumulator), wide(weight_decay)))
        }
        Optimizer::RowwiseAdagrad { lr, eps, initial_accumulator, weight_decay } => class("RowwiseAdagrad")?
            .call1((wide(lr), wide(eps), wide(initial_accumulator), wide(weight_decay))),
        Optimizer::Adam { lr, beta1, beta2, eps, weight_decay, corrects_eps, skips_correction, .. } => {
            let betas = (wide(beta1), wide(beta2));
            class("Adam")?.call1((
                wide(lr),
                betas,
                wide(eps),
                wide(weight_decay),
                corrects_eps,
                !skips_correction,
            ))
        }
        Optimizer::Ftrl { lr, l1, l2, beta, initial_accumulator } => {
            class("Ftrl")?.call1((wide(lr), wide(l1), wide(l2), wide(beta), wide(initial_accumulator)))
        }
    }?;
    let init = match spec.init {
        Init::Zeros => class("Zeros")?.call0(),
        Init::Uniform { low, high, seed } => class("Uniform")?.call1((wide(low), wide(high), seed)),
        Init::Normal { mean, std, seed } => class("Normal")?.call1((wide(mean), wide(std), seed)),
    }?;
    let staleness = class("Staleness")?.call((), Some(&staleness_fields(py, staleness)?))?;
    let Retention { min_count, ttl, max_rows } = retention;
    let retention = class("Retention")?.call1((min_count.unwrap_or(1), ttl, max_rows))?;
    class("TableInfo")?.call1((
        name,
        spec.dim,
        optimizer,
        init,
        staleness,
        retention,
        spec.storage.to_string(),
    ))
}

pub(crate) fn optimizer(it: &Any<'_>) -> PyResult<Optimizer> {
    let float = |name| field::<f32>(it, name);
    if is(it, "Sgd")? {
        Ok(Optimizer::Sgd { lr: float("lr")?, weight_decay: float("weight_decay")? })
    } else if is(it, "Adagrad")? || is(it, "RowwiseAdagrad")? {
        let (lr, eps) = (float("lr")?, float("eps")?);
        let (initial_accumulator, weight_decay) = (float("initial_accumulator")?, float("weight_decay")?);
        Ok(if is(it, "Adagrad")? {
            Optimizer::Adagrad { lr, eps, initial_accumulator, weight_decay }
        } else {
            Optimizer::RowwiseAdagrad { lr, eps, initial_accumulator, weight_decay }
        })
    } else if is(it, "Adam")? {
        let ([beta1, beta2], weight_decay) = (field(it, "betas")?, float("weight_decay")?);
        let corrects_eps = field(it, "corrects_eps")?;
        let decays_first = corrects_eps && beta2 < Optimizer::ADAM_SMALL_BETA2;
        Ok(Optimizer::Adam {
            lr: float("lr")?,
            beta1,
            beta2,
            eps: float("eps")?,
            weight_decay,
            corrects_eps,
            decays_first,
            skips_correction: !field::<bool>(it, "corrects_bias")?,
        })
    } else if is(it, "Ftrl")? {
        let (l1, l2, beta) = (float("l1")?, float("l2")?, float("beta")?);
        Ok(Optimizer::Ftrl {
            lr: float("lr")?,
            l1,
            l2,
            beta,
            initial_accumulator: float("initial_accumulator")?,
        })
    } else {
        let kinds = "embank.Sgd(...), Adagrad(...), RowwiseAdagrad(...), Adam(...) or Ftrl(...)";
        Err(PyTypeError::new_err(format!("optimizer must be {kinds}, not {it:?}")))
    }
}

/// Reads the initialiser of the table called `table`.
pub(crate) fn init(it: &Any<'_>, table: &str) -> PyResult<Init> {
    let seed = || field::<Option<u64>>(it, "seed").map(|seed| seed.unwrap_or(Init::default_seed(table)));
    if is(it, "Zeros")? {
        Ok(Init::Zeros)
    } else if is(it, "Uniform")? {
        Ok(Init::Uniform { low: field(it, "low")?, high: field(it, "high")?, seed: seed()? })
    } else if is(it, "Normal")? {
        Ok(Init::Normal { mean: field(it, "mean")?, std: field(it, "std")?, seed: seed()? })
    } else {
        Err(PyTypeError::new_err(format!(
            "init must be embank.Zeros(), Uniform(...) or Normal(...), not {it:?}"
        )))
    }
}

fn is(it: &Any<'_>, class: &str) -> PyResult<bool> {
    it.is_instance(&it.py().import("embank")?.getattr(class)?)
}

fn require_class(it: &Any<'_>, argument: &str, class: &str) -> PyResult<()> {
    if is(it, class)? {
        return Ok(());
    }
    Err(PyTypeError::new_err(format!("{argument} must be embank.{class}(...), not {it:?}")))
}

/// Reads an attribute, and names it if it is of no use.
pub(crate) fn field<'py, T: FromPyObjectOwned<'py>>(it: &Any<'py>, name: &str) -> PyResult<T> {
    extract(name, &it.getattr(name)?)
}

fn extract<'py, T: FromPyObjectOwned<'py>>(name: &str, value: &Any<'py>) -> PyResult<T> {
    value.extract::<T>().map_err(Into::into).map_err(|error: PyErr| {
        if error.is_instance_of::<PyOverflowError>(value.py()) {
            PyValueError::new_err(format!("{name} is negative or too large: {value}"))
        } else {
            PyTypeError::new_err(format!("{name} cannot be {value:?}: {}", error.value(value.py())))
        }
    })
}

/// The float that prints as this one does: 0.05, not 0.05000000074505806.
fn wide(narrow: f32) -> f64 {
    narrow.to_string().parse().expect("a float parses what it prints")
}
