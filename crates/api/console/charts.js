// The charts of the commit rate and the submit latency.

import { parseMetric } from "./api.js";
import { createElement, formatNumber, setChildren } from "./dom.js";

const CHART_SPAN_MS = 60_000;
const LATENCY_SAMPLE_COUNT = 5;

let samples = [];

/** Returns the cumulative count of submissions for each upper bound in milliseconds. */
function parseLatencyBuckets(metrics) {
  const buckets = new Map();
  for (const { request, le, value } of parseMetric(metrics, "meridel_api_request_duration_seconds_bucket")) {
    const bound = le === "+Inf" ? Infinity : 1000 * le;
    if (request === "submit") buckets.set(bound, value + (buckets.get(bound) ?? 0));
  }
  return buckets;
}

/** Interpolates a quantile of the submissions between two samples, as Prometheus does. */
function computeQuantile(quantile, buckets, earlierBuckets) {
  const getCount = (bound) => (buckets.get(bound) ?? 0) - (earlierBuckets.get(bound) ?? 0);
  const rank = quantile * getCount(Infinity);
  if (rank <= 0) return null;
  const bounds = [0, ...buckets.keys()];
  const index = bounds.findIndex((bound) => getCount(bound) >= rank);
  const [lower, upper] = bounds.slice(index - 1);
  if (upper === Infinity) return lower;
  return lower + ((upper - lower) * (rank - getCount(lower))) / (getCount(upper) - getCount(lower));
}

function addSample(metrics) {
  // The ledger's size also grows by a download.
  const size = parseMetric(metrics, "meridel_node_live_entries_total")[0]?.value ?? 0;
  const sample = { timeMs: performance.now(), size, buckets: parseLatencyBuckets(metrics) };
  samples = samples.filter(({ timeMs }) => timeMs > sample.timeMs - CHART_SPAN_MS);
  const previous = samples.at(-1);
  const earlier = samples.at(-LATENCY_SAMPLE_COUNT) ?? samples[0] ?? sample;
  sample.rate = previous ? (1000 * Math.max(0, sample.size - previous.size)) / (sample.timeMs - previous.timeMs) : null;
  sample.p50 = computeQuantile(0.5, sample.buckets, earlier.buckets);
  sample.p99 = computeQuantile(0.99, sample.buckets, earlier.buckets);
  samples.push(sample);
}

/** `tones` maps each plotted field of the samples to its colour. */
function renderChart(id, tones) {
  const peak = Math.max(1, ...samples.flatMap((sample) => Object.keys(tones).map((field) => sample[field])));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = magnitude * [1, 2, 3, 5, 10].find((factor) => factor * magnitude >= peak);
  const createPath = (className, data) => {
    const path = createElement("path", className);
    path.setAttribute("d", data);
    return path;
  };
  const svg = createElement("svg", "", createPath("grid", "M0 0H1M0 .5H1M0 1H1"));
  svg.setAttribute("viewBox", "0 0 1 1");
  svg.setAttribute("preserveAspectRatio", "none");
  for (const [field, tone] of Object.entries(tones)) {
    const segments = samples.map((sample, index) => {
      if (sample[field] === null) return "";
      const point = `${1 - (samples.at(-1).timeMs - sample.timeMs) / CHART_SPAN_MS} ${1 - sample[field] / maximum}`;
      return (samples[index - 1]?.[field] ?? null) === null ? `M${point}h0` : `L${point}`;
    });
    svg.append(createPath(tone, segments.join("")));
  }
  const labels = { maximum: formatNumber(maximum), zero: "0", start: `${CHART_SPAN_MS / 1000} s ago`, end: "now" };
  setChildren(id, svg, ...Object.entries(labels).map(([name, text]) => createElement("span", name, text)));
}

export function renderActivity(metrics) {
  addSample(metrics);
  const { rate, p50, p99 } = samples.at(-1);
  setChildren("rate", createElement("b", "accent", rate === null ? "–" : formatNumber(rate)), " entries/s");
  const createValue = (tone, valueMs) => createElement("b", tone, `${formatNumber(valueMs)} ms`);
  if (p50 === null) setChildren("latency", "No recent submission");
  else setChildren("latency", "p50 ", createValue("accent", p50), " · p99 ", createValue("warning", p99));
  renderChart("rate-chart", { rate: "accent" });
  renderChart("latency-chart", { p99: "warning", p50: "accent" });
}
