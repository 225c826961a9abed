// Drives the console of a real five-voter cluster through a payment, an exclusion, a halt and an outage.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

const BANKS = ["B001ZZT0", "B002ZZT0", "B003ZZT0", "B004ZZT0", "B005ZZT0"];
const MARKUP = "<img src=x onerror=alert(1)>";
const CHROMIUM_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking"];

const [program, screenshotDirectory] = process.argv.slice(2).map((path) => resolve(path));
const directory = mkdtempSync(join(tmpdir(), "meridel-console-"));
const CLIENT_CONFIG = ["--config", "banks/B001ZZT0/client.toml"];
const GENESIS = ["--genesis", "genesis.json"];

const runMeridel = (...words) => execFileSync(program, words, { cwd: directory, stdio: "pipe" });
const readFile = (path) => readFileSync(join(directory, path), "utf8");

function submitPayment(batchId) {
  const rows = [`B002ZZT0,EUR,1250.05,${MARKUP}`, "B003ZZT0,JPY,999999999999999999,INV-2"];
  writeFileSync(join(directory, "payment.csv"), ["creditor,currency,amount,reference", ...rows].join("\n"));
  const date = new Date().toISOString().slice(0, 10);
  runMeridel("submit", ...CLIENT_CONFIG, "payment.csv", "--batch-id", batchId, "--date", date);
}

function excludeBank(bank) {
  runMeridel("motion", "propose", ...GENESIS, "--output", `${bank}.json`, "--note", MARKUP, "exclude", bank);
  const approvals = BANKS.map((approver) => {
    const [key, output] = [`banks/${approver}/keys/governance.key`, `${bank}.${approver}`];
    runMeridel("motion", "approve", `${bank}.json`, ...GENESIS, "--key", key, "--output", output);
    return output;
  });
  runMeridel("motion", "submit", `${bank}.json`, ...approvals, ...CLIENT_CONFIG);
}

async function testConsole(page, stopCluster) {
  const waitForText = (selector, text) => page.locator(selector).filter({ hasText: text }).waitFor();
  const waitForFigures = async (figures) => {
    for (const [id, value] of Object.entries(figures)) await waitForText(`#${id}`, new RegExp(`^${value}$`));
  };
  const lookUpReceipt = async (key, debtor, expectedText) => {
    await page.fill("#receipt-key", key);
    await page.fill("#receipt-debtor", debtor);
    await page.click("#receipt-form button");
    await waitForText("#receipt", expectedText);
  };
  const saveScreenshot = (name) =>
    screenshotDirectory && page.screenshot({ path: join(screenshotDirectory, `${name}.png`), fullPage: true });

  const origin = `http://${JSON.parse(readFile("genesis.json")).members[0].addresses.http}`;
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Content.Security.Policy/.test(message.text()) && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(`${origin}/`) || problems.push(request.url()));
  await page.goto(origin);
  await waitForFigures({ epoch: 0, "voter-count": 5, "fault-bound": 1, quorum: 4, "exclusions-left": 1, phase: "voting" });
  assert.equal(await page.locator("#members li").count(), BANKS.length);
  assert.ok(await page.locator("#halt").isHidden());

  submitPayment(MARKUP);
  await waitForText("#rate", /^(?!0 )[\d.]+ entries\/s$/);
  await waitForText("#latency", /^p50 [\d.,]+ ms · p99 [\d.,]+ ms$/);
  await lookUpReceipt("7", "", "outside this node's history");
  await lookUpReceipt(MARKUP, "b001zzt0xxx", `Batch ${MARKUP} of B001ZZT0: 1 of 2 settled`);
  await waitForText("#receipt tr", `1,250.05 EUR${MARKUP}settled`);
  await waitForText("#receipt tr", "999,999,999,999,999,999 JPYINV-2insufficient funds");
  assert.equal(await page.locator("main img").count(), 0);

  runMeridel("flag", "raise", "B003ZZT0", ...CLIENT_CONFIG);
  await waitForText("#flags", /Sign in with the operator token.*no evidence/);
  const signIn = (token) => page.fill("#token", token).then(() => page.click("#token-form button"));
  await signIn("wrong");
  await waitForText("#notice", "not one of this node's tokens");
  await signIn(readFile("banks/B001ZZT0/keys/operator.token"));
  await waitForText("#flags tr", /B003ZZT0operatordismissed: no evidence/);
  await saveScreenshot("running");

  excludeBank("B005ZZT0");
  await waitForFigures({ epoch: 1, "voter-count": 4, "fault-bound": 1, quorum: 3, "exclusions-left": 0 });
  await waitForText("#members li", "B005ZZT0excluded");
  await lookUpReceipt("1", "", `Motion: exclude B005ZZT0 (applied, excludes B005ZZT0)${MARKUP}`);
  excludeBank("B004ZZT0");
  await waitForText("#halt-reason", "the exclusion of B004ZZT0 was refused");
  await waitForText("#halt-next-step", "pass a motion");
  await waitForText("#members li", "B004ZZT0exclusion refused");
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot("halted");
  await page.setViewportSize({ width: 390, height: 800 });
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page scrolls sideways");
  await saveScreenshot("narrow");

  await stopCluster();
  await waitForText("#notice", "out of date");
  assert.deepEqual(problems, []);
}

const devnet = spawn(program, ["devnet", "--directory", directory, "--voters", String(BANKS.length)], {
  stdio: ["ignore", "pipe", "inherit"],
});
const devnetExit = once(devnet, "exit");
const stopCluster = () => (devnet.kill("SIGTERM"), devnetExit);
let browser;
try {
  for await (const line of createInterface(devnet.stdout)) if (line.startsWith("ready")) break;
  devnet.stdout.resume();
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: CHROMIUM_ARGUMENTS });
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  page.setDefaultTimeout(60_000);
  await testConsole(page, stopCluster);
  console.log("the console test passed");
} finally {
  await browser?.close();
  await stopCluster();
  rmSync(directory, { recursive: true });
}
