// Drives the dashboard in headless Chromium. The Go test TestDashboard starts a cluster with an open
// tenant "acme" that was moved once, and runs this with DASHBOARD_URL, DASHBOARD_TOKEN and CHROMIUM set.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const { DASHBOARD_URL: url = "", DASHBOARD_TOKEN: token = "", CHROMIUM: executablePath } = process.env;
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
after(() => browser.close());

/**
 * Opens the dashboard in a new tab. The test fails on a script error or a request to another host.
 * @param {import("node:test").TestContext} t
 */
async function open(t) {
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
async function signIn(page, text) {
  await page.getByLabel("Admin token").fill(text);
  await page.getByRole("button", { name: "Sign in" }).click();
}

test("a wrong token shows nothing", async (t) => {
  const page = await open(t);
  await signIn(page, "wrong");
  await page.getByRole("alert").getByText("not valid").waitFor();
  assert.equal(await page.getByLabel("Admin token").count(), 1);
  assert.equal(await page.locator("table").count(), 0);
});

test("it shows the nodes, and a tenant's lease and handovers", async (t) => {
  const page = await open(t);
  await signIn(page, token);
  await page.getByText("All is well").waitFor();
  assert.equal(await page.locator(".map .up").count(), 9);

  await page.getByRole("link", { name: "Tenants" }).click();
  await page.getByRole("cell", { name: "open" }).waitFor();
  await page.getByRole("link", { name: "acme" }).click();
  await page.getByText("Recent handovers").waitFor();
  assert.equal(await page.getByRole("cell", { name: /^worker-/ }).count(), 2);
  assert.match(await page.locator(".tiles").innerText(), /worker-\d\s+lease \d+\s+Standbys\s+2/);

  await page.getByLabel("Go to a tenant").fill("nobody");
  await page.keyboard.press("Enter");
  await page.getByRole("alert").getByText("no tenant").waitFor();
  await page.goto(`${url}/dashboard/#/tenant/%`);
  await page.getByRole("alert").getByText("name").waitFor();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.reload();
  await page.getByLabel("Admin token").waitFor();
});

test("among 1,000 nodes the one in trouble comes first, and names stay text", async (t) => {
  const page = await open(t);
  const nodes = Array.from({ length: 1000 }, (_, i) => ({
    name: `worker-${i}`, role: "worker", state: i === 777 ? "down" : "up", url: "", domain: `<b>rack</b>-${i % 40}`,
    open_tenants: 130, standing_by: 260, commits_per_s: i, p50_ms: 1, p99_ms: 4, cpu_cores: 0.4, repairing: i % 50, moving: 0,
    hottest: [{ name: `hot-${i}`, commits_per_s: i }],
  }));
  await page.route("**/v1/nodes", (route) => route.fulfill({ json: { nodes } }));
  await signIn(page, token);
  await page.getByText("24 of 1,000 nodes").waitFor();
  const firstRow = page.locator("section", { has: page.locator(".map") }).locator("tbody tr").first();
  assert.equal(await page.locator(".map span").count(), 1000);
  assert.match(await firstRow.innerText(), /^worker-777\s+down\s+<b>rack<\/b>-17/);

  await page.getByRole("button", { name: "Commits/s" }).click();
  assert.match(await firstRow.innerText(), /^worker-999\s/);
  await page.getByLabel("Filter nodes").fill("worker-412");
  await page.waitForResponse("**/v1/nodes");
  assert.match(await firstRow.innerText(), /^worker-412\s/);
});

test("the busiest tenants can be sorted, and their statements stay text", async (t) => {
  const page = await open(t);
  const tenants = [{ name: "chatty", cpu_us: 10, time_us: 10, bytes: 9000 }, { name: "acme", cpu_us: 9e5, time_us: 9e5, bytes: 1 }];
  await page.route("**/v1/top", (route) => route.fulfill({ json: { seconds: 1, tenants } }));
  const slowest = [{ sql: "SELECT <b>a</b>", count: 2, max_ms: 900 }];
  await page.route("**/activity", (route) => route.fulfill({ json: { running: [], slowest } }));
  await signIn(page, token);
  const busiest = page.locator("section", { hasText: "Busiest tenants" });
  assert.match(await busiest.locator("tbody").innerText(), /^acme\s+900 ms/);
  await page.getByRole("button", { name: "Bytes/s" }).click();
  assert.match(await busiest.locator("tbody").innerText(), /^chatty/);
  await busiest.getByRole("link", { name: "acme" }).click();
  await page.getByText("SELECT <b>a</b>").waitFor();
});

test("on a phone nothing overlaps, and the status stays text", async (t) => {
  const page = await open(t);
  await page.setViewportSize({ width: 360, height: 700 });
  const problems = [{ what: "<img src=x> is down.", do: "Run `<i>this</i>` now." }];
  await page.route("**/v1/status", (route) => route.fulfill({ json: { redundant: false, summary: "<u>No</u>", problems } }));
  await signIn(page, token);
  assert.equal(await page.locator(".banner code").innerText(), "<i>this</i>");
  assert.equal(await page.locator(".banner :is(img, i, u)").count(), 0);
  const { gap, width } = await page.evaluate(() => {
    const edges = (/** @type {string} */ selector) => document.querySelector(`.plots > :last-child ${selector}`)?.getBoundingClientRect();
    return { gap: Number(edges("figcaption")?.top) - Number(edges("h2")?.bottom), width: document.documentElement.scrollWidth };
  });
  assert.ok(gap >= 0, "the legend covers the title");
  assert.equal(width, 360);
});

test("it says when its worker stops answering", async (t) => {
  const page = await open(t);
  await signIn(page, token);
  await page.getByText("All is well").waitFor();
  await page.route("**/v1/**", (route) => route.abort());
  await page.getByRole("alert").getByText("out of date").waitFor();
  await page.unroute("**/v1/**");
  await page.getByRole("alert").waitFor({ state: "hidden" });
});
