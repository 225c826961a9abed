// Takes five voters through payments, mistyped input, motions, an exclusion and a halt.

import assert from "node:assert/strict";
import { CLIENT_CONFIG, OPERATOR_TOKEN_PATH } from "./harness.js";

const MARKUP = "<img src=x onerror=alert(1)>";

async function testPayments(cluster, ui) {
  // A client that waits long also asks another node, and the page's node then measures no latency.
  const [configPath, { stream }] = [CLIENT_CONFIG[1], cluster.nodes.get("B001ZZT0").addresses];
  const config = cluster.readFile(configPath);
  cluster.writeFile(configPath, `${config}\n[[nodes]]\nbank = "B001ZZT0"\nstream = "${stream}"\n`);
  await ui.waitForText("#rate", /^0 entries/);
  // Each figure shows one payment only briefly, so the page records its values.
  await ui.page.evaluate(() => {
    window.shownFigures = [];
    for (const element of document.querySelectorAll("#rate, #latency")) {
      new MutationObserver(() => shownFigures.push(element.textContent)).observe(element, { subtree: true, childList: true });
    }
  });
  await cluster.submitBatch(MARKUP, [`B002ZZT0,EUR,1250.05,${MARKUP}`, "B003ZZT0,JPY,999999999999999999,INV-2"]);
  for (const pattern of [/^(?!0 )[\d.]+ entries\/s$/, /^p50 [\d.,]+ ms · p99 [\d.,]+ ms$/]) {
    await ui.waitUntil(async () => (await ui.page.evaluate(() => shownFigures)).some((text) => pattern.test(text)));
  }
  cluster.writeFile(configPath, config);
  await ui.lookUpReceipt(MARKUP, "b001zzt0xxx", `Batch of B001ZZT0 ${MARKUP} 1 of 2 settled`);
  await ui.waitForText("#receipt tr:nth-child(2)", "999,999,999,999,999,999 JPYINV-2");
  await ui.waitForText("#receipt tr:nth-child(3)", /1,250.05 EUR<img.*settled$/);
  await ui.checkLayout("payment");

  const rows = Array.from({ length: 450 }, (_, index) => `B002ZZT0,EUR,${index === 430 ? "9000000000.00" : "0.01"},ROW-${index + 1}`);
  await cluster.submitBatch("large", rows);
  await ui.waitForText("#recent li:first-child", "449 of 450 settled");
  await ui.tabTo("#recent li:first-child button");
  await ui.page.keyboard.press("Enter");
  await ui.waitForText("#receipt:focus tr:nth-child(2)", /^431B002ZZT0.*ROW-431.*insufficient funds$/);
  for (const remainingCount of [250, 50]) {
    await ui.waitForText("#receipt button", `${remainingCount} left`);
    await ui.tabTo("#receipt button");
    await ui.page.keyboard.press("Space");
  }
  await ui.waitForText("#receipt tr:last-child", "ROW-450");
}

async function testRejectionOrder(ui) {
  // `meridel submit` refuses such a batch, so the receipt is a real one with other outcomes.
  await ui.page.route("**/v1/receipts?*", async (route) => {
    const receipt = await (await route.fetch()).json();
    receipt.entry.body.batch.result.executed.splice(0, 3, "atomic_batch_rejected", "duplicate_uetr", "repeated_uetr");
    await route.fulfill({ json: receipt });
  }, { times: 1 });
  await ui.lookUpReceipt("large", "B001ZZT0", /duplicate UETR: settled earlier.*UETR repeated in the batch.*insufficient funds.*atomic batch rejected/);
}

async function testMistypedLookups(ui) {
  const cases = [
    ["7", "", "no entry at this position. The last position is 1."],
    ["1,36", "", "A position is a whole number."],
    ["1,360", "", "no entry at this position"],
    ["0.5", "", "A position is a whole number."],
    ["0 001", "", "Position 1 "],
    ["-1", "", "A position is a whole number."],
    ["99999999999999999999999", "", "no entry at this position"],
    [" ", "", "Enter a position or a batch id."],
    ["large", "B001", "No member has the BIC B001."],
    ["LARGE", "B001ZZT0", "no recent batch of B001ZZT0 with this id"],
    ["large", "../flags", "No member has the BIC ../FLAGS."],
    ["x".repeat(100_000), "B002ZZT0", "no recent batch of B002ZZT0 with this id"],
  ];
  for (const [key, debtor, expectedText] of cases) await ui.lookUpReceipt(key, debtor, expectedText);
}

async function testTokens(cluster, ui) {
  await cluster.runMeridel("flag", "raise", "B003ZZT0", ...CLIENT_CONFIG);
  await ui.waitForText("#flags", /Sign in with the operator token.*no evidence/);
  await ui.signIn(cluster.readFile(OPERATOR_TOKEN_PATH).trim(), "Signed in with the operator token");
  await ui.waitForText("#flags tr", /B003ZZT0operatordismissed: no evidence/);
  cluster.writeFile(OPERATOR_TOKEN_PATH, "a".repeat(64));
  cluster.signalNode("B001ZZT0", "SIGHUP");
  await ui.waitForText("#token-status", "no longer accepted");
  await ui.waitForText("#flags", "Sign in with the operator token");
  await ui.signIn("ключ", "not one of this node's tokens");
  await ui.signIn("a".repeat(64), "Signed in");
  // Everything that follows must appear in spite of this token, and the operator stays signed in.
  await ui.signIn("wrong", "not one of this node's tokens. Signed in with the operator token");
  await cluster.runMeridel("flag", "raise", "B002ZZT0", ...CLIENT_CONFIG);
  await ui.waitForText("#flags tr", "B002ZZT0operator");
}

async function testMotions(cluster, ui) {
  const [votingKey] = Object.values(JSON.parse(cluster.readFile("genesis.json")).members[1].voting_key.key);
  const motions = [
    [["fund", "B002ZZT0", "EUR", "-1250.05"], "withdraw 1,250.05 EUR from B002ZZT0"],
    [["fund", "B002ZZT0", "JPY", "9007199254740993"], "fund B002ZZT0 with 9,007,199,254,740,993 JPY"],
    [["change-limit", "B002ZZT0", "JPY", "9007199254740993"], "credit limit of B002ZZT0 to 9,007,199,254,740,993 JPY"],
    [["change-allowance", "2048"], "daily allowance of every bank without its own to 2,048 MiB"],
    [["declare-key-stolen", "B002ZZT0", votingKey], /rejected: no such keyMotion to declare voting key \w{16}… of B002ZZT0 stolen/],
  ];
  for (const [action] of motions) await cluster.passMotion("", ...action);
  for (const [, expectedText] of motions) await ui.waitForText("#recent li", expectedText);
}

/** Shows the entries that a healthy new ledger cannot produce, as changed copies of a real motion's receipt. */
async function testRareDecisions(ui) {
  const decision = { applied: { excluded: [] } };
  const buildMotion = (action) => ({ motion: { motion: { motion: { action, note: "" } }, decision } });
  const cases = [
    [buildMotion({ upgrade_rules: { version: 2 } }), "Motion to start version 2 of the ledger's rules"],
    [buildMotion({ reset_time: { from_ms: Date.UTC(2100, 0), to_ms: 0 } }), "back from 2100-01-01 00:00:00 to 1970-01-01 00:00:00 UTC"],
    [{ proof: { proof: { offender: "B003ZZT0" }, decision } }, "Proof that B003ZZT0 signed conflicting statements"],
  ];
  const receipt = await (await fetch(`${ui.origin}/v1/receipts/2`)).json();
  let json;
  await ui.page.route("**/v1/receipts/1000", (route) => route.fulfill({ json }));
  for (const [body, expectedText] of cases) {
    json = { ...receipt, entry: { ...receipt.entry, body } };
    await ui.lookUpReceipt("1,000", "", expectedText);
  }
}

async function testExclusions(cluster, ui) {
  await cluster.passMotion(MARKUP, "exclude", "B005ZZT0");
  await ui.waitForFigures({ epoch: 1, "voter-count": 4, "fault-bound": 1, quorum: 3, "exclusions-left": 0 });
  await ui.waitForText("#members li", /B005ZZT0excluded.*by motion\d{4}-\d\d-\d\d \d\d:\d\d UTC/);
  await cluster.passMotion("", "exclude", "B004ZZT0");
  await ui.waitForText("#halted.danger", /the exclusion of B004ZZT0 was refused: it would have left 3 of the 4 voters at that time.*pass a motion/);
  assert.match(await ui.page.title(), /^The ledger is halted/);
  for (const bank of ["B004ZZT0", "B005ZZT0"]) cluster.signalNode(bank, "SIGKILL");
  await ui.waitForText("#members li", "B004ZZT0exclusion refused · disconnectedby motion");
  await ui.waitForText("#members li", "B005ZZT0excluded · disconnectedby motion");

  await ui.tabTo("#members [data-value=B002ZZT0]");
  // The focus must survive refreshes.
  await ui.waitForRefresh();
  await ui.page.keyboard.press("Enter");
  await ui.waitForText("#member-history:focus", /History of B002ZZT0.*of 2,048 MiB.*stolen.*credit limit.*fund.*withdraw/);
  await ui.lookUpReceipt("0", "", "1 of 2 settled");
  await ui.page.emulateMedia({ colorScheme: "dark" });
  await ui.checkLayout("halted", "The ledger is halted");
  await ui.waitForGreenMarks(0);

  // Once a motion has expired, the status no longer names it, and the epoch links lead to it.
  await ui.page.route("**/v1/overview", async (route) => {
    const overview = await (await route.fetch()).json();
    Object.assign(overview.status, { decision_positions: [], ledger_size: 0 });
    await route.fulfill({ json: overview });
  });
  await ui.page.reload();
  await ui.page.click("#members [data-value=B005ZZT0]");
  await ui.waitForText("#member-history li", `applied, excludes B005ZZT0Motion to exclude B005ZZT0 ${MARKUP}`);
  await ui.page.unrouteAll({ behavior: "ignoreErrors" });
}

async function testControls(cluster, ui) {
  for (const action of ["suspend", "freeze"]) await cluster.passMotion("", action, "B001ZZT0");
  await ui.waitForText("#members li", /frozen at position \d+suspended/);
  for (const text of ["This bank is frozen", "This bank is suspended", "freeze the debits of B001ZZT0", "suspend the debits and credits of B001ZZT0"]) {
    await ui.waitForText("body", text);
  }
}

export async function testEntries(cluster, ui) {
  await ui.waitForFigures({ epoch: 0, "voter-count": 5, "fault-bound": 1, quorum: 4, "exclusions-left": 1, phase: "voting" });
  assert.equal(await ui.page.locator("#members li").count(), 5);
  await ui.waitForText("#recent", "The ledger is empty.");
  await testPayments(cluster, ui);
  await testRejectionOrder(ui);
  await testMistypedLookups(ui);
  await testTokens(cluster, ui);
  await testMotions(cluster, ui);
  await testRareDecisions(ui);
  await testExclusions(cluster, ui);
  await testControls(cluster, ui);
  assert.equal(await ui.page.locator("main img").count(), 0);
}
