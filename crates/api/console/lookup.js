// The receipt lookup.

import { fetchJson } from "./api.js";
import { createElement, formatNumber, getElement, setChildren } from "./dom.js";
import { describeReceipt } from "./entries.js";

const MAX_BATCH_ID_CHARACTERS = 35;
/** The page writes 1,360, and other locales 1.360, 1 360 or 1'360. */
const POSITION_PATTERN = /^(\d+|\d{1,3}([,.'’\s])\d{3}(\2\d{3})*)$/;
const UNCONFIRMED_ENTRY_MESSAGE = "The node does not confirm that its history still holds this entry. Look it up again.";

class NotFoundError extends Error {}

let receipt = null;
let pageCount = 1;
let lookupCount = 0;
let clearCount = 0;

/** Throws an error whose message is for the user. */
async function fetchReceipt(key, debtorText, status) {
  const debtor = debtorText.toUpperCase().replace(/^(.{8})XXX$/, "$1");
  if (!key) throw new Error("Enter a position or a batch id.");
  if (!debtor && !POSITION_PATTERN.test(key)) throw new Error("A position is a whole number. For a batch id, enter its debtor's BIC too.");
  // `peers` omits the members without a node, and `allowances` has all.
  if (debtor && ![status, ...status.peers, ...status.allowances].some(({ bank }) => bank === debtor)) throw new Error(`No member has the BIC ${debtor}.`);
  const position = Number(key.replace(/\D/g, ""));
  const range = status.ledger_size ? `The last position is ${formatNumber(status.ledger_size - 1)}.` : "The ledger is empty.";
  const notFoundMessage = debtor
    ? `This node finds no recent batch of ${debtor} with this id. Check its case, or look an older batch up by position.`
    : `This node has no entry at this position. ${range}`;
  if (debtor ? [...key].length > MAX_BATCH_ID_CHARACTERS : !Number.isSafeInteger(position)) throw new NotFoundError(notFoundMessage);
  const path = debtor ? `v1/receipts?${new URLSearchParams({ debtor, batch_id: key })}` : `v1/receipts/${position}`;
  return fetchJson(path).catch(({ code, message }) => {
    if (code === "not_found") throw new NotFoundError(notFoundMessage);
    throw new Error(code ? `The node cannot look this up now: ${message}.` : "The node does not answer. Try again.");
  });
}

function showError(message) {
  receipt = null;
  setChildren("receipt", createElement("p", "danger", message));
}

/** `refreshStatus` updates the page's history root, and returns the status that holds it. */
export async function showReceipt(key, debtor, status, refreshStatus) {
  const [lookupNumber, oldClearCount] = [++lookupCount, clearCount];
  const fetchTrimmed = () => fetchReceipt(key.trim(), debtor, status);
  const fetchTrimmedIfAbsent = (error) => (error instanceof NotFoundError ? fetchTrimmed() : Promise.reject(error));
  // Outer spaces usually come from pasting, but can be part of a batch id.
  const request = debtor && key !== key.trim() ? fetchReceipt(key, debtor, status).catch(fetchTrimmedIfAbsent) : fetchTrimmed();
  const result = await request.catch((error) => error);
  // The page notices the loss of an entry only if its history root covers that entry.
  const { ledger_size } = result.position >= status.ledger_size ? await refreshStatus() : status;
  // A slow answer must not replace that of a later lookup.
  if (lookupNumber !== lookupCount) return;
  if (result instanceof Error) return showError(result.message);
  if (result.position >= ledger_size || clearCount !== oldClearCount) return showError(UNCONFIRMED_ENTRY_MESSAGE);
  [receipt, pageCount] = [result, 1];
  setChildren("receipt", ...describeReceipt(receipt, pageCount));
  getElement("receipt").scrollTop = 0;
}

/** Removes the receipt, and discards one that is in flight. */
export function clearReceipt() {
  clearCount++;
  if (receipt) showError(UNCONFIRMED_ENTRY_MESSAGE);
}

/** The button moves out of the viewport or disappears, so the first new row takes the focus. */
export function showMoreTransfers() {
  const listRows = () => getElement("receipt").querySelectorAll("tr");
  const oldRowCount = listRows().length;
  setChildren("receipt", ...describeReceipt(receipt, ++pageCount));
  const firstNewRow = listRows()[oldRowCount];
  firstNewRow.tabIndex = -1;
  firstNewRow.focus();
}
