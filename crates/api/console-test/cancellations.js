// The entries that stop a payment instead of moving money.

import assert from "node:assert/strict";
import { CLIENT_CONFIG } from "./harness.js";

const DAY_MS = 86_400_000;
const CANCELLATION = { batches: [{ key: "ab".repeat(16), first_date: "2026-01-01", last_date: "2026-01-13" }] };

/** Encodes `text` as a Borsh string, in hexadecimal. */
function encodeString(text) {
  const length = Buffer.alloc(4);
  length.writeUInt32LE(Buffer.byteLength(text));
  return Buffer.concat([length, Buffer.from(text)]).toString("hex");
}

async function testLateRefusal(cluster, ui) {
  const date = new Date(Date.now() - 21 * DAY_MS).toISOString().slice(0, 10);
  cluster.writeFile("late.csv", "creditor,currency,amount\nB002ZZT0,EUR,1.00");
  await assert.rejects(cluster.runMeridel("submit", ...CLIENT_CONFIG, "late.csv", "--batch-id", "late", "--date", date), { code: 4 });
  await ui.page.locator("#recent li button").filter({ hasText: "Late refusal by B001ZZT0" }).click();
  await ui.waitForText("#receipt", /recorded, moves no money.*B001ZZT0 has refused a payment that came too late/);
  assert.doesNotMatch(await ui.page.textContent("#receipt"), /Dated|Creditor/);
  await ui.checkLayout("late-refusal");
}

/** The other kinds are changed copies of that receipt. */
async function testOtherKinds(ui) {
  const receipt = await (await fetch(`${ui.origin}/v1/receipts/0`)).json();
  const { batch: signed, result: executed } = receipt.entry.body.batch;
  const buildWithdrawal = (message) => ({ min_ledger_size: 1200, message });
  const cases = [
    [buildWithdrawal(""), undefined, executed, /Revocation by B001ZZT0.*before the ledger had 1,200 entries/],
    [undefined, CANCELLATION, "expired", /Cancellation by B001ZZT0.*expired: no effect.*stops nothing\.Only/],
    [buildWithdrawal("ffffffff00"), undefined, executed, /Withdrawal by B001ZZT0\s+recorded/],
    [buildWithdrawal("00"), undefined, "conflict", /Withdrawal by B001ZZT0\s+conflict: no effect/],
    [buildWithdrawal(`${encodeString("<b>März-7")}00`), CANCELLATION, executed, /Withdrawal by B001ZZT0 <b>März-7 .*2026-01-01 to 2026-01-13(ab){16}/],
  ];
  // One route serves all cases: the removal of an expired one can race with the next request.
  let json;
  await ui.page.route("**/v1/receipts/1000", (route) => route.fulfill({ json }));
  for (const [withdrawal, cancellation, result, expectedText] of cases) {
    const body = { batch: { batch: { ...signed, batch: { ...signed.batch, withdrawal, cancellation } }, result } };
    json = { ...receipt, entry: { ...receipt.entry, body } };
    await ui.lookUpReceipt("1000", "", expectedText);
  }
  await ui.checkLayout("withdrawal");
  const transfers = [{ creditor: "B002ZZT0", currency: "EUR", amount: 100 }];
  const delivery = { ...signed.batch, withdrawal: undefined, cancellation: undefined, transfers, message: "00".repeat(1200) };
  json = { ...receipt, entry: { ...receipt.entry, body: { batch: { batch: { ...signed, batch: delivery }, result: { executed: ["settled"] } } } } };
  await ui.lookUpReceipt("1000", "", /with an encrypted message of 1,200 bytes for B002ZZT0/);
}

export async function testCancellations(cluster, ui) {
  await testLateRefusal(cluster, ui);
  await testOtherKinds(ui);
}
