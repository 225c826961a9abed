// The read-only console: the refresh loops, the banners, the figures and the user's input.

import { fetchJson, fetchText, session, signIn, signOut } from "./api.js";
import { renderActivity } from "./charts.js";
import { createElement, createNote, formatDuration, formatName, formatNumber, formatTime, getElement, setChildren, setText } from "./dom.js";
import { createEntryList, setCurrencies } from "./entries.js";
import { renderFlags } from "./flags.js";
import { History, isHistoryExtended } from "./history.js";
import { clearReceipt, showMoreTransfers, showReceipt } from "./lookup.js";
import { renderMembers } from "./members.js";

const REFRESH_INTERVAL_MS = 1000;
const HISTORY_INTERVAL_MS = 2000;
/** An idle ledger commits too, because a refresh then makes the node start a read. */
const MAX_COMMIT_AGE_MS = 7500;

/** The node's last answer, and its time by the browser's clock. */
let overview = null;
let answerTimeMs = 0;
/** The ledger's size as the list of recent entries shows it. */
let listedSize = 0;
let selectedBank = null;
/** Every entry on the page is in the history that `overview.status.history_root` identifies. */
let history = new History();
let overviewRefresh = Promise.resolve();

const TOKEN_CHECK_FAILURE = "The node could not check the token. Try again.";
const describeSession = () => (session.role ? `Signed in with the ${session.role} token.` : "");

function renderFigures({ status, available_voter_count, waiting_entry_count, waiting_counts }) {
  const margin = available_voter_count - status.quorum;
  setText("epoch", formatNumber(status.epoch));
  const hasProblem = (problemName) => overview.problems.some(({ name }) => name === problemName);
  setText("view", `view ${formatNumber(status.view)} · ${status.leader} leads`);
  setText("voter-count", status.voter_count);
  setText("available-count", `${available_voter_count} ${margin >= 0 && hasProblem("ledger_stalled") ? "claim to" : "can"} vote · ${status.excluded.length} excluded`);
  setText("fault-bound", status.fault_bound);
  const tone = hasProblem("quorum_unreachable") ? "danger" : "warning";
  setText("quorum", status.quorum, margin < 0 ? tone : "");
  if (margin < 0) setText("quorum-margin", `${-margin} more needed`, `detail ${tone}`);
  else if (hasProblem("ledger_stalled")) setText("quorum-margin", "nothing commits", "detail danger");
  else if (status.commit_age_ms >= MAX_COMMIT_AGE_MS) setText("quorum-margin", `no commit for ${formatDuration(status.commit_age_ms)}`, "detail warning");
  else if (!status.counters.live_blocks) setText("quorum-margin", "no commit yet", "detail warning");
  else setText("quorum-margin", `${margin} more may fail`, margin ? "detail" : "detail warning");
  setText("exclusions-left", status.exclusions_left, ["danger", "warning", "warning"][status.exclusions_left] ?? "");
  setText("exclusion-floor", `halts below ${3 * status.fault_bound + 1} voters`);
  setText("ledger-size", formatNumber(status.ledger_size));
  const queuedCount = Object.values(waiting_counts).reduce((sum, count) => sum + count, 0);
  setText("waiting-count", `${formatNumber(waiting_entry_count)} unordered · ${formatNumber(queuedCount)} queued`);
  setText("rules-version", `rules version ${status.rules_version}`);
}

function createBanner({ name, is_critical, title, reason, next_step }) {
  const formatCode = (text) => text.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part));
  const createLine = (label, text) => createElement("p", "", createElement("b", "", label), ...formatCode(` ${text}.`));
  // Only the title is an alert, or a screen reader would repeat the banner whenever a figure in it changes.
  const heading = createElement("h2", "", title);
  const alert = createElement("div", "", heading);
  alert.role = "alert";
  const lines = [createLine("Reason:", reason), createLine("Next step:", next_step)];
  const banner = createElement("section", `banner ${is_critical ? "danger" : "warning"}`, alert, ...lines);
  banner.id = name;
  return banner;
}

function describeFailure({ code, message }) {
  const problem = { name: "no_status", is_critical: true };
  const age = overview
    ? `. The values below are out of date since ${formatTime(answerTimeMs)} UTC, ${formatDuration(Date.now() - answerTimeMs)} ago`
    : "";
  const reason = message + age;
  if (code === "unauthorized") return { ...problem, title: "Sign in", reason, next_step: "enter a client or operator token" };
  return { ...problem, title: "The node does not answer", reason, next_step: "check the node's process and its log" };
}

/** The bar repeats the titles while the banners are scrolled out of the viewport. */
function updateProblemBar() {
  const problems = getElement("problems");
  getElement("problem-bar").hidden = !problems.hasChildNodes() || problems.getBoundingClientRect().top >= 0;
}

/** `error` is set if the last request for the overview failed. */
function renderProblems(error) {
  const problems = [...(error ? [describeFailure(error)] : []), ...(overview?.problems ?? [])];
  const critical = problems.find(({ is_critical }) => is_critical);
  setChildren("problems", ...problems.map(createBanner));
  const titles = problems.map(({ name, title }) =>
    name === "no_status" && overview ? `No answer since ${formatTime(answerTimeMs).slice(11)} UTC` : title,
  );
  setText("problem-bar", titles.join(" · "));
  updateProblemBar();
  document.title = [critical?.title, overview?.status.bank, "Meridel console"].filter(Boolean).join(" · ");
  document.body.classList.toggle("critical", Boolean(critical));
  // Before the first commit, `commit_age_ms` counts from the node's start.
  const hasRecentCommit = ({ commit_age_ms, counters }) => counters.live_blocks > 0 && commit_age_ms < MAX_COMMIT_AGE_MS;
  document.body.classList.toggle("committing", !critical && hasRecentCommit(overview.status));
  getElement("content").classList.toggle("stale", Boolean(error));
  getElement("phase").hidden = Boolean(error);
}

function renderOverview() {
  const { name, currencies, status } = overview;
  setCurrencies(currencies);
  setText("ledger-name", name);
  setText("node-identity", `Node ${status.bank} · chain ${status.chain_id.slice(0, 16)}`);
  const tone = { voting: "good", observing: "neutral" }[status.state] ?? "warning";
  setText("phase", formatName(status.state), `badge ${tone}`);
  renderFigures(overview);
  renderMembers(overview, history, selectedBank);
  getElement("content").hidden = false;
}

/** Loading the page again drops everything: entries, flags, charts, the token and requests in flight. */
function resetPage() {
  getElement("content").hidden = true;
  location.reload();
}

function renderSession(text, tone) {
  setText("token-status", text, tone);
  getElement("sign-out").hidden = !session.token;
}

function clearTokenCheckFailure() {
  if (getElement("token-status").textContent.startsWith(TOKEN_CHECK_FAILURE)) renderSession(describeSession(), "");
}

function clearEntries() {
  history = new History();
  clearReceipt();
  renderEntries(false);
}

async function loadOverview() {
  const token = session.token;
  try {
    const answer = await fetchJson("v1/overview");
    if (overview && answer.status.chain_id !== overview.status.chain_id) return resetPage();
    const hasLostEntries = overview && !(await isHistoryExtended(overview.status, answer.status));
    [overview, answerTimeMs] = [answer, Date.now()];
    if (hasLostEntries) clearEntries();
    renderOverview();
    renderProblems(null);
    clearTokenCheckFailure();
  } catch (error) {
    // A node that asks for a token is running.
    if (error.code === "unauthorized") clearTokenCheckFailure();
    if (error.code !== "unauthorized" || !token) return renderProblems(error);
    // The node has reloaded its tokens. A loopback listener still answers without one.
    if (session.token === token) signOut();
    setChildren("flags");
    renderSession("The token is no longer accepted, so you are signed out.", "danger");
    // The page still shows what the token has loaded, and this button removes that.
    getElement("sign-out").hidden = false;
  }
}

/** Returns the node's status. The refreshes run in turn, so that each answer is compared with the one before it. */
function refreshOverview() {
  overviewRefresh = overviewRefresh.then(loadOverview, loadOverview);
  return overviewRefresh.then(() => overview?.status);
}

async function refreshMetrics() {
  const fetchFlags = () => (session.role === "operator" ? fetchJson("v1/flags").catch(() => null) : null);
  const [metrics, flags] = await Promise.all([fetchText("metrics").catch(() => null), fetchFlags()]);
  if (metrics === null) return ["rate", "latency"].forEach((id) => setChildren(id, "Not available"));
  renderActivity(metrics);
  if (flags || session.role !== "operator") renderFlags(flags, metrics);
}

/**
 * A list that moves takes an entry from under the focus, the pointer or an approaching finger.
 * A touch screen reports no approach, so there the list moves only on request.
 */
function isListHeld() {
  const list = getElement("recent");
  return listedSize > 0 && (list.matches(":hover, :has(:focus-visible)") || matchMedia("(any-pointer: coarse)").matches);
}

function renderEntries(isHeld) {
  const { ledger_size } = overview.status;
  if (!isHeld) {
    listedSize = (history.recent[0]?.position ?? -1) + 1;
    const isReady = !overview.problems.some(({ name }) => name === "node_not_ready");
    const emptyText = ledger_size ? "" : isReady ? "The ledger is empty." : "This node has no entry yet, and has not caught up.";
    const note = history.error ? `Some entries are not available: ${history.error.message}.` : emptyText;
    setChildren("recent", createEntryList(history.recent), note && createNote(note));
  }
  const newerCount = isHeld ? ledger_size - listedSize : 0;
  if (newerCount > 0) setText("show-newest", `Show newest (${formatNumber(newerCount)} more)`, "plain accent");
  else setText("show-newest", "Newest first", "plain");
}

async function refreshEntries() {
  await history.refreshEntries(overview.status);
  renderMembers(overview, history, selectedBank);
  renderEntries(isListHeld());
}

/** Each part of the page has its own loop, so that no failure of another part can hide a problem. */
async function repeatForever(refresh, intervalMs) {
  try {
    if (overview || refresh === refreshOverview) await refresh();
  } finally {
    setTimeout(repeatForever, intervalMs, refresh, intervalMs);
  }
}

getElement("token-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  const reportFailure = (text) => setText("token-status", `${text} ${describeSession()}`.trim(), "danger");
  if (!token) return reportFailure("Enter a token.");
  try {
    if (await signIn(token)) renderSession(describeSession(), "");
    else reportFailure("That is not one of this node's tokens.");
  } catch {
    reportFailure(TOKEN_CHECK_FAILURE);
  }
});

getElement("receipt-form").addEventListener("submit", (event) => {
  event.preventDefault();
  showReceipt(getElement("receipt-key").value, getElement("receipt-debtor").value.trim(), overview.status, refreshOverview);
});

const BUTTON_HANDLERS = {
  "sign-out": resetPage,
  "show-problems": () => {
    scrollTo(0, 0);
    getElement("problems").focus({ preventScroll: true });
  },
  "show-newest": () => renderEntries(false),
  "show-more": showMoreTransfers,
  "show-member": (bank) => {
    selectedBank = bank;
    renderMembers(overview, history, selectedBank);
    getElement("member-history").focus();
  },
  "hide-member": (bank) => {
    selectedBank = null;
    renderMembers(overview, history, selectedBank);
    document.querySelector(`#members [data-value="${bank}"]`)?.focus();
  },
  "show-receipt": async (position) => {
    [getElement("receipt-key").value, getElement("receipt-debtor").value] = [position, ""];
    await showReceipt(position, "", overview.status, refreshOverview);
    getElement("receipt").focus();
  },
};

document.addEventListener("click", ({ target }) => {
  const { action, value } = target.closest("[data-action]")?.dataset ?? {};
  BUTTON_HANDLERS[action]?.(value);
});

document.addEventListener("scroll", updateProblemBar);

await repeatForever(refreshOverview, REFRESH_INTERVAL_MS);
repeatForever(refreshMetrics, REFRESH_INTERVAL_MS);
repeatForever(refreshEntries, HISTORY_INTERVAL_MS);
