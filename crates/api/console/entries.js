// The text of entries: batches, resolutions, proofs and motions.

import { createBadge, createButton, createElement, createNote, createTable, createUserText } from "./dom.js";
import { formatBytes, formatName, formatNumber, formatTime, splitVariant } from "./dom.js";

const TRANSFER_PAGE_SIZE = 200;
const MAX_BATCH_ID_BYTES = 4 * 35;
const OUTCOME_TEXTS = {
  duplicate_uetr: "duplicate UETR: settled earlier",
  repeated_uetr: "UETR repeated in the batch",
  conflict: "conflict: batch id already used",
  waiting_uetr: "UETR of a waiting transfer",
};

let exponents = new Map();

export function setCurrencies(currencies) {
  exponents = new Map(currencies.map(({ code, exponent }) => [code, exponent]));
}

function formatAmount(digits, currency) {
  const exponent = exponents.get(currency);
  if (exponent === undefined) return `${digits} minor units of ${currency}`;
  const padded = digits.padStart(exponent + 1, "0");
  const major = BigInt(padded.slice(0, padded.length - exponent)).toLocaleString("en-US");
  return `${major}${exponent ? `.${padded.slice(-exponent)}` : ""} ${currency}`;
}

const ACTION_FORMATTERS = {
  exclude: ({ bank }) => `exclude ${bank}`,
  withdraw_exclusion: ({ bank }) => `withdraw the refused exclusion of ${bank}`,
  register: ({ member }) => `register ${member.bank} as an observer`,
  admit: ({ member }) => `admit ${member.bank} as a voter`,
  readmit: ({ bank }) => `readmit ${bank} with a new voting key`,
  replace_voting_key: ({ bank }) => `replace the voting key of ${bank}`,
  replace_voting_key_in_epoch: ({ bank }) => `replace the voting key of ${bank}`,
  replace_key: ({ bank, role }) => `replace the ${role} key of ${bank}`,
  change_addresses: ({ bank, addresses: { peer, stream, http } }) =>
    `change the addresses of ${bank} to ${peer ? `peer ${peer}, stream ${stream}, http ${http}` : "no node"}`,
  fund: ({ bank, currency, amount }) =>
    amount.startsWith("-")
      ? `withdraw ${formatAmount(amount.slice(1), currency)} from ${bank}`
      : `fund ${bank} with ${formatAmount(amount, currency)}`,
  change_limit: ({ bank, currency, credit_limit }) => `set the credit limit of ${bank} to ${formatAmount(credit_limit, currency)}`,
  freeze: ({ bank }) => `freeze the debits of ${bank}`,
  unfreeze: ({ bank, position }) => `end the freeze of ${bank} from position ${position}`,
  suspend: ({ bank }) => `suspend the debits and credits of ${bank}`,
  reinstate: ({ bank }) => `end the suspension of ${bank}`,
  upgrade_rules: ({ version }) => `start version ${version} of the ledger's rules`,
  change_allowance: ({ bank, daily_bytes }) =>
    `set the daily allowance of ${bank ?? "every bank without its own"} to ${formatBytes(daily_bytes)}`,
  declare_key_stolen: ({ bank, key, replacement }) =>
    `declare voting key ${splitVariant(key)[1].slice(0, 16)}… of ${bank} stolen${replacement ? " and replace it" : ""}, which voids every proof under it`,
  reset_time: ({ from_ms, to_ms }) => `turn ledger time back from ${formatTime(from_ms)} to ${formatTime(to_ms)} UTC`,
};

/** A conflict or an expired batch has one result, which stands for every transfer. */
function listOutcomes({ batch: { batch }, result }) {
  const [resultName, outcomes] = splitVariant(result);
  return outcomes ?? batch.transfers.map(() => resultName);
}

const getOutcomeTone = (outcome) => ({ settled: "good", queued: "neutral" })[outcome] ?? "danger";
const createOutcomeBadge = (outcome) => createBadge(getOutcomeTone(outcome), OUTCOME_TEXTS[outcome] ?? formatName(outcome));

/** Returns the verdict and the tone of a batch or a resolution. */
function summarizeOutcomes(outcomes) {
  const [settledCount, queuedCount] = ["settled", "queued"].map((expected) => outcomes.filter((outcome) => outcome === expected).length);
  return {
    verdict: `${formatNumber(settledCount)} of ${formatNumber(outcomes.length)} settled${queuedCount ? `, ${formatNumber(queuedCount)} queued` : ""}`,
    tone: settledCount + queuedCount < outcomes.length ? "danger" : queuedCount ? "neutral" : "good",
  };
}

function getCancellationKind({ withdrawal, cancellation, cancelled_position }) {
  if (cancelled_position !== undefined) return { title: "Queue cancellation", text: `has cancelled the waiting transfers of position ${cancelled_position}` };
  if (!withdrawal) return { title: "Cancellation", text: "has cancelled a payment" };
  if (withdrawal.message) return { title: "Withdrawal", text: "has withdrawn the payment with this batch id" };
  if (cancellation || !withdrawal.min_ledger_size) return { title: "Late refusal", text: "has refused a payment that came too late to settle" };
  return { title: "Revocation", text: `has revoked what its journals signed before the ledger had ${formatNumber(withdrawal.min_ledger_size)} entries` };
}

/** A gateway's `message` starts with the batch id as a Borsh string. The ledger does not check that. */
function parseWithdrawnId(message) {
  const bytes = Uint8Array.from(message.slice(0, 2 * (4 + MAX_BATCH_ID_BYTES)).match(/../g) ?? [], (digits) => parseInt(digits, 16));
  const length = bytes.length >= 4 ? new DataView(bytes.buffer).getUint32(0, true) : 0;
  return 4 + length <= bytes.length ? new TextDecoder().decode(bytes.subarray(4, 4 + length)) : "";
}

/** A batch without transfers stops other batches of its debtor. Its own id is a hash, which says nothing. */
function summarizeCancellation({ batch: { batch }, result }) {
  const { debtor, withdrawal } = batch;
  const hasEffect = typeof result !== "string";
  return {
    subject: `${getCancellationKind(batch).title} by ${debtor}`,
    userText: withdrawal && parseWithdrawnId(withdrawal.message),
    verdict: hasEffect ? "recorded, moves no money" : `${result}: no effect`,
    tone: hasEffect ? "neutral" : "danger",
    banks: [debtor],
    excluded: [],
  };
}

const isCancellation = ({ batch: { batch } }) => batch.transfers.length === 0;

function summarizeBatch(body) {
  if (isCancellation(body)) return summarizeCancellation(body);
  const [{ debtor, batch_id }, { verdict, tone }] = [body.batch.batch, summarizeOutcomes(listOutcomes(body))];
  const prefix = typeof body.result === "string" ? `${body.result}: ` : "";
  return {
    subject: `Batch of ${debtor}`,
    userText: batch_id,
    verdict: prefix + verdict,
    tone,
    banks: [debtor],
    excluded: [],
  };
}

function summarizeResolution({ transfers }) {
  const debtors = [...new Set(transfers.map(({ debtor }) => debtor))];
  const outcomes = transfers.map(({ outcome }) => outcome);
  const { verdict, tone } = summarizeOutcomes(outcomes);
  const describeCause = (cause) => `${formatNumber(outcomes.filter((outcome) => outcome === cause).length)} ${formatName(cause)}`;
  const causes = [...new Set(outcomes)].filter((outcome) => outcome !== "settled").map(describeCause);
  return {
    subject: debtors.length === 1 ? `Resolution of the queue of ${debtors[0]}` : `Resolution of the queues of ${formatNumber(debtors.length)} banks`,
    verdict: [verdict, ...causes].join(", "),
    tone,
    banks: debtors,
    excluded: [],
  };
}

function summarizeDecision({ proof, motion, decision }) {
  const [name, detail] = splitVariant(decision);
  const [action, fields] = motion ? splitVariant(motion.motion.action) : [];
  const excluded = detail.excluded ?? [];
  const verdicts = {
    applied: () => (excluded.length ? `applied, excludes ${excluded.join(", ")}` : "applied"),
    refused: () => `refused: fewer than ${detail.required_count} voters would remain`,
    rejected: () => `rejected: ${formatName(detail)}`,
  };
  return {
    subject: proof ? `Proof that ${proof.offender} signed conflicting statements` : `Motion to ${ACTION_FORMATTERS[action](fields)}`,
    userText: motion?.motion.note,
    verdict: verdicts[name](),
    tone: name === "applied" && !excluded.length ? "good" : "danger",
    banks: [proof?.offender ?? fields.bank ?? fields.member?.bank, ...excluded],
    excluded,
    // Any other motion only makes room for an exclusion that was refused earlier.
    cause: proof ? "by proof" : action === "exclude" ? "by motion" : "after a halt",
  };
}

/** Returns what a list shows of an entry, without its transfers. `banks` are the members that it concerns. */
export function summarizeEntry({ position, entry }) {
  const [kind, body] = splitVariant(entry.body);
  const summarizeBody = { batch: summarizeBatch, resolution: summarizeResolution }[kind] ?? summarizeDecision;
  return { position, isDecision: summarizeBody === summarizeDecision, timeMs: entry.time_ms, ...summarizeBody(body) };
}

export function createEntryList(summaries) {
  const items = summaries.map(({ position, timeMs, subject, userText, verdict, tone }) => {
    const time = createElement("span", "muted", `Position ${position} · ${formatTime(timeMs)} UTC`);
    const text = createElement("span", "subject", createElement("b", "", subject), " ", createUserText(userText));
    return createElement("li", "", createButton("show-receipt", position, time, createBadge(tone, verdict), text));
  });
  return createElement("ul", "entries", ...items);
}

/** Lists `pageCount` pages of the transfers with `outcomes`, the rejected ones first. `describeRow` takes an index. */
function createTransferTable(headings, outcomes, pageCount, describeRow) {
  // The transfer that failed an atomic batch comes before those that it took along.
  const getRank = (index) => ({ settled: 2, queued: 1, atomic_batch_rejected: 1 })[outcomes[index]] ?? 0;
  const indexes = [...outcomes.keys()].sort((left, right) => getRank(left) - getRank(right));
  const rows = indexes.slice(0, pageCount * TRANSFER_PAGE_SIZE).map((index) => [...describeRow(index), createOutcomeBadge(outcomes[index])]);
  const remainingCount = outcomes.length - rows.length;
  return [
    createTable([...headings, "Creditor", "Amount", "Reference", "Outcome"], rows),
    remainingCount ? createButton("show-more", "", `Show more (${formatNumber(remainingCount)} left)`) : "",
  ];
}

function describeTransfer({ creditor, amount, currency, reference, uetr }) {
  return [creditor, formatAmount(amount, currency), createElement("span", "", createUserText(reference), uetr ? createElement("code", "", uetr) : "")];
}

const describeTrade = ({ trade_id, receive_amount, receive_currency }) => [
  " · leg of trade ",
  createUserText(trade_id),
  ` for ${formatAmount(receive_amount, receive_currency)}`,
];

function describeBatch(body, pageCount) {
  const [{ transfers, atomic, date, predecessor, not_before_ms, message, queue, trade }, outcomes] = [body.batch.batch, listOutcomes(body)];
  const conditions = [`Dated ${date}`, atomic ? " · atomic" : ""];
  if (not_before_ms !== undefined) conditions.push(` · not before ${formatTime(not_before_ms)} UTC`);
  if (predecessor !== undefined) conditions.push(" · after batch ", createUserText(predecessor));
  if (message !== undefined) conditions.push(` · with an encrypted message of ${formatNumber(message.length / 2)} bytes for ${transfers[0].creditor}`);
  if (queue !== undefined) conditions.push(` · may wait with ${queue} priority`);
  if (trade !== undefined) conditions.push(...describeTrade(trade));
  return [
    createElement("p", "muted", ...conditions),
    outcomes.includes("queued") ? createNote("A queued transfer may have ended since: a later resolution has its final outcome, which meridel lookup finds.") : "",
    ...createTransferTable(["Transfer"], outcomes, pageCount, (index) => [String(index + 1), ...describeTransfer(transfers[index])]),
  ];
}

function describeResolution({ transfers }, pageCount) {
  const describeRow = (index) => {
    const { debtor, batch_id, batch_position, transfer_index, transfer, trade } = transfers[index];
    const origin = [createUserText(batch_id), ` · position ${batch_position}, transfer ${transfer_index + 1}`, ...(trade ? describeTrade(trade) : [])];
    return [createElement("span", "", ...origin), debtor, ...describeTransfer(transfer)];
  };
  const outcomes = transfers.map(({ outcome }) => outcome);
  return createTransferTable(["Batch", "Debtor"], outcomes, pageCount, describeRow);
}

function describeCancellation({ batch: { batch }, result }) {
  const { debtor, batch_id, cancellation } = batch;
  const hasEffect = typeof result !== "string";
  const limit = batch.cancelled_position === undefined ? "A copy that the ledger ordered" : "A transfer that ended";
  const effect = hasEffect ? `${limit} before this entry stays as it is.` : "This entry stops nothing.";
  const rows = cancellation?.batches.map(({ key, first_date, last_date }) => [`${first_date} to ${last_date}`, createElement("code", "", key)]);
  return [
    createElement("p", "", `${debtor} ${getCancellationKind(batch).text}. ${effect}`),
    rows && hasEffect ? createTable(["Stops copies dated", "Hash of id and transfers"], rows) : "",
    createElement("p", "muted", batch.cancelled_position === undefined ? "Only the debtor has the transfers. " : "", "The id of this entry is ", createUserText(batch_id), "."),
  ];
}

/** Lists `pageCount` pages of the entry's transfers, the rejected ones first. */
export function describeReceipt(receipt, pageCount) {
  const { position, timeMs, subject, userText, verdict, tone } = summarizeEntry(receipt);
  const { entry, certificate } = receipt;
  const { batch, resolution } = entry.body;
  return [
    createNote(`Position ${position} · epoch ${entry.epoch} · ${formatTime(timeMs)} UTC · ${certificate.votes.signers.length} signers`),
    createElement("p", "", createElement("b", "", subject), " ", createUserText(userText), " ", createBadge(tone, verdict)),
    ...(!batch ? [] : isCancellation(batch) ? describeCancellation(batch) : describeBatch(batch, pageCount)),
    ...(resolution ? describeResolution(resolution, pageCount) : []),
  ];
}
