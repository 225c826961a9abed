// Members without a node, and a bank that is frozen, suspended and excluded at once.

import assert from "node:assert/strict";
import { CLIENT_CONFIG, GENESIS } from "./harness.js";

const NEW_BANK = "NEWBDEFF";
const NEW_CONFIG = ["--config", "new/client.toml"];
const LONG_ID = "W".repeat(35);

export async function testMembersWithoutNodes(cluster, ui) {
  await cluster.runMeridel("keys", "generate", "--bank", NEW_BANK, "--no-node", "--directory", "new");
  const fingerprint = (await ui.fetchOverview()).status.chain_id;
  await cluster.runMeridel("init", ...GENESIS, "--fingerprint", fingerprint, "--directory", "new");
  await cluster.passMotion("", "register", "new/member.json");
  await cluster.passMotion("", "fund", NEW_BANK, "EUR", "1.00");
  await ui.waitForText("#member-note", "apart from 1 without a node");

  cluster.writeFile("payment.csv", `creditor,currency,amount,reference,uetr\nB002ZZT0,EUR,1000000000.00,${LONG_ID},${crypto.randomUUID()}`);
  const date = new Date().toISOString().slice(0, 10);
  await cluster.runMeridel("submit", ...NEW_CONFIG, "payment.csv", "--batch-id", LONG_ID, "--date", date, "--queue");
  await ui.waitForText("#members li", /NEWBDEFF.*1 queued/);
  await ui.waitForText("#waiting-count", "1 queued");
  await ui.lookUpReceipt(LONG_ID, NEW_BANK, `Batch of ${NEW_BANK} ${LONG_ID}`);

  await cluster.runMeridel("queue", "cancel", ...NEW_CONFIG, "--batch-id", LONG_ID);
  await ui.lookUpReceipt("4", "", /Resolution of the queue of NEWBDEFF.*1 cancelled/);
  await ui.checkLayout("long-resolution");
  await ui.page.setViewportSize({ width: 1024, height: 800 });
  assert.ok(await ui.page.evaluate(() => document.getElementById("receipt").scrollWidth <= document.getElementById("receipt").clientWidth));
}

export async function testRestrictions(cluster, ui) {
  await cluster.passMotion("", "exclude", "B001ZZT0");
  await ui.waitForText("#bank_excluded", "it still pays, receives and reads");
  await cluster.runMeridel("freeze", ...CLIENT_CONFIG, "--key", "banks/B001ZZT0/keys/payment.key");
  for (const banner of ["#bank_excluded", "#bank_frozen"]) await ui.waitForText(banner, "it still receives and reads");
  await cluster.passMotion("", "suspend", "B001ZZT0");
  await ui.waitForText("#bank_suspended", "from or to B001ZZT0 is rejected.");
  assert.doesNotMatch(await ui.page.textContent("#problems"), /pays|receives|keeps its vote/);

  // After 100 later motions, the status no longer names that of a suspension.
  await cluster.passMotion("", "suspend", "B002ZZT0");
  const overview = await ui.fetchOverview();
  overview.status.decision_positions.pop();
  overview.status.ledger_size -= 1;
  await ui.page.route("**/v1/overview", (route) => route.fulfill({ json: overview }));
  await ui.page.reload();
  await ui.page.click('#members [data-value="B002ZZT0"]');
  await ui.waitForText("#member-history", "It is suspended.");
  await ui.page.click('[data-action="hide-member"]');
  await ui.page.locator("#member-history").waitFor({ state: "hidden" });
  assert.equal(await ui.page.evaluate(() => document.activeElement.dataset.value), "B002ZZT0");
  await ui.page.unrouteAll({ behavior: "ignoreErrors" });
}
