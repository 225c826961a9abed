// What an operator meets on five voters: a list that moves, many flags, a frozen node and the own exclusion.

import assert from "node:assert/strict";
import { CLIENT_CONFIG, OPERATOR_TOKEN_PATH, PHONE_VIEWPORT } from "./harness.js";

const FIRST_ENTRY = "#recent li:first-child button";
const PAYMENT_ROWS = ["B002ZZT0,EUR,1.00,INV-1"];

/** Checks that a new entry does not move the held list, and that `activate` opens the entry that was first. */
async function checkHeldList(cluster, ui, heldId, newId, activate) {
  const getListTop = () => ui.page.evaluate(() => document.getElementById("recent").offsetTop - document.getElementById("show-newest").closest(".card").offsetTop);
  const listTop = await getListTop();
  await cluster.submitBatch(newId, PAYMENT_ROWS);
  await ui.waitForText("#show-newest", "Show newest (1 more)");
  // A count with more digits must not wrap the heading.
  await ui.page.evaluate(() => void (document.getElementById("show-newest").textContent = "Show newest (100,000 more)"));
  assert.equal(await getListTop(), listTop);
  await activate();
  await ui.waitForText("#receipt", `Batch of B001ZZT0 ${heldId} `);
}

async function testMovingList(cluster, ui) {
  const { page } = ui;
  await cluster.submitBatch("first", PAYMENT_ROWS);
  await ui.waitForText(FIRST_ENTRY, "first");
  await page.hover(FIRST_ENTRY);
  await checkHeldList(cluster, ui, "first", "second", () => page.mouse.down().then(() => page.mouse.up()));
  await page.mouse.move(0, 0);
  await ui.waitForText(FIRST_ENTRY, "second");

  await ui.tabTo(FIRST_ENTRY);
  await checkHeldList(cluster, ui, "second", "third", () => page.keyboard.press("Enter"));
  await ui.waitForText(FIRST_ENTRY, "third");

  await page.setViewportSize(PHONE_VIEWPORT);
  await ui.emulateTouchScreen();
  await checkHeldList(cluster, ui, "third", "fourth", () => page.click(FIRST_ENTRY));
  await page.click("#show-newest");
  await ui.waitForText(FIRST_ENTRY, "fourth");
}

async function testFlagsAndSignOut(cluster, ui) {
  const token = cluster.readFile(OPERATOR_TOKEN_PATH).trim();
  const { stdout } = await cluster.runMeridel("flag", "raise", "B003ZZT0", ...CLIENT_CONFIG, "--json");
  assert.equal(await ui.page.isVisible("#sign-out"), false);
  await ui.signIn(token, "Signed in");
  await ui.waitForText("#flags", /^Time.*B003ZZT0operator/);
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  const request = { method: "POST", headers, body: JSON.stringify(JSON.parse(stdout).accusation) };
  for (let index = 1; index < 300; index++) assert.equal((await fetch(`${ui.origin}/v1/flags`, request)).status, 200);
  await ui.waitForText("#flags", "The node keeps the newest 256 of 300 dismissed flags.");
  assert.equal(await ui.page.locator("#flags tr:not(.titles)").count(), 256);
  await ui.checkLayout("flags");

  await ui.tabTo("#sign-out");
  await ui.page.keyboard.press("Enter");
  await ui.waitForText("#flags", "Sign in with the operator token");
  assert.equal(await ui.page.isVisible("#sign-out"), false);
  assert.equal((await ui.page.waitForRequest("**/v1/overview")).headers().authorization, undefined);
}

/** Only a page that has not refreshed for seconds sees an old commit without a stall, so the answer is a real one with another age. */
async function testOverdueCommit(ui) {
  await ui.waitForGreenMarks(5);
  const overview = await (await fetch(`${ui.origin}/v1/overview`)).json();
  overview.status.commit_age_ms = 8000;
  await ui.page.route("**/v1/overview", (route) => route.fulfill({ json: overview }));
  await ui.waitForFigures({ "quorum-margin": "no commit for 8 s" });
  await ui.waitForGreenMarks(0);
  await ui.page.unrouteAll({ behavior: "ignoreErrors" });
  await ui.waitForGreenMarks(5);
}

async function testFrozenNode(cluster, ui) {
  const earliestMs = Date.now() - 1000;
  await ui.waitForRefresh();
  cluster.signalNode("B001ZZT0", "SIGSTOP");
  try {
    const latestMs = Date.now() + 1000;
    await ui.waitForText("#no_status.danger", /failed or timed out.*out of date since .* UTC, \d+ s ago/);
    const sinceMs = Date.parse(`${(await ui.page.innerText("#no_status")).match(/since (.{19}) UTC/)[1].replace(" ", "T")}Z`);
    assert.ok(sinceMs >= earliestMs && sinceMs <= latestMs, `${sinceMs} is outside ${earliestMs} to ${latestMs}`);
    await ui.waitForGreenMarks(0);
    await ui.waitForText("#rate", "Not available");
    await ui.checkLayout("frozen", /^No answer since \d\d:\d\d:\d\d UTC/);
  } finally {
    cluster.signalNode("B001ZZT0", "SIGCONT");
  }
  await ui.waitForGreenMarks(5);
}

async function testOwnExclusion(cluster, ui) {
  await cluster.passMotion("", "exclude", "B001ZZT0");
  await ui.waitForText("#bank_excluded.danger", "B001ZZT0 has lost its vote");
  assert.match(await ui.page.title(), /^This bank is excluded/);
  await ui.checkLayout("excluded", "This bank is excluded");
  // A node without a vote must find a stall too.
  for (const bank of ["B004ZZT0", "B005ZZT0"]) cluster.signalNode(bank, "SIGKILL");
  await ui.waitForText("#quorum_unreachable.danger", "2 of 4 voters can vote");
  await ui.waitForText("#ledger_stalled.danger", "without a commit");
}

export async function testOperator(cluster, ui) {
  await testMovingList(cluster, ui);
  await testFlagsAndSignOut(cluster, ui);
  await testOverdueCommit(ui);
  await testFrozenNode(cluster, ui);
  await testOwnExclusion(cluster, ui);
}
