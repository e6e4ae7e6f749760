// The Go test TestDashboard runs this on a cluster with an open tenant "acme" that was moved once.
import assert from "node:assert/strict";
import { test } from "node:test";

import { admin, open, pause, pids, serving, signIn, token, until, url } from "./browser.js";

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

test("a hint is shown, and is no fault", async (t) => {
  const page = await open(t);
  const hints = [{ what: "Transactions are waiting.", do: "Run `paddock concurrent on`." }];
  await page.route("**/v1/status", (route) => route.fulfill({ json: { redundant: true, summary: "Fine", problems: [], hints } }));
  await signIn(page, token);
  assert.equal(await page.locator(".banner.good li").innerText(), "Hint: Transactions are waiting. Run paddock concurrent on.");
});

test("it says when its worker stops answering", async (t) => {
  const page = await open(t);
  await signIn(page, token);
  await page.getByText("All is well").waitFor();
  await page.route("**/v1/**", (route) => route.abort());
  await page.getByRole("alert").getByText(/out of date \(this worker can't be reached\)\. It is as of \d/).waitFor();
  await page.unroute("**/v1/**");
  await page.getByRole("alert").waitFor({ state: "hidden" });
});

test("a gateway's error gives a warning, whatever its body", async (t) => {
  const page = await open(t);
  await signIn(page, token);
  await page.getByText("All is well").waitFor();
  for (const [status, body] of /** @type {[number, string][]} */ ([[503, "{}"], [502, "<h1>Bad gateway</h1>"], [504, "null"]])) {
    await page.route("**/v1/**", (route) => route.fulfill({ status, body }));
    await page.getByRole("alert").getByText(new RegExp(`out of date.*${status}`)).waitFor();
  }
});

test("a plot has a gap where nobody looked", async (t) => {
  const page = await open(t);
  await page.clock.install();
  await signIn(page, token);
  await page.getByText("All is well").waitFor();
  await page.getByRole("link", { name: "Tenants" }).click();
  await page.getByRole("cell", { name: "open" }).waitFor();
  await page.clock.fastForward(25_000);
  await page.getByRole("link", { name: "Cluster" }).click();
  await page.locator(".plot").first().locator(".line").nth(1).waitFor({ state: "attached" });
});

test("an empty page isn't an empty cluster", async (t) => {
  const page = await open(t);
  await signIn(page, token);
  await page.goto(`${url}/dashboard/#/tenants/zzz`);
  await page.getByText("end of the list").waitFor();
  await page.route("**/v1/tenants?*", (route) => route.fulfill({ json: { tenants: [], next: "m" } }));
  await page.getByRole("link", { name: "Tenants" }).click();
  await page.getByText("None on this page").waitFor();
});

test("a held tenant is shown as held", async (t) => {
  const page = await open(t);
  await page.route("**/v1/tenants/acme", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), held: "imported" } }));
  await signIn(page, token);
  await page.goto(`${url}/dashboard/#/tenant/acme`);
  await page.getByText(/takes no write.*paddock migrate release acme$/).waitFor();
  assert.equal(await page.locator("h1 .held").count(), 1);
  await page.unrouteAll({ behavior: "wait" });
});

test("a tenant's page says that writes are refused, and whether it is concurrent", async (t) => {
  const page = await open(t);
  let limits = {};
  await page.route("**/v1/settings", (route) => route.fulfill({ json: { concurrent: true } }));
  await page.route("**/v1/tenants/acme", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), limits, writes_refused: "2_index failed" } }));
  await signIn(page, token);
  await page.goto(`${url}/dashboard/#/tenant/acme`);
  await page.getByText("Writes are refused: 2_index failed").waitFor();
  const rows = page.locator("section", { hasText: "Limits" }).locator("tbody");
  assert.match(await rows.innerText(), /^concurrent\s+on$/);
  limits = { not_concurrent: true };
  await rows.getByText("off").waitFor();
  assert.match(await rows.innerText(), /^concurrent\s+off$/);
  await page.unrouteAll({ behavior: "wait" });
});

test("a problem keeps the banner from being green, a click picks one node, and a long name hides no figure", async (t) => {
  const page = await open(t);
  const nodes = ["worker-1", "worker-10"].map((name) => ({
    name, role: "worker", state: "up", domain: "a", open_tenants: 1, standing_by: 1, commits_per_s: 1, p50_ms: 1, p99_ms: 1, cpu_cores: 1, repairing: 0, moving: 0,
    hottest: [{ name: "m".repeat(64), commits_per_s: 1 }],
  }));
  const problems = [{ what: "worker-2 is down.", do: "Start it." }];
  await page.route("**/v1/nodes", (route) => route.fulfill({ json: { nodes } }));
  await page.route("**/v1/status", (route) => route.fulfill({ json: { redundant: true, summary: "Redundant", problems } }));
  await signIn(page, token);
  await page.locator(".map span").first().click();
  assert.equal(await page.locator("section", { has: page.locator(".map") }).locator("tbody tr").count(), 1);
  assert.equal(await page.locator(".banner.troubled").count(), 1);
  assert.ok(await page.locator("section", { hasText: "Hottest tenants" }).locator(".scroll").evaluate((list) => list.scrollWidth <= list.clientWidth));
});

test("a name that can't be a tenant's is encoded only once", async (t) => {
  const page = await open(t);
  await signIn(page, token);
  await page.getByLabel("Go to a tenant").fill("acme ltd");
  await page.keyboard.press("Enter");
  await page.getByRole("alert").getByText("/acme%20ltd").waitFor();
});

test("a monitor's token isn't refused again and again", async (t) => {
  const answer = await fetch(`${url}/v1/tokens/monitoring`, { method: "POST", headers: { Authorization: `Bearer ${token}` } });
  const page = await open(t);
  let refusals = 0;
  page.on("response", (response) => (refusals += Number(response.status() === 403)));
  await signIn(page, (await answer.json()).token);
  await page.getByText("needs the admin token").waitFor();
  for (let i = 0; i < 3; i++) await page.waitForResponse("**/v1/nodes");
  assert.equal(refusals, 1);
});

test("a click and the focus last through a refresh", async (t) => {
  const page = await open(t);
  const twoRefreshes = async (/** @type {string} */ path) => [await page.waitForResponse(path), await page.waitForResponse(path)];
  await signIn(page, token);
  await page.getByRole("button", { name: "Domain" }).focus();
  await twoRefreshes("**/v1/nodes");
  assert.equal(await page.locator(":focus").innerText(), "Domain");

  await page.getByRole("link", { name: "Tenants" }).click();
  await page.getByRole("cell", { name: "open" }).waitFor();
  await page.getByRole("link", { name: "acme" }).hover();
  await page.mouse.down();
  await twoRefreshes("**/v1/tenants?*");
  await page.mouse.up();
  await page.getByText("Recent handovers").waitFor();
});

test("the list marks troubles, filters by the start of a name, and goes back a page", async (t) => {
  const page = await open(t);
  await signIn(page, token);
  await page.goto(`${url}/dashboard/#/tenants`);
  await page.getByLabel("Names that begin with").fill("Zz");
  await page.keyboard.press("Enter");
  await page.getByText("No name begins with zz.").waitFor();

  const tenants = [{ name: "ab", state: "cold", group: "default", size_bytes: 659_456, writes_refused: "2_index failed" }, { name: "ac", state: "unreadable", group: "", size_bytes: 0 }];
  await page.route("**/v1/tenants?*", (route) => route.fulfill({ json: { tenants, next: `${new URL(route.request().url()).searchParams.get("after")}a` } }));
  await page.goto(`${url}/dashboard/#/tenants//a`);
  await page.getByRole("row", { name: /ab cold stuck .* 659 kB/ }).waitFor();
  await page.getByRole("row", { name: "ac unreadable – – –" }).waitFor();
  for (const [link, after] of [["Next page", "a"], ["Next page", "aa"], ["Previous page", "a"]]) {
    const asked = page.waitForResponse((response) => response.url().includes(`prefix=a&after=${after}&`));
    await page.getByRole("link", { name: link }).click();
    await asked;
  }
});

test("a tenant that is deleted leaves its page", async (t) => {
  const page = await open(t);
  await admin("PUT", "tenants/doomed");
  await signIn(page, token);
  await page.goto(`${url}/dashboard/#/tenant/doomed`);
  await page.getByText("Recent handovers").waitFor();
  await admin("DELETE", "tenants/doomed");
  await page.getByRole("heading", { name: "Deleted tenants" }).waitFor();
  assert.deepEqual(await page.locator("main .badge").allInnerTexts(), ["no such tenant"]);
});

test("a token for tenants gets their list, until it is revoked", async (t) => {
  const page = await open(t);
  await signIn(page, (await (await admin("PUT", "tokens/named/support", { scopes: ["tenants"] })).json()).token);
  await page.getByRole("link", { name: "acme" }).click();
  await page.getByText("Recent handovers").waitFor();
  assert.ok(await page.getByRole("alert").isHidden());
  await admin("DELETE", "tokens/named/support");
  await page.getByLabel("Admin token").waitFor();
});

// The tests from here on pause real workers, and so come last.

test("figures that lack silent workers say so", async (t) => {
  const others = Object.keys(pids).filter((node) => node.startsWith("worker") && node !== serving);
  const move = { method: "POST", headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify({ to: others[0] }) };
  const page = await open(t);
  await signIn(page, token);
  await page.getByText("All is well").waitFor();
  assert.ok((await fetch(`${url}/v1/tenants/acme/move`, move)).ok);
  // Until the new writer has both standbys, the serving worker might take over alone, or a repair stay half done.
  const read = async (/** @type {string} */ path) => (await admin("GET", path)).json();
  await until("acme has both standbys", async () => (await read("tenants/acme")).standbys.length >= 2 && (await read("status")).redundant);
  pause(t, others);
  await page.locator("section", { hasText: "Busiest tenants" }).getByText(others.join(", ")).waitFor();
  await page.locator(".plots + .caution").getByText(others.join(", ")).waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /the rest are cold|No tenant is/);

  await page.goto(`${url}/dashboard/#/tenant/acme`);
  await page.getByText("as of its last checkpoint").waitFor();
  assert.equal(await page.locator("h1 .badge").innerText(), "unreachable");
  assert.doesNotMatch(await page.locator(".tiles").innerText(), /Last commit/);
  await page.getByRole("link", { name: "Tenants" }).click();
  await page.getByRole("cell", { name: "unreachable" }).waitFor();
});

test("when its worker hangs it says so before its calls give up, on the next page too", async (t) => {
  const page = await open(t);
  await signIn(page, token);
  await page.locator("main > :not(.stale) .banner").waitFor();
  const resume = pause(t, [serving]);
  await page.getByRole("alert").getByText(/out of date.*still waiting/).waitFor();
  assert.equal(await page.locator("main > .stale").count(), 1);
  await page.getByRole("link", { name: "Tenants" }).click();
  await page.locator(".banner").waitFor({ state: "detached" });
  assert.ok(await page.getByRole("alert").isVisible());
  resume();
  await page.getByRole("alert").waitFor({ state: "hidden" });
});
