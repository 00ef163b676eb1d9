//! Writes a node's statistics as Prometheus metrics, at the moment that they are asked for.

use std::fmt::{self, Display};
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
pub use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::host;

/// What a node shows of itself.
pub trait Observable: Send + Sync + 'static {
    /// Writes the node's metrics.
    fn describe(&self, page: &mut MetricsPage) -> fmt::Result;
    /// Why the node is not ready, if it is not.
    fn readiness(&self) -> Result<(), String>;
}

/// One scrape's output. The names of counters get `_total` added.
pub struct MetricsPage<'a>(DescriptorEncoder<'a>);

impl MetricsPage<'_> {
    /// A value that may fall.
    pub fn gauge(&mut self, name: &str, help: &str, value: impl MetricValue) -> fmt::Result {
        self.single(name, help, &ConstGauge::new(value.float()))
    }

    /// A value that only rises.
    pub fn counter(&mut self, name: &str, help: &str, value: impl MetricValue) -> fmt::Result {
        self.single(name, help, &ConstCounter::new(value.float()))
    }

    pub(crate) fn single(&mut self, name: &str, help: &str, metric: &impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }

    /// A worker's histogram, whose values are `per_unit` to the metric's unit.
    pub fn histogram(
        &mut self,
        name: &str,
        help: &str,
        it: &embank_wire::Histogram,
        per_unit: f64,
    ) -> fmt::Result {
        let top = |bits: usize| {
            if bits + 1 == it.buckets.len() { f64::INFINITY } else { ((1u64 << bits) - 1) as f64 / per_unit }
        };
        let buckets: Vec<_> =
            it.buckets.iter().enumerate().map(|(bits, &count)| (top(bits), count)).collect();
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        metric.encode_histogram::<NoLabelSet>(it.sum as f64 / per_unit, it.count(), &buckets, None)
    }

    /// One series for each value of `label`.
    pub fn family(
        &mut self,
        kind: MetricType,
        name_and_help: (&str, &str),
        label: &str,
        series: impl IntoIterator<Item = (impl Display, impl MetricValue)>,
    ) -> fmt::Result {
        self.labelled(
            kind,
            name_and_help,
            series.into_iter().map(|(key, it)| ([(label, key.to_string())], it)),
        )
    }

    /// One series for each set of labels.
    pub fn labelled<'l, const N: usize>(
        &mut self,
        kind: MetricType,
        (name, help): (&str, &str),
        series: impl Iterator<Item = ([(&'l str, String); N], impl MetricValue)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, kind)?;
        for (labels, value) in series {
            let one = family.encode_family(&labels)?;
            match kind {
                MetricType::Counter => ConstCounter::new(value.float()).encode(one)?,
                _ => ConstGauge::new(value.float()).encode(one)?,
            }
        }
        Ok(())
    }
}

/// Anything that Prometheus can take for a number.
pub trait MetricValue {
    /// The number.
    fn float(self) -> f64;
}

macro_rules! metric_values {
    ($($number:ty),*) => {
        $(impl MetricValue for $number {
            fn float(self) -> f64 {
                self as f64
            }
        })*
    };
}
metric_values!(u32, u64, usize, f64);

impl MetricValue for bool {
    fn float(self) -> f64 {
        self.into()
    }
}

/// A histogram for seconds, from 50 microseconds to 6.5 seconds.
pub(crate) fn durations() -> Histogram {
    Histogram::new(exponential_buckets(50e-6, 2.0, 18))
}

/// The metrics of `node` and of its process, as OpenMetrics text.
pub(crate) fn scrape(node: Option<Arc<dyn Observable>>) -> String {
    let mut registry = Registry::default();
    registry.register_collector(Box::new(Scrape(node)));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes every write");
    text
}

struct Scrape(Option<Arc<dyn Observable>>);

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = MetricsPage(encoder);
        page.counter("process_cpu_seconds", "Processor time used.", host::cpu_seconds())?;
        page.gauge("process_resident_memory_bytes", "Memory in use.", host::resident_bytes().unwrap_or(0))?;
        self.0.as_ref().map_or(Ok(()), |node| node.describe(&mut page))
    }
}

impl fmt::Debug for Scrape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Scrape")
    }
}
