// The focus, the sign-in's error, and a stopped voter that leaves a margin. Nine voters have f = 2.

import assert from "node:assert/strict";
import { OPERATOR_TOKEN_PATH, PHONE_VIEWPORT } from "./harness.js";

async function testFocusInMemberHistory(cluster, ui) {
  const oldestMotion = "#member-history [data-value='0']";
  await cluster.passMotion("older", "fund", "B002ZZT0", "EUR", "5.00");
  await ui.tabTo("#members [data-value=B002ZZT0]");
  await ui.page.keyboard.press("Enter");
  await ui.waitForText("#member-history", "older");
  await ui.tabTo(oldestMotion);
  await cluster.passMotion("newer", "fund", "B002ZZT0", "EUR", "5.00");
  await ui.waitForText("#member-history", "newer");
  await ui.checkVisibleFocus(oldestMotion);
}

async function testFocusInLongReceipt(cluster, ui) {
  await cluster.submitBatch("long", Array(450).fill("B002ZZT0,EUR,0.01,"));
  await ui.lookUpReceipt("long", "B001ZZT0", "250 left");
  // The first row has the titles.
  for (const firstNewRow of [202, 402]) {
    await ui.tabTo("#receipt button");
    await ui.page.keyboard.press("Enter");
    await ui.page.locator(`#receipt tr:nth-child(${firstNewRow})`).waitFor();
    await ui.checkVisibleFocus(`#receipt tr:nth-child(${firstNewRow})`);
  }
}

async function testTokenCheckFailure(cluster, ui) {
  const token = cluster.readFile(OPERATOR_TOKEN_PATH).trim();
  await ui.signIn(token, "Signed in");
  await cluster.stopNodes(["B001ZZT0"]);
  await ui.waitForText("#no_status", "out of date");
  await ui.signIn(token, "could not check the token");
  cluster.startNode("B001ZZT0");
  await ui.waitForText("#token-status:not(.danger)", "Signed in with the operator token");
  await cluster.waitForNodes(["B001ZZT0"]);
}

async function testStoppedVoterOnPhone(cluster, ui) {
  await ui.page.setViewportSize(PHONE_VIEWPORT);
  await cluster.stopNodes(["B009ZZT0"]);
  await ui.waitForText("#unavailable-voters:not([hidden])", /^Cannot vote: B009ZZT0 \(disconnected\)$/);
  const bottom = await ui.page.evaluate(() => document.getElementById("unavailable-voters").getBoundingClientRect().bottom + scrollY);
  assert.ok(bottom < PHONE_VIEWPORT.height, `the stopped voter is named ${bottom} px down`);
  await ui.checkLayout("stopped-voter");
  cluster.startNode("B009ZZT0");
  await ui.page.locator("#unavailable-voters").waitFor({ state: "hidden" });
}

export async function testInteraction(cluster, ui) {
  for (const step of [testFocusInMemberHistory, testFocusInLongReceipt, testTokenCheckFailure, testStoppedVoterOnPhone]) await step(cluster, ui);
}
