// Seven voters at f = 1, of which some have wrong clocks or withhold their votes.

import assert from "node:assert/strict";
import { renameSync } from "node:fs";
import { join } from "node:path";
import { CLIENT_CONFIG } from "./harness.js";

const SLOW_BANKS = ["B006ZZT0", "B007ZZT0"];
const SLOW_CLOCKS = /B006ZZT0 \(clock (59\d|60\d) s behind\), B007ZZT0 \(clock (59\d|60\d) s behind\)/;
const WITHHOLDING_BANKS = ["B005ZZT0", "B006ZZT0", "B007ZZT0"];
const MAX_STALL_DETECTION_MS = 10_000;

/** Starts `banks` again, each with the clock offset in seconds that `getOffsetS` returns for it. */
async function restartWithClocks(cluster, banks, getOffsetS) {
  await cluster.stopNodes(banks);
  for (const bank of banks) cluster.startNode(bank, cluster.getClockEnvironment(getOffsetS(bank)));
}

/**
 * A leader whose clock is behind keeps ledger time still. Every voter accepts that until it is 30 s old,
 * so the ledger first commits with five counted voters, and then stops.
 */
export async function testWrongClocks(cluster, ui) {
  const banks = [...cluster.nodes.keys()];
  await cluster.buildClockLibrary();
  // A ledger time that is 55 s ahead extends those 30 s to 85 s, for a loaded machine.
  await restartWithClocks(cluster, banks, () => 55);
  await cluster.waitForNodes(banks);
  await cluster.runMeridel("status", ...CLIENT_CONFIG);
  await restartWithClocks(cluster, banks, (bank) => (SLOW_BANKS.includes(bank) ? -600 : 0));
  await cluster.waitForNodes(banks);
  await ui.waitUntil(async () => (await ui.fetchOverview()).available_voter_count === 5);
  await cluster.submitBatch("settles", ["B002ZZT0,EUR,1.00,INV-1"]);
  await ui.waitForText("#quorum_at_risk.warning", /can stop at any moment.*5 of 7.*s behind.*correct the clocks/);
  assert.doesNotMatch(await ui.page.textContent("#problems"), /No quorum|lagging|restore/);
  const [metrics, { quorum }, { stdout }] = await Promise.all([
    ui.fetchMetrics(),
    cluster.fetchDoctorChecks(),
    cluster.runMeridel("node-status", ...CLIENT_CONFIG),
  ]);
  assert.match(metrics, /^meridel_quorum_lost 0(\.0)?$/m);
  assert.match(metrics, /^meridel_wrong_clock_offset_seconds\{member="B006ZZT0"\} -(59\d|60\d)/m);
  assert.equal(quorum.level, "warning");
  for (const text of [quorum.detail, stdout, await ui.page.textContent("#voter_clock_skew")]) assert.match(text, SLOW_CLOCKS);
  await ui.waitForText("#members li", /B006ZZT0\w+ · clock \d+ s behind/);
  await ui.checkLayout("wrong-clocks");

  await restartWithClocks(cluster, banks, (bank) => (SLOW_BANKS.includes(bank) ? -500 : 100));
  await ui.waitForText("#quorum_unreachable.danger", /No quorum.*s behind.*correct the clocks/);
  assert.equal((await cluster.fetchDoctorChecks()).quorum.level, "error");
  await restartWithClocks(cluster, SLOW_BANKS, () => 100);
  await ui.waitForAbsence(".banner:not(#disk_space_low)");

  // The page's own node has the wrong clock, and the ledger is healthy.
  await restartWithClocks(cluster, ["B001ZZT0"], () => -500);
  await ui.waitForText("#voter_clock_skew", /B001ZZT0 \(clock \d+ s behind\)/);
  assert.doesNotMatch(await ui.page.textContent("#problems"), /Ledger time is ahead/);
}

export async function testWithheldVotes(cluster, ui) {
  for (const bank of WITHHOLDING_BANKS) {
    await cluster.stopNodes([bank]);
    cluster.startLabNode(bank);
    await cluster.waitForNodes([bank]);
  }
  const setBehavior = (behavior) => {
    for (const bank of WITHHOLDING_BANKS) {
      cluster.writeFile("link-faults.tmp", JSON.stringify({ behavior }));
      renameSync(join(cluster.directory, "link-faults.tmp"), join(cluster.directory, "banks", bank, "link-faults.json"));
    }
  };
  await ui.waitForGreenMarks(7);
  setBehavior("vote-withholder");
  // The node measures the time itself, so a slow browser does not count.
  await ui.waitUntil(async () => {
    const { status, problems } = await ui.fetchOverview();
    const isStalled = problems.some(({ name }) => name === "ledger_stalled");
    assert.ok(isStalled || status.commit_age_ms < MAX_STALL_DETECTION_MS, `no stall ${status.commit_age_ms} ms after the last commit`);
    return isStalled && status.commit_age_ms > MAX_STALL_DETECTION_MS;
  });
  await ui.waitForText("#ledger_stalled.danger", "without a commit");
  await ui.waitForFigures({ "available-count": "7 claim to vote · 0 excluded", "quorum-margin": "nothing commits" });
  await ui.waitForGreenMarks(0);
  await ui.checkLayout("withheld-votes");
  setBehavior(null);
  await ui.waitForGreenMarks(7);
}
