// Runs the console's scenarios at once in Chromium and in Firefox, each on its own cluster.

import { execFileSync } from "node:child_process";
import { chromium, firefox } from "playwright-core";
import { testAvailability } from "./availability.js";
import { testCancellations } from "./cancellations.js";
import { testEntries } from "./entries.js";
import { testWithheldVotes, testWrongClocks } from "./faulty-voters.js";
import { runScenario } from "./harness.js";
import { testInteraction } from "./interaction.js";
import { testLedgerChange } from "./ledger-change.js";
import { testOperator } from "./operator.js";
import { testQueue } from "./queue.js";
import { testMembersWithoutNodes, testRestrictions } from "./restrictions.js";
import { testRestore } from "./restore.js";
import { testTruthfulness } from "./truthfulness.js";

const CHROMIUM_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking"];
/** A headless Firefox otherwise reports no mouse. */
const FIREFOX_PREFERENCES = { "ui.primaryPointerCapabilities": 6, "ui.allPointerCapabilities": 6 };

const findProgram = (name) => execFileSync("sh", ["-c", `command -v ${name}`], { encoding: "utf8" }).trim();
const LAUNCHERS = {
  chromium: () => chromium.launch({ executablePath: findProgram("chromium"), args: CHROMIUM_ARGUMENTS }),
  // This channel drives an unpatched Firefox through WebDriver BiDi.
  firefox: () => firefox.launch({ executablePath: findProgram("firefox-esr"), channel: "moz-firefox", firefoxUserPrefs: FIREFOX_PREFERENCES }),
};
/** The voter count, the scenario, and the fault bound unless it is 1. */
const SCENARIOS = [
  [7, testAvailability],
  [4, testCancellations],
  [5, testEntries],
  [9, testInteraction, 2],
  [4, testLedgerChange],
  [4, testMembersWithoutNodes],
  [5, testOperator],
  [4, testQueue],
  [4, testRestore],
  [5, testRestrictions],
  [4, testTruthfulness],
  [7, testWithheldVotes],
  [7, testWrongClocks],
];

// Each scenario has its own browser, because only one page of a Firefox has the keyboard's focus.
const runs = Object.entries(LAUNCHERS).flatMap(([browserName, launch]) =>
  SCENARIOS.map(([voterCount, scenario, faultBound]) => ({ name: `${browserName}-${scenario.name}`, browserName, launch, voterCount, faultBound, scenario })),
);
const selectedRuns = runs.filter(({ name }) => name.match(process.env.CONSOLE_TEST_FILTER ?? ""));
const results = await Promise.allSettled(selectedRuns.map(runScenario));
const errors = results.filter(({ status }) => status === "rejected").map(({ reason }) => reason);
if (errors.length) throw new AggregateError(errors, "the console test failed");
console.log(`${selectedRuns.length} console tests passed`);
