// Loads summaries of the newest entries, and of the proofs and motions that make up the members' history.

import { fetchJson, fetchText, parseJson } from "./api.js";
import { summarizeEntry } from "./entries.js";

const RECENT_ENTRY_COUNT = 10;
const MAX_EPOCH_COUNT = 100;
/** The node reads entries on the thread that votes, so one refresh stops after this much JSON. */
const MAX_REFRESH_BYTES = 1 << 20;

/** What is loaded of one history. A late response reaches only the instance that requested it. */
export class History {
  /** Newest first. */
  recent = [];
  /** By position. */
  decisions = new Map();
  isComplete = false;
  /** The error of the last refresh. */
  error = null;
  /** The position of each closed epoch's last entry, until the proofs and motions that end there are loaded. */
  #pendingEnds = [];
  #nextEpoch = 0;
  #remainingBytes = 0;

  async #loadSummary(position) {
    const known = this.decisions.get(position) ?? this.recent.find((summary) => summary.position === position);
    if (known) return known;
    const text = await fetchText(`v1/receipts/${position}`);
    this.#remainingBytes -= text.length;
    const summary = summarizeEntry(parseJson(text));
    if (summary.isDecision) this.decisions.set(position, summary);
    return summary;
  }

  async #loadRecentEntries({ ledger_size }) {
    const summaries = [];
    const firstPosition = Math.max(0, ledger_size - RECENT_ENTRY_COUNT);
    for (let position = ledger_size - 1; position >= firstPosition && this.#remainingBytes > 0; position--) {
      summaries.push(await this.#loadSummary(position));
    }
    this.recent = summaries;
  }

  /** The status names recent motions. Older changes of members are the last entries of their epochs. */
  async #loadDecisions({ decision_positions, epoch }) {
    const pendingEnds = this.#pendingEnds;
    this.isComplete = false;
    for (const position of decision_positions.toReversed()) {
      if (this.#remainingBytes <= 0) return;
      await this.#loadSummary(position);
    }
    this.#nextEpoch = Math.max(this.#nextEpoch, epoch - MAX_EPOCH_COUNT);
    if (this.#nextEpoch < epoch) {
      // A link of a later epoch would lead to entries that the history root of `status` does not cover.
      const links = (await fetchJson(`v1/epoch-links?first_epoch=${this.#nextEpoch}`)).slice(0, epoch - this.#nextEpoch);
      pendingEnds.push(...links.map((link) => link.certificate.header.ledger.size - 1));
      this.#nextEpoch += links.length;
    }
    while (pendingEnds.length && this.#remainingBytes > 0) {
      const position = pendingEnds.at(-1);
      const { isDecision } = await this.#loadSummary(position);
      pendingEnds.pop();
      if (isDecision && position > (pendingEnds.at(-1) ?? -1) + 1) pendingEnds.push(position - 1);
    }
    this.isComplete = !pendingEnds.length && this.#nextEpoch >= epoch;
  }

  async refreshEntries(status) {
    let lastError = null;
    for (const load of [this.#loadRecentEntries, this.#loadDecisions]) {
      this.#remainingBytes = MAX_REFRESH_BYTES;
      await load.call(this, status).catch((error) => (lastError = error));
    }
    this.error = lastError;
  }

  /** Returns the loaded proofs and motions that concern `bank`, newest first. */
  listDecisions(bank) {
    const summaries = [...this.decisions.values()].filter(({ banks }) => banks.includes(bank));
    return summaries.sort((left, right) => right.position - left.position);
  }
}

/** Returns true only if the node confirms that the history of `newStatus` holds every entry of that of `oldStatus`. */
export async function isHistoryExtended(oldStatus, newStatus) {
  const [{ ledger_size: old_size, history_root: old_root }, { ledger_size: new_size, history_root: new_root }] = [oldStatus, newStatus];
  if (old_size === 0) return true;
  if (old_size >= new_size) return old_size === new_size && old_root === new_root;
  try {
    return (await fetchJson(`v1/consistency-check?${new URLSearchParams({ old_size, old_root, new_size, new_root })}`)).is_consistent;
  } catch (error) {
    // Without an answer, the page keeps its last values and marks them as out of date.
    if (!error.code || error.code === "unauthorized") throw error;
    return false;
  }
}
