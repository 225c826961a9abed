// Keeps a tab open while its node restarts, and while another ledger takes the node's address.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { Cluster } from "./harness.js";

/** Forwards connections, as `ssh -L` does. */
function createTunnel(address) {
  const { hostname, port } = new URL(`http://${address}`);
  return createServer((socket) => pipeline(socket, connect(port, hostname), socket, () => {}));
}

/** Records a batch at position 0 and a motion at position 1, both marked with `label`. */
async function fillLedger(cluster, label) {
  await cluster.submitBatch(`${label}-batch`, [`B002ZZT0,EUR,1.00,${label}-reference`]);
  await cluster.passMotion(`${label}-motion`, "fund", "B002ZZT0", "EUR", "5.00");
}

async function checkLedger(ui, label) {
  await ui.waitForText("#recent", new RegExp(`${label}-motion.*${label}-batch`));
  await ui.page.click("#members [data-value=B002ZZT0]");
  await ui.waitForText("#member-history", `${label}-motion`);
}

export async function testLedgerChange(cluster, ui) {
  await fillLedger(cluster, "old");
  await checkLedger(ui, "old");
  await ui.lookUpReceipt("0", "", "old-reference");
  const oldIdentity = await ui.page.innerText("#node-identity");

  // The same ledger keeps the page's state across an outage.
  cluster.signalNode("B001ZZT0", "SIGKILL");
  await ui.waitForText("#no_status", "out of date");
  cluster.startNode("B001ZZT0");
  await ui.waitForAbsence("#no_status");
  assert.match(await ui.page.innerText("#receipt"), /old-reference/);

  const otherCluster = new Cluster();
  let tunnel;
  try {
    await otherCluster.start(4);
    await fillLedger(otherCluster, "new");
    cluster.signalNode("B001ZZT0", "SIGKILL");
    await ui.waitForText("#no_status", "out of date");
    tunnel = createTunnel(otherCluster.nodes.get("B001ZZT0").addresses.http).listen(new URL(ui.origin).port, "127.0.0.1");
    await ui.page.locator("#node-identity").filter({ hasText: "chain", hasNotText: oldIdentity }).waitFor();
    assert.doesNotMatch(await ui.page.textContent("body"), /old-(batch|motion|reference)/);
    await checkLedger(ui, "new");
  } finally {
    tunnel?.close();
    await otherCluster.stop();
    rmSync(otherCluster.directory, { recursive: true });
  }
}
