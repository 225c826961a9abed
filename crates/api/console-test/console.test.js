// Runs the console's scenarios at once, each on its own cluster.

import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";
import { testAvailability } from "./availability.js";
import { testEntries } from "./entries.js";
import { runScenario } from "./harness.js";
import { testLedgerChange } from "./ledger-change.js";

const CHROMIUM_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking"];

const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath, args: CHROMIUM_ARGUMENTS });
const scenarios = [[7, testAvailability], [5, testEntries], [4, testLedgerChange]];
const results = await Promise.allSettled(scenarios.map(([voterCount, scenario]) => runScenario(browser, voterCount, scenario)));
await browser.close();
const errors = results.filter(({ status }) => status === "rejected").map(({ reason }) => reason);
if (errors.length) throw new AggregateError(errors, "the console test failed");
console.log("the console test passed");
