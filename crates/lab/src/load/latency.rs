//! Latency histograms that can be saved and merged.

use hdrhistogram::{
    Histogram,
    serialization::{Deserializer, Serializer, V2Serializer},
};
use serde::{Deserialize, Serialize};

/// Microseconds. Its JSON form is the HdrHistogram V2 encoding in hexadecimal.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Latencies(Histogram<u32>);

/// Milliseconds, rounded up to the end of a histogram bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Default for Latencies {
    /// Two significant digits, for the many histograms by bank and by second.
    fn default() -> Self {
        Self::with_digits(2)
    }
}

impl Latencies {
    pub fn with_digits(digit_count: u8) -> Self {
        Self(Histogram::new(digit_count).expect("digit_count is at most 5"))
    }

    pub fn record_latency(&mut self, latency_us: u64) {
        self.0.record(latency_us).expect("the histogram grows to any measured time");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows to any measured time");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn compute_percentiles(&self) -> Percentiles {
        let get_ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        Percentiles { p50: get_ms(0.5), p99: get_ms(0.99), p999: get_ms(0.999), max: get_ms(1.0) }
    }
}

impl std::fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { p50, p99, p999, max } = self;
        write!(formatter, "p50 {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms, max {max:.2} ms")
    }
}

impl Serialize for Latencies {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        V2Serializer::new().serialize(&self.0, &mut bytes).map_err(serde::ser::Error::custom)?;
        serializer.serialize_str(&hex::encode(bytes))
    }
}

impl TryFrom<String> for Latencies {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        let mut histogram: Histogram<u32> =
            Deserializer::new().deserialize(&mut hex::decode(text)?.as_slice())?;
        histogram.auto(true);
        Ok(Self(histogram))
    }
}
