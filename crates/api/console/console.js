// The read-only console. Every value reaches the page as a text node, never as markup.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 8000;
const CHART_SPAN_MS = 60_000;
const LATENCY_SAMPLE_COUNT = 5;
const MAX_FLAG_ROWS = 50;
const MAX_TRANSFER_ROWS = 200;
const PHASE_TONES = { voting: "good", observing: "neutral" };

let token = "";
let exponents = new Map();
let samples = [];

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: value < 100 ? 1 : 0 });
const formatName = (name) => name.replaceAll("_", " ");
const formatTime = (timeMs) => new Date(timeMs).toISOString().slice(0, 19).replace("T", " ");
const sum = (values) => values.reduce((total, value) => total + value, 0);

/** Returns the name and the value of an enum variant: "name" or {"name": value}. */
const splitVariant = (variant) => (typeof variant === "string" ? [variant] : Object.entries(variant)[0]);

function createElement(tag, className, ...children) {
  const isSvg = tag === "svg" || tag === "path";
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  if (className) element.setAttribute("class", className);
  element.append(...children);
  return element;
}

const createBadge = (tone, text) => createElement("span", `badge ${tone}`, text);
const createNote = (text) => createElement("p", "muted", text);

function createTable(titles, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", titles), ...rows.map((row) => createRow("td", row)));
}

function setText(id, text, className) {
  const element = getElement(id);
  // Replacing equal text would clear the user's selection.
  if (element.textContent !== String(text)) element.textContent = text;
  if (className !== undefined) element.className = className;
}

function setChildren(id, ...children) {
  const [current, next] = [getElement(id), getElement(id).cloneNode()];
  next.append(...children);
  if (!current.isEqualNode(next)) current.replaceChildren(...next.childNodes);
}

async function fetchText(path) {
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.ok) return response.text();
  const { code, message } = await response.json();
  throw Object.assign(new Error(message), { code });
}

/** Amounts have up to 18 digits, which a JavaScript number would round. */
const parseJson = (text) => JSON.parse(text, (key, value, context) => (key === "amount" ? context.source : value));
const fetchJson = async (path) => parseJson(await fetchText(path));

function formatAmount(digits, currency) {
  const exponent = exponents.get(currency);
  if (exponent === undefined) return `${digits} minor units of ${currency}`;
  const padded = digits.padStart(exponent + 1, "0");
  const major = BigInt(padded.slice(0, padded.length - exponent)).toLocaleString("en-US");
  return `${major}${exponent ? `.${padded.slice(-exponent)}` : ""} ${currency}`;
}

/** Returns the labels and the value of each sample of one metric. */
function parseMetric(metrics, name) {
  return [...metrics.matchAll(new RegExp(`^${name}(?:\\{(.*)\\})? (\\S+)$`, "gm"))].map(([, labels, value]) => ({
    ...Object.fromEntries([...(labels ?? "").matchAll(/(\w+)="([^"]*)"/g)].map((match) => match.slice(1))),
    value: Number(value),
  }));
}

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

function addSample(status, metrics) {
  const sample = { timeMs: performance.now(), size: status.ledger_size, buckets: parseLatencyBuckets(metrics) };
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

function renderActivity() {
  const { rate, p50, p99 } = samples.at(-1);
  setChildren("rate", createElement("b", "accent", rate === null ? "–" : formatNumber(rate)), " entries/s");
  const createValue = (tone, valueMs) => createElement("b", tone, `${formatNumber(valueMs)} ms`);
  if (p50 === null) setChildren("latency", "No recent submission");
  else setChildren("latency", "p50 ", createValue("accent", p50), " · p99 ", createValue("warning", p99));
  renderChart("rate-chart", { rate: "accent" });
  renderChart("latency-chart", { p99: "warning", p50: "accent" });
}

function renderFigures(status) {
  const connectedPeers = status.peers.filter((peer) => peer.is_voter && peer.is_connected);
  const connectedCount = connectedPeers.length + status.voter_count - status.peers.filter((peer) => peer.is_voter).length;
  const margin = connectedCount - status.quorum;
  setText("epoch", formatNumber(status.epoch));
  setText("view", `view ${formatNumber(status.view)} · ${status.leader} leads`);
  setText("voter-count", status.voter_count);
  setText("connected-count", `${connectedCount} connected · ${status.excluded.length} excluded`);
  setText("fault-bound", status.fault_bound);
  setText("quorum", status.quorum);
  if (margin < 0) setText("quorum-margin", `${-margin} more must connect`, "detail danger");
  else setText("quorum-margin", `${margin} more may fail`, margin ? "detail" : "detail warning");
  setText("exclusions-left", status.exclusions_left, ["danger", "warning", "warning"][status.exclusions_left] ?? "");
  setText("exclusion-floor", `halts below ${3 * status.fault_bound + 1} voters`);
  setText("ledger-size", formatNumber(status.ledger_size));
  setText("waiting-count", `${formatNumber(status.mempool_count)} in the mempool`);
}

/** Returns the tone and the text of a member's state. `peer` is undefined for this node. */
function describeMember(bank, peer, status) {
  if (status.excluded.includes(bank)) return ["danger", "excluded"];
  if (status.halt?.refusals.some((refusal) => refusal.bank === bank)) return ["danger", "exclusion refused"];
  if (peer && !peer.is_connected) return ["warning", "disconnected"];
  if (peer && peer.epoch < status.epoch) return ["warning", `behind, in epoch ${peer.epoch}`];
  const isVoter = peer ? peer.is_voter : status.phase !== "observing";
  const [tone, role] = bank === status.leader ? ["accent", "leader"] : isVoter ? ["good", "voter"] : ["neutral", "observer"];
  if (!peer) return [tone, `${role} · this node`];
  return [tone, peer.round_trip_us === null ? role : `${role} · ${formatNumber(peer.round_trip_us / 1000)} ms`];
}

function renderMembers(status) {
  const peers = new Map(status.peers.map((peer) => [peer.bank, peer]));
  const items = [...new Set([status.bank, ...peers.keys(), ...status.excluded])].sort().map((bank) => {
    const [tone, text] = describeMember(bank, peers.get(bank), status);
    return createElement("li", tone, createElement("b", "", bank), createElement("span", "", text));
  });
  setChildren("members", ...items);
}

function createFlagRow({ time_ms, source, accusation, verdict }) {
  const [, reason] = splitVariant(verdict);
  return [
    formatTime(time_ms).slice(5),
    accusation.accused,
    splitVariant(source)[0] === "peer" ? source.peer : splitVariant(source)[0],
    reason ? createBadge("neutral", `dismissed: ${formatName(reason)}`) : createBadge("danger", "proven"),
  ];
}

/** `flags` is null without the operator token. The totals come from the metrics. */
function renderFlags(flags, metrics) {
  const provenCount = sum(parseMetric(metrics, "meridel_flags_proven_total").map(({ value }) => value));
  const dismissed = parseMetric(metrics, "meridel_flags_dismissed_total").sort((a, b) => a.reason.localeCompare(b.reason));
  const dismissedCount = sum(dismissed.map(({ value }) => value));
  setText("flag-totals", `${formatNumber(provenCount)} proven · ${formatNumber(dismissedCount)} dismissed`);
  if (provenCount + dismissedCount === 0) return setChildren("flags", createNote("No flag since this node started."));
  if (!flags) {
    const rows = dismissed.map(({ reason, value }) => [formatName(reason), formatNumber(value)]);
    const table = rows.length ? createTable(["Dismissal reason", "Flags"], rows) : "";
    return setChildren("flags", createNote("Sign in with the operator token to see each flag."), table);
  }
  const takeNewest = (records) => records.toSorted((a, b) => b.time_ms - a.time_ms).slice(0, MAX_FLAG_ROWS);
  const rows = [...takeNewest(flags.proven), ...takeNewest(flags.dismissed)].map(createFlagRow);
  setChildren("flags", createTable(["Time (UTC)", "Accused", "Raised by", "Verdict"], rows));
}

function renderOverview({ name, currencies, halt_reason, next_step, status }) {
  exponents = new Map(currencies.map(({ code, exponent }) => [code, exponent]));
  document.title = `${status.halt ? "Halted · " : ""}${status.bank} · Meridel console`;
  setText("ledger-name", name);
  setText("node-identity", `Node ${status.bank} · chain ${status.chain_id.slice(0, 16)}`);
  const phase = formatName(status.phase) + (status.data_loss_id ? " · data loss" : "");
  setText("phase", phase, `badge ${PHASE_TONES[status.phase] ?? "warning"}`);
  getElement("halt").hidden = !status.halt;
  setText("halt-reason", halt_reason ?? "");
  setText("halt-next-step", next_step ?? "");
  renderFigures(status);
  renderMembers(status);
}

function renderNotice(error) {
  getElement("notice").hidden = !error;
  getElement("phase").hidden = Boolean(error);
  getElement("content").classList.toggle("stale", Boolean(error));
  if (!error) getElement("content").hidden = false;
  else if (error.code === "unauthorized") setText("notice", `Sign in with a token: ${error.message}.`);
  else setText("notice", `The node does not answer (${error.message}). The values below are out of date.`);
}

async function refreshForever() {
  try {
    const fetchFlags = () => (token ? fetchJson("v1/flags").catch(() => null) : null);
    const [overview, metrics, flags] = await Promise.all([fetchJson("v1/overview"), fetchText("metrics"), fetchFlags()]);
    addSample(overview.status, metrics);
    renderOverview(overview);
    renderActivity();
    renderFlags(flags, metrics);
    renderNotice(null);
  } catch (error) {
    renderNotice(error);
  }
  setTimeout(refreshForever, REFRESH_INTERVAL_MS);
}

function describeBatch({ batch: { batch }, result }) {
  const [resultName, outcomes] = splitVariant(result);
  const rows = batch.transfers.slice(0, MAX_TRANSFER_ROWS).map((transfer, index) => {
    const outcome = outcomes?.[index] ?? resultName;
    const badge = createBadge(outcome === "settled" ? "good" : "danger", formatName(outcome));
    const reference = createElement("bdi", "", transfer.reference ?? "");
    return [transfer.creditor, formatAmount(transfer.amount, transfer.currency), reference, badge];
  });
  const settledCount = outcomes?.filter((outcome) => outcome === "settled").length ?? 0;
  const summary = ` of ${batch.debtor}: ${formatNumber(settledCount)} of ${formatNumber(batch.transfers.length)} settled`;
  return [
    createElement("p", "", "Batch ", createElement("b", "", createElement("bdi", "", batch.batch_id)), summary),
    createTable(["Creditor", "Amount", "Reference", "Outcome"], rows),
    rows.length < batch.transfers.length ? createNote(`Only the first ${rows.length} transfers are shown.`) : "",
  ];
}

function describeDecision({ proof, motion, decision }) {
  const [name, detail] = splitVariant(decision);
  const effect = { applied: detail.excluded?.length ? `, excludes ${detail.excluded.join(", ")}` : "", rejected: `, ${detail}` };
  const [action, fields] = motion ? splitVariant(motion.motion.action) : [];
  const subject = proof ? `Proof against ${proof.offender}` : `Motion: ${action} ${fields.bank ?? fields.member.bank}`;
  return [
    createElement("p", "", createElement("b", "", formatName(subject)), ` (${name}${formatName(effect[name] ?? "")})`),
    createElement("p", "", createElement("bdi", "", motion?.motion.note ?? "")),
  ];
}

async function lookUpReceipt() {
  const [key, debtor] = [getElement("receipt-key").value.trim(), getElement("receipt-debtor").value.trim()];
  if (!debtor && !/^\d+$/.test(key)) throw new Error("Enter a position, or a batch id with its debtor's BIC");
  const query = new URLSearchParams({ debtor: debtor.toUpperCase().replace(/^(.{8})XXX$/, "$1"), batch_id: key });
  const { position, entry, certificate } = await fetchJson(debtor ? `v1/receipts?${query}` : `v1/receipts/${key}`);
  const [kind, body] = splitVariant(entry.body);
  const signerCount = certificate.votes.signers.length;
  return [
    createNote(`Position ${position} · epoch ${entry.epoch} · ${formatTime(entry.time_ms)} UTC · ${signerCount} signers`),
    ...(kind === "batch" ? describeBatch(body) : describeDecision(body)),
  ];
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  token = getElement("token").value.trim();
});

getElement("receipt-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  const children = await lookUpReceipt().catch((error) => [createElement("p", "danger", error.message)]);
  setChildren("receipt", ...children);
});

refreshForever();
