// Figures and texts that must not claim more than the node knows, on four voters.

import assert from "node:assert/strict";
import { CLIENT_CONFIG, OPERATOR_TOKEN_PATH } from "./harness.js";

/** Runs `check` while the page gets real overviews that `edit` has changed. */
async function withEditedOverview(ui, edit, check) {
  await ui.page.route("**/v1/overview", async (route) => {
    const overview = await (await fetch(`${ui.origin}/v1/overview`)).json();
    edit(overview);
    await route.fulfill({ json: overview });
  });
  await check();
  await ui.page.unrouteAll({ behavior: "ignoreErrors" });
}

async function testUserText(cluster, ui) {
  await cluster.submitBatch("id\u2069\u202Eabc", [`B002ZZT0,EUR,1.00,a${"\u0301".repeat(60)}`]);
  await ui.lookUpReceipt("0", "", "1 of 1 settled");
  const layout = await ui.page.evaluate(() => {
    const [id, verdict] = ["p bdi", "p .badge"].map((selector) => document.querySelector(`#receipt ${selector}`).getBoundingClientRect());
    return { isVerdictAfterId: verdict.left >= id.right, overflow: getComputedStyle(document.querySelector("#receipt td bdi")).overflowY };
  });
  assert.deepEqual(layout, { isVerdictAfterId: true, overflow: "clip" });
}

/** The answer for the id with outer spaces is another real receipt. */
async function testIdWithSpaces(cluster, ui) {
  await cluster.submitBatch("spaced", ["B002ZZT0,EUR,1.00,INV-1"]);
  await ui.lookUpReceipt(" spaced ", "B001ZZT0", "Position 1 ");
  const json = await (await fetch(`${ui.origin}/v1/receipts/0`)).json();
  await ui.page.route((url) => url.searchParams.get("batch_id") === " spaced ", (route) => route.fulfill({ json }));
  await ui.lookUpReceipt(" spaced ", "B001ZZT0", "Position 0 ");
  await ui.page.route((url) => url.searchParams.get("batch_id") === " spaced ", (route) => route.abort());
  await ui.lookUpReceipt(" spaced ", "B001ZZT0", "The node does not answer");
  await ui.page.unrouteAll({ behavior: "ignoreErrors" });
}

async function testStartWithoutCommit(_, ui) {
  await ui.waitForGreenMarks(4);
  await withEditedOverview(ui, ({ status }) => Object.assign(status, { commit_age_ms: 0, counters: {} }), async () => {
    await ui.waitForFigures({ "quorum-margin": "no commit yet" });
    await ui.waitForGreenMarks(0);
  });
  await ui.waitForGreenMarks(4);
}

async function testShorterLedger(cluster, ui) {
  await cluster.passMotion("lost-motion", "fund", "B002ZZT0", "EUR", "5.00");
  await ui.page.click("#members [data-value=B002ZZT0]");
  await ui.waitForText("#member-history", "lost-motion");
  const edit = ({ status }) => Object.assign(status, { ledger_size: status.ledger_size - 1, decision_positions: [] });
  await withEditedOverview(ui, edit, () => ui.waitUntil(async () => !(await ui.page.textContent("body")).includes("lost-motion")));
}

/** A listener with TLS refuses every request without a valid token. */
async function testRevokedToken(cluster, ui) {
  await cluster.runMeridel("flag", "raise", "B003ZZT0", ...CLIENT_CONFIG);
  await ui.signIn(cluster.readFile(OPERATOR_TOKEN_PATH).trim(), "Signed in");
  await ui.waitForText("#flags", "B003ZZT0operator");
  await ui.page.route(/v1\/|metrics/, (route) => route.fulfill({ status: 401, json: { code: "unauthorized", message: "no valid token" } }));
  await ui.waitForText("#token-status", "no longer accepted");
  await ui.waitUntil(async () => !(await ui.page.textContent("#flags")).includes("B003ZZT0"));
  assert.ok(await ui.page.isVisible("#sign-out"), "nothing removes the entries that the token has loaded");
  await ui.page.unrouteAll({ behavior: "ignoreErrors" });
}

async function testMinuteAllowance(cluster, ui) {
  await cluster.passMotion("", "change-allowance", "10");
  const rows = Array(10_000).fill("B002ZZT0,EUR,9000000000.00,");
  // The limit ends with the minute, so the batch is repeated if the page has had no time to show it.
  await ui.waitUntil(async () => {
    await cluster.submitBatch(`failing-${Date.now()}`, rows).catch(({ stderr }) => assert.match(stderr, /for this minute/));
    await ui.waitForRefresh();
    return (await ui.page.textContent("#problems")).includes("did not settle");
  });
}

async function testOutage(cluster, ui) {
  for (const bank of ["B003ZZT0", "B004ZZT0"]) cluster.signalNode(bank, "SIGKILL");
  await assert.rejects(cluster.runMeridel("status", ...CLIENT_CONFIG, "--timeout-s", "2"));
  await ui.waitForRefresh();
  assert.match(await ui.page.textContent("#waiting-count"), /^0 unordered/);
}

async function testDownload(cluster, ui) {
  await cluster.submitBatch("downloaded", ["B002ZZT0,EUR,1.00,INV-2"]);
  const signalPeers = (signal) => ["B002ZZT0", "B003ZZT0", "B004ZZT0"].forEach((bank) => cluster.signalNode(bank, signal));
  cluster.signalNode("B001ZZT0", "SIGKILL");
  await ui.waitForText("#no_status", "out of date");
  signalPeers("SIGSTOP");
  try {
    cluster.deleteData("B001ZZT0");
    cluster.startNode("B001ZZT0");
    await ui.waitForText("#recent", "This node has no entry yet");
    await ui.waitForText("#rate", /^0 entries/);
    await ui.page.evaluate(() => {
      const rate = document.getElementById("rate");
      window.changedRates = [];
      new MutationObserver(() => changedRates.push(rate.textContent)).observe(rate, { subtree: true, childList: true });
    });
  } finally {
    signalPeers("SIGCONT");
  }
  await ui.waitForText("#recent", "downloaded");
  await ui.waitForRefresh();
  assert.deepEqual(await ui.page.evaluate(() => changedRates.filter((text) => /[1-9]/.test(text))), []);
}

export async function testTruthfulness(cluster, ui) {
  const steps = [testUserText, testIdWithSpaces, testStartWithoutCommit, testShorterLedger, testRevokedToken, testDownload, testMinuteAllowance, testOutage];
  for (const step of steps) await step(cluster, ui);
}
