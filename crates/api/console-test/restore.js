// Puts old copies of every node's data back while a tab is open, so that the history loses entries and then grows past them.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { join } from "node:path";
import { PHONE_VIEWPORT } from "./harness.js";

const PAYMENT_ROWS = ["B002ZZT0,EUR,1.00,INV-1"];

/** `keptCount` new entries take the positions of two lost ones, before the page's node starts. */
async function testLostEntries(cluster, ui, keptCount) {
  const banks = [...cluster.nodes.keys()];
  const [ownBank, ...peerBanks] = banks;
  const getPath = (bank, name) => join(cluster.directory, "banks", bank, name);
  const [lostNote, copyName] = [`lost-${keptCount}`, `copy-${keptCount}`];
  await cluster.stopNodes(banks);
  for (const bank of banks) {
    cpSync(getPath(bank, "data"), getPath(bank, copyName), { recursive: true });
    cluster.startNode(bank);
  }
  await cluster.waitForNodes(banks);
  for (const suffix of ["first", "second"]) await cluster.passMotion(`${lostNote}-${suffix}`, "fund", "B002ZZT0", "EUR", "5.00");
  await ui.waitUntil(async () => {
    await ui.page.click("#show-newest");
    return (await ui.page.textContent("#recent")).includes(`${lostNote}-second`);
  });
  await ui.page.click("#recent li:first-child button");
  await ui.waitForText("#receipt", `${lostNote}-second`);
  await ui.page.click("#members [data-value=B002ZZT0]");
  await ui.waitForText("#member-history", `${lostNote}-second`);
  const oldSize = (await ui.fetchOverview()).status.ledger_size;

  await cluster.stopNodes(banks);
  for (const bank of banks) {
    cluster.deleteData(bank);
    cpSync(getPath(bank, copyName), getPath(bank, "data"), { recursive: true });
  }
  for (const bank of peerBanks) cluster.startNode(bank);
  await cluster.waitForNodes(peerBanks);
  for (let index = 0; index < keptCount; index++) await cluster.submitBatch(`kept-${keptCount}-${index}`, PAYMENT_ROWS);
  // The node usually catches up between two refreshes. This makes that certain, so the page never sees a shorter ledger.
  await ui.page.route("**/v1/overview", (route) => route.abort());
  // An outage can be shorter than the refresh interval. Only after this banner does its absence prove a refresh.
  await ui.waitForText("#no_status", "The node does not answer");
  cluster.startNode(ownBank);
  await cluster.waitForNodes([ownBank]);
  const newSize = oldSize - 2 + keptCount;
  await ui.waitUntil(async () => (await ui.fetchOverview()).status.ledger_size === newSize);
  await ui.page.unrouteAll({ behavior: "ignoreErrors" });

  await ui.waitForAbsence("#no_status");
  assert.doesNotMatch(await ui.page.textContent("body"), /lost-/);
  await ui.waitForText("#receipt", "does not confirm that its history still holds this entry");
  await ui.waitForText("#recent li:first-child", `kept-${keptCount}-${keptCount - 1}`);
}

export async function testRestore(cluster, ui) {
  await cluster.submitBatch("before-copy", PAYMENT_ROWS);
  await ui.waitForText("#recent", "before-copy");
  await ui.lookUpReceipt("0", "", "before-copy");
  // A history that only grows keeps the receipt.
  await cluster.submitBatch("growth", PAYMENT_ROWS);
  await ui.waitForText("#recent", "growth");
  assert.match(await ui.page.textContent("#receipt"), /before-copy/);

  await ui.page.setViewportSize(PHONE_VIEWPORT);
  await ui.emulateTouchScreen();
  for (const keptCount of [3, 2]) await testLostEntries(cluster, ui, keptCount);
}
