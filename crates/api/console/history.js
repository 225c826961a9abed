// Loads summaries of the newest entries, and of the proofs and motions that make up the members' history.

import { fetchJson, fetchText, parseJson } from "./api.js";
import { summarizeEntry } from "./entries.js";

const RECENT_ENTRY_COUNT = 10;
const MAX_EPOCH_COUNT = 100;
/** The node reads entries on the thread that votes, so one refresh stops after this much JSON. */
const MAX_REFRESH_BYTES = 1 << 20;

/** `recent` is newest first, and `decisions` is by position. `error` is that of the last refresh. */
export const history = { recent: [], decisions: new Map(), isComplete: false, error: null };
/** The position of each closed epoch's last entry, until the proofs and motions that end there are loaded. */
const pendingEnds = [];
let nextEpoch = 0;
let remainingBytes = 0;

/** Drops what is loaded, because the node may now have other entries at these positions. */
export function clearHistory() {
  Object.assign(history, { recent: [], decisions: new Map(), isComplete: false });
  [pendingEnds.length, nextEpoch] = [0, 0];
}

async function loadSummary(position) {
  const known = history.decisions.get(position) ?? history.recent.find((summary) => summary.position === position);
  if (known) return known;
  const text = await fetchText(`v1/receipts/${position}`);
  remainingBytes -= text.length;
  const summary = summarizeEntry(parseJson(text));
  if (summary.kind !== "batch") history.decisions.set(position, summary);
  return summary;
}

async function loadRecentEntries({ ledger_size }) {
  const summaries = [];
  const firstPosition = Math.max(0, ledger_size - RECENT_ENTRY_COUNT);
  for (let position = ledger_size - 1; position >= firstPosition && remainingBytes > 0; position--) {
    summaries.push(await loadSummary(position));
  }
  history.recent = summaries;
}

/** The status names recent motions. Older changes of members are the last entries of their epochs. */
async function loadDecisions({ decision_positions, epoch }) {
  history.isComplete = false;
  for (const position of decision_positions.toReversed()) {
    if (remainingBytes <= 0) return;
    await loadSummary(position);
  }
  nextEpoch = Math.max(nextEpoch, epoch - MAX_EPOCH_COUNT);
  if (nextEpoch < epoch) {
    const links = await fetchJson(`v1/epoch-links?first_epoch=${nextEpoch}`);
    pendingEnds.push(...links.map((link) => link.certificate.header.ledger.size - 1));
    nextEpoch += links.length;
  }
  while (pendingEnds.length && remainingBytes > 0) {
    const position = pendingEnds.at(-1);
    const isDecision = (await loadSummary(position)).kind !== "batch";
    pendingEnds.pop();
    if (isDecision && position > (pendingEnds.at(-1) ?? -1) + 1) pendingEnds.push(position - 1);
  }
  history.isComplete = !pendingEnds.length && nextEpoch >= epoch;
}

export async function refreshHistory(status) {
  let lastError = null;
  for (const load of [loadRecentEntries, loadDecisions]) {
    remainingBytes = MAX_REFRESH_BYTES;
    await load(status).catch((error) => (lastError = error));
  }
  history.error = lastError;
}

/** Returns the loaded proofs and motions that concern `bank`, newest first. */
export function listDecisions(bank) {
  const summaries = [...history.decisions.values()].filter(({ banks }) => banks.includes(bank));
  return summaries.sort((left, right) => right.position - left.position);
}
