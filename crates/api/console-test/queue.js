// Waiting transfers, their resolution and their cancellation.

import assert from "node:assert/strict";

const getConfig = (bank) => ["--config", `banks/${bank}/client.toml`];

function submitRows(cluster, debtor, batchId, rows, ...options) {
  cluster.writeFile("payment.csv", ["creditor,currency,amount", ...rows].join("\n"));
  const date = new Date().toISOString().slice(0, 10);
  return cluster.runMeridel("submit", ...getConfig(debtor), "payment.csv", "--batch-id", batchId, "--date", date, ...options);
}

export async function testQueue(cluster, ui) {
  await submitRows(cluster, "B001ZZT0", "<i>out", ["B002ZZT0,EUR,2000000000.00", "B003ZZT0,EUR,9000000000.00"], "--queue", "--priority", "urgent");
  await ui.waitForText("#members li", /B001ZZT0.*2 queued/);
  await ui.waitForText("#waiting-count", "2 queued");
  await ui.lookUpReceipt("0", "", /0 of 2 settled, 2 queued.*may wait with urgent priority.*a later resolution has its final outcome/);

  await submitRows(cluster, "B002ZZT0", "back", ["B001ZZT0,EUR,2000000000.00"], "--queue");
  await ui.waitForText("#recent li", /2 of 2 settled.*Resolution of the queues of 2 banks/);
  await ui.lookUpReceipt("2", "", /<i>out · position 0, transfer 1B001ZZT0B002ZZT02,000,000,000.00 EURsettled/);
  await ui.checkLayout("resolution");

  await cluster.runMeridel("queue", "cancel", ...getConfig("B001ZZT0"), "--batch-id", "<i>out");
  await ui.lookUpReceipt("3", "", /Queue cancellation by B001ZZT0.*the waiting transfers of position 0/);
  await ui.lookUpReceipt("4", "", /Resolution of the queue of B001ZZT0.*0 of 1 settled.*position 0, transfer 2.*cancelled/);
  await ui.waitForText("#recent li", "0 of 1 settled, 1 cancelled");
  const terms = ["--trade-id", "<b>FX", "--receive-currency", "USD", "--receive-amount", "9999999999999999.99"];
  await submitRows(cluster, "B003ZZT0", "leg", ["B001ZZT0,EUR,1.00"], ...terms);
  await ui.lookUpReceipt("5", "", /leg of trade <b>FX for 9,999,999,999,999,999.99 USD/);
  await ui.waitForText("#members li", /B003ZZT0.*1 queued/);

  await ui.page.locator("#members li button").filter({ hasText: "B001ZZT0" }).click();
  await ui.waitForText("#member-history", /No recent proof or motion/);
  const metrics = await (await fetch(`${ui.origin}/metrics`)).text();
  assert.match(metrics, /^meridel_ledger_waiting_transfers 1(\.0)?$/m);
}
