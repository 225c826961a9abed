// A real local cluster, and a browser page on the console of its first node.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join, resolve } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const CLIENT_CONFIG = ["--config", "banks/B001ZZT0/client.toml"];
export const OPERATOR_TOKEN_PATH = "banks/B001ZZT0/keys/operator.token";
export const GENESIS = ["--genesis", "genesis.json"];
export const PHONE_VIEWPORT = { width: 390, height: 800 };
const CLOCK_SOURCE_PATH = fileURLToPath(new URL("../../devnet/src/shifted-clock.c", import.meta.url));
const TIMEOUT_MS = 60_000;
const DESKTOP_VIEWPORT = { width: 1280, height: 800 };

const [program, screenshotDirectory] = process.argv.slice(2).map((path) => resolve(path));
const labProgram = join(dirname(program), "meridel-lab");

async function waitUntil(condition) {
  const deadlineMs = performance.now() + TIMEOUT_MS;
  while (!(await condition())) {
    assert.ok(performance.now() < deadlineMs, `still false after ${TIMEOUT_MS} ms: ${condition}`);
    await setTimeout(100);
  }
}

/** A zombie that its parent has not reaped yet has only one thread, and holds no file or port. */
function isRunning(pid) {
  try {
    return readdirSync(`/proc/${pid}/task`).length > 1 || !/^State:\s+Z/m.test(readFileSync(`/proc/${pid}/status`, "utf8"));
  } catch {
    return false;
  }
}

export class Cluster {
  directory = mkdtempSync(join(tmpdir(), "meridel-console-"));
  children = [];

  async start(voterCount, faultBound = 1) {
    const devnet = this.spawnMeridel("devnet", "--directory", ".", "--voters", String(voterCount), "--fault-bound", String(faultBound), "--json");
    let output = "";
    for await (const chunk of devnet.stdout.iterator({ destroyOnReturn: false })) if (/^(\{.*)?\}\n$/m.test((output += chunk))) break;
    this.nodes = new Map(JSON.parse(output).nodes.map((node) => [node.bank, node]));
  }

  spawnMeridel = (...words) => this.spawnProgram(program, words);

  spawnProgram(path, words, environment = {}) {
    const child = spawn(path, words, { cwd: this.directory, stdio: ["ignore", "pipe", "ignore"], env: { ...process.env, ...environment } });
    this.children.push({ child, exit: once(child, "exit") });
    return child;
  }

  runMeridel = (...words) => promisify(execFile)(program, words, { cwd: this.directory });
  readFile = (path) => readFileSync(join(this.directory, path), "utf8");
  writeFile = (path, text) => writeFileSync(join(this.directory, path), text);
  signalNode = (bank, signal) => process.kill(this.nodes.get(bank).pid, signal);

  /** The node must have exited. */
  startNode(bank, environment) {
    this.nodes.get(bank).pid = this.spawnProgram(program, ["node", "--config", `banks/${bank}/node.toml`], environment).pid;
  }

  /** Starts a node that applies the faults in the file link-faults.json beside its configuration. */
  startLabNode(bank) {
    assert.ok(existsSync(labProgram), `${labProgram} is not built`);
    this.nodes.get(bank).pid = this.spawnProgram(labProgram, ["node", "--config", `banks/${bank}/node.toml`, "--link-proxy"]).pid;
  }

  buildClockLibrary = () => promisify(execFile)("cc", ["-shared", "-fPIC", "-o", "shifted-clock.so", CLOCK_SOURCE_PATH], { cwd: this.directory });

  /** Returns the environment of a process whose wall clock is `offsetS` ahead. It needs `buildClockLibrary`. */
  getClockEnvironment = (offsetS) => ({ LD_PRELOAD: join(this.directory, "shifted-clock.so"), MERIDEL_TEST_CLOCK_OFFSET_S: String(offsetS) });

  /** Returns once the nodes have exited. */
  async stopNodes(banks) {
    for (const bank of banks) this.signalNode(bank, "SIGTERM");
    await waitUntil(() => banks.every((bank) => !isRunning(this.nodes.get(bank).pid)));
  }

  waitForNodes = (banks) =>
    Promise.all(banks.map((bank) => this.runMeridel("node-status", "--config", `banks/${bank}/client.toml`, "--wait", "--timeout-s", "60")));

  async fetchDoctorChecks() {
    const { stdout } = await this.runMeridel("doctor", ...CLIENT_CONFIG, "--json").catch((error) => error);
    return Object.fromEntries(JSON.parse(stdout).checks.map((check) => [check.name, check]));
  }

  deleteData = (bank) => rmSync(join(this.directory, "banks", bank, "data"), { recursive: true });

  submitBatch(batchId, rows) {
    this.writeFile("payment.csv", ["creditor,currency,amount,reference", ...rows].join("\n"));
    return this.runMeridel("submit", ...CLIENT_CONFIG, "payment.csv", "--batch-id", batchId, "--date", new Date().toISOString().slice(0, 10));
  }

  /** `motion submit` also fails for a motion that is recorded as rejected or refused. */
  async passMotion(note, ...action) {
    const name = crypto.randomUUID();
    await this.runMeridel("motion", "propose", ...GENESIS, "--output", name, "--note", note, ...action);
    const approve = async (bank) => {
      const [key, output] = [`banks/${bank}/keys/governance.key`, `${name}.${bank}`];
      await this.runMeridel("motion", "approve", name, ...GENESIS, "--key", key, "--output", output);
      return output;
    };
    const approvals = await Promise.all([...this.nodes.keys()].map(approve));
    await this.runMeridel("motion", "submit", name, ...approvals, ...CLIENT_CONFIG).catch((error) => assert.match(error.stdout + error.stderr, /position \d+/));
  }

  async stop() {
    for (const { child } of this.children) child.kill("SIGTERM");
    await Promise.all(this.children.map(({ exit }) => exit));
  }
}

class ConsolePage {
  constructor(page, origin, browserName) {
    Object.assign(this, { page, origin, browserName });
  }

  waitForText = (selector, text) => this.page.locator(selector).filter({ hasText: text }).first().waitFor();
  waitForAbsence = (selector) => this.page.locator(selector).first().waitFor({ state: "detached" });

  async waitForFigures(figures) {
    for (const [id, value] of Object.entries(figures)) await this.waitForText(`#${id}`, new RegExp(`^${value}$`));
  }

  /** Presses Tab until the element that `selector` selects has the focus, which must be visible. */
  async tabTo(selector) {
    const findKey = (selector) => {
      if (document.activeElement.matches(selector)) return null;
      // Firefox leaves the page after its last element, so an earlier element needs Shift.
      const order = document.activeElement.compareDocumentPosition(document.querySelector(selector));
      return order & Node.DOCUMENT_POSITION_PRECEDING ? "Shift+Tab" : "Tab";
    };
    for (let pressCount = 0; pressCount < 80; pressCount++) {
      const key = await this.page.evaluate(findKey, selector);
      if (!key) return assert.equal(await this.page.evaluate(() => getComputedStyle(document.activeElement).outlineStyle), "solid");
      await this.page.keyboard.press(key);
    }
    assert.fail(`the Tab key does not reach ${selector}`);
  }

  async signIn(token, expectedText) {
    await this.tabTo("#token");
    await this.page.keyboard.insertText(token);
    await this.page.keyboard.press("Enter");
    await this.waitForText("#token-status", expectedText);
  }

  async lookUpReceipt(key, debtor, expectedText) {
    await this.page.fill("#receipt-key", key);
    await this.page.fill("#receipt-debtor", debtor);
    await this.page.keyboard.press("Enter");
    await this.waitForText("#receipt", expectedText);
  }

  /** Waits until the page has rendered an overview that it requested after this call. */
  async waitForRefresh() {
    for (let index = 0; index < 3; index++) await this.page.waitForResponse("**/v1/overview");
  }

  /** Waits until the number of visible green state marks is `expectedCount`, by their computed colour. */
  waitForGreenMarks(expectedCount) {
    const hasCount = (expectedCount) => {
      const isGreen = (color) => {
        const [red, green, blue] = color.match(/[\d.]+/g).map(Number);
        return green > 1.2 * Math.max(red, blue);
      };
      const dots = [...document.querySelectorAll("#members b")].map((dot) => getComputedStyle(dot, "::before").backgroundColor);
      const badges = [...document.querySelectorAll("#phase:not([hidden])")].map((badge) => getComputedStyle(badge).color);
      return dots.length > 0 && [...dots, ...badges].filter(isGreen).length === expectedCount;
    };
    return this.waitUntil(() => this.page.evaluate(hasCount, expectedCount));
  }

  /** WebDriver BiDi cannot emulate a touch screen's media features. */
  emulateTouchScreen = () => this.page.evaluate(() => void (window.matchMedia = (query) => ({ matches: query === "(any-pointer: coarse)" })));

  waitUntil = waitUntil;
  fetchOverview = async () => (await fetch(`${this.origin}/v1/overview`)).json();
  fetchMetrics = async () => (await fetch(`${this.origin}/metrics`)).text();

  /** Checks that the focused element has an outline, and that nothing covers or clips it. */
  async checkVisibleFocus(selector) {
    const describeFocus = (selector) => {
      const element = document.activeElement;
      const { x, y, width, height } = element.getBoundingClientRect();
      const isOnScreen = element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
      return { isExpected: element.matches(selector), isOnScreen, outline: getComputedStyle(element).outlineStyle };
    };
    assert.deepEqual(await this.page.evaluate(describeFocus, selector), { isExpected: true, isOnScreen: true, outline: "solid" });
  }

  /** Checks that `text` is on the screen at the end of the page, and that the keyboard leads from there to the banners. */
  async checkProblemBar(name, text) {
    await this.page.evaluate(() => scrollTo(0, document.body.scrollHeight));
    await this.waitForText("#problem-bar", text);
    assert.equal(await this.page.evaluate(() => document.elementFromPoint(innerWidth / 2, 10).id), "problem-bar");
    if (screenshotDirectory) await this.page.screenshot({ path: join(screenshotDirectory, `${this.browserName}-${name}-scrolled.png`) });
    await this.page.press("#problem-bar", "Enter");
    await this.page.locator("#problem-bar").waitFor({ state: "hidden" });
    assert.deepEqual(await this.page.evaluate(() => [scrollY, document.activeElement.id]), [0, "problems"]);
  }

  /** Checks at both widths that nothing needs horizontal scrolling, and that each critical banner starts on the first screen. */
  async checkLayout(name, criticalText) {
    for (const viewport of [PHONE_VIEWPORT, DESKTOP_VIEWPORT]) {
      await this.page.setViewportSize(viewport);
      if (screenshotDirectory) {
        await this.page.screenshot({ path: join(screenshotDirectory, `${this.browserName}-${name}-${viewport.width}.png`), fullPage: true });
      }
      const faults = await this.page.evaluate(() => {
        const isClipped = (element) => element.scrollWidth > element.clientWidth;
        const isBelowFirstScreen = (element) => element.getBoundingClientRect().top + scrollY > innerHeight;
        const clipped = [...document.querySelectorAll("html, .scroll, .card, #members button")].filter(isClipped);
        const hidden = [...document.querySelectorAll(".banner.danger")].filter(isBelowFirstScreen);
        return [...clipped, ...hidden].map((element) => element.cloneNode().outerHTML);
      });
      assert.deepEqual(faults, [], `the layout of ${name} at ${viewport.width} px`);
      if (criticalText) await this.checkProblemBar(`${name}-${viewport.width}`, criticalText);
    }
  }
}

/** Runs `scenario(cluster, consolePage)`, and fails if the page throws, violates its policy or requests another origin. */
export async function runScenario({ name, browserName, launch, voterCount, faultBound, scenario }) {
  const [browser, cluster, startMs] = [await launch(), new Cluster(), performance.now()];
  const page = await browser.newPage({ viewport: DESKTOP_VIEWPORT });
  try {
    await cluster.start(voterCount, faultBound);
    const origin = `http://${cluster.nodes.get("B001ZZT0").addresses.http}`;
    const errors = [];
    page.setDefaultTimeout(TIMEOUT_MS);
    // For a screenshot, Playwright inserts a style element, which Firefox reports.
    const isScreenshotStyle = (text) => screenshotDirectory && text.includes("style-src-elem");
    page.on("pageerror", ({ message }) => isScreenshotStyle(message) || errors.push(message));
    page.on("console", (message) => /Content.Security.Policy/.test(message.text()) && errors.push(message.text()));
    page.on("request", (request) => request.url().startsWith(`${origin}/`) || errors.push(request.url()));
    await page.goto(origin);
    await scenario(cluster, new ConsolePage(page, origin, browserName));
    assert.deepEqual(errors, []);
    console.log(`${name} passed in ${Math.round((performance.now() - startMs) / 1000)} s`);
  } catch (error) {
    console.error(`${name} failed on this page:`, (await page.innerText("body")).slice(0, 3000));
    throw new Error(`${name} failed`, { cause: error });
  } finally {
    await browser.close();
    await cluster.stop();
    rmSync(cluster.directory, { recursive: true });
  }
}
