// Takes seven voters at f = 1 through a paused node, two emptied disks and an outage.
// No client submits anything, so the console must find the stall by itself.

import assert from "node:assert/strict";

const EMPTIED_BANKS = ["B006ZZT0", "B007ZZT0"];

/** Checks that the metrics and `doctor` agree with the page. */
async function checkAgreement(cluster, ui, { availableCount, isStalled, quorumLevel }) {
  const metrics = await ui.fetchMetrics();
  assert.match(metrics, new RegExp(`^meridel_available_voters ${availableCount}(\\.0)?$`, "m"));
  assert.match(metrics, new RegExp(`^meridel_stalled ${Number(isStalled)}(\\.0)?$`, "m"));
  assert.match(metrics, new RegExp(`^meridel_quorum_lost ${Number(quorumLevel === "error")}(\\.0)?$`, "m"));
  const { quorum, progress } = await cluster.fetchDoctorChecks();
  assert.deepEqual([quorum.level, progress.level], [quorumLevel, isStalled ? "error" : "ok"]);
  assert.match(quorum.detail, new RegExp(`${availableCount} of 7 voters can vote`));
}

export async function testAvailability(cluster, ui) {
  await ui.waitForFigures({ quorum: 6, "quorum-margin": "1 more may fail", "available-count": "7 can vote · 0 excluded" });
  await ui.waitForAbsence(".banner:not(#disk_space_low)");
  // The badge, and every voter but the leader.
  await ui.waitForGreenMarks(7);
  await checkAgreement(cluster, ui, { availableCount: 7, isStalled: false, quorumLevel: "ok" });
  await ui.signIn("wrong", "not one of this node's tokens");

  cluster.signalNode("B007ZZT0", "SIGSTOP");
  try {
    await ui.waitForText("#quorum_at_risk.warning", /6 of 7 voters can vote.*B007ZZT0 \((unresponsive|disconnected)\)/);
    await ui.waitForFigures({ "quorum-margin": "0 more may fail" });
  } finally {
    cluster.signalNode("B007ZZT0", "SIGKILL");
  }
  await ui.waitForText("#members li", /B007ZZT0\w+ · disconnected/);
  await checkAgreement(cluster, ui, { availableCount: 6, isStalled: false, quorumLevel: "warning" });

  cluster.signalNode("B006ZZT0", "SIGKILL");
  await ui.waitForText("#quorum_unreachable.danger", "B006ZZT0 (disconnected), B007ZZT0 (disconnected)");
  for (const bank of EMPTIED_BANKS) {
    cluster.deleteData(bank);
    cluster.startNode(bank);
  }
  await ui.waitForText("#quorum_unreachable.danger", /5 of 7 voters can vote.*B006ZZT0 \(data loss\), B007ZZT0 \(data loss\)/);
  await ui.waitForFigures({ "quorum-margin": "1 more needed", "available-count": "5 can vote · 0 excluded" });
  await ui.waitForText("#members li.warning", /B006ZZT0\w+ · data loss/);
  await ui.waitForText("#ledger_stalled.danger [role=alert]", "The ledger is stalled");
  assert.match(await ui.page.title(), /^No quorum/);
  await ui.waitForGreenMarks(0);
  await ui.checkLayout("no-quorum", /^No quorum · The ledger is stalled/);
  await checkAgreement(cluster, ui, { availableCount: 5, isStalled: true, quorumLevel: "error" });

  await cluster.stop();
  await ui.waitForText("#no_status.danger", "out of date");
  assert.match(await ui.page.title(), /^The node does not answer/);
  await ui.lookUpReceipt("0", "", "The node does not answer. Try again.");
}
