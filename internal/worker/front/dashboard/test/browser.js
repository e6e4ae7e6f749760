// Drives the dashboard in headless Chromium. A Go test starts the cluster, and sets DASHBOARD_URL, DASHBOARD_TOKEN and CHROMIUM.
// DASHBOARD_PIDS has the nodes' processes, as JSON by name, and DASHBOARD_WORKER names the one at that URL.
import assert from "node:assert/strict";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

export const { DASHBOARD_URL: url = "", DASHBOARD_TOKEN: token = "", DASHBOARD_WORKER: serving = "" } = process.env;
/** @type {Record<string, number>} */
export const pids = JSON.parse(process.env.DASHBOARD_PIDS ?? "{}");

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-gpu", "--disable-quic", "--disable-background-networking"] });
after(() => browser.close());

/**
 * Opens the dashboard in a new tab. The test fails on a script error or a request to another host.
 * @param {import("node:test").TestContext} t
 */
export async function open(t) {
  const page = await browser.newPage();
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("request", (request) => request.url().startsWith(url) || faults.push(request.url()));
  t.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(url);
  return page;
}

/** @type {(page: import("playwright-core").Page, text: string) => Promise<void>} */
export async function signIn(page, text) {
  await page.getByLabel("Admin token").fill(text);
  await page.getByRole("button", { name: "Sign in" }).click();
}

/** @type {(method: string, path: string, body?: object) => Promise<Response>} */
export async function admin(method, path, body) {
  const headers = { Authorization: `Bearer ${token}`, "Paddock-Deadline": String(Date.now() + 60_000) };
  const answer = await fetch(`${url}/v1/${path}`, { method, headers, body: body && JSON.stringify(body) });
  assert.ok(answer.ok, await answer.clone().text());
  return answer;
}

/** @type {(t: import("node:test").TestContext, nodes: string[]) => () => void} */
export function pause(t, nodes) {
  const signal = (/** @type {string} */ name) => nodes.forEach((node) => process.kill(pids[node] ?? assert.fail(`there is no ${node}`), name));
  signal("SIGSTOP");
  t.after(() => signal("SIGCONT"));
  return () => signal("SIGCONT");
}

/** @type {(what: string, done: () => Promise<boolean>) => Promise<void>} */
export async function until(what, done) {
  for (const deadline = performance.now() + 120_000; !(await done()); await sleep(100)) {
    assert.ok(performance.now() < deadline, `still waiting until ${what}`);
  }
}

/** Opens a page as the admin, or with another token. @type {(t: import("node:test").TestContext, address: string, as?: string) => ReturnType<typeof open>} */
export async function visit(t, address, as = token) {
  const page = await open(t);
  await page.goto(`${url}/dashboard/#/${address}`);
  await signIn(page, as);
  return page;
}

/** @type {(page: import("playwright-core").Page, title: string) => import("playwright-core").Locator} */
export const card = (page, title) => page.locator("section", { has: page.getByRole("heading", { name: title, exact: true }) });

/** @type {(name: string, ...scopes: string[]) => Promise<string>} */
export const namedToken = async (name, ...scopes) => (await (await admin("PUT", `tokens/named/${name}`, { scopes })).json()).token;
