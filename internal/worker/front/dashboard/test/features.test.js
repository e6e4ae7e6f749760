// The Go test TestDashboardOfTagsKeysAndStores runs this on a cluster with two groups of stores. A transaction of the tenant "lent" has been lent.
// The key service refuses the key of "denied", and fails for that of "cut-off". DASHBOARD_KMS is a master key that works.
import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import { admin, card, namedToken, pause, token, until, url, visit } from "./browser.js";

const kms = process.env.DASHBOARD_KMS;
const day = 86_400;
const markup = '<img src=x> & "Case" 1041';

/** @type {(path: string) => Promise<any>} */
const read = async (path) => (await admin("GET", path)).json();

/** @type {(within: import("playwright-core").Locator, name: RegExp) => Promise<void>} */
const hasRow = (within, name) => within.getByRole("row", { name }).waitFor();

/** @type {(page: import("playwright-core").Page, address: string) => Promise<unknown>} */
const go = (page, address) => page.goto(`${url}/dashboard/#/${address}`);

test("a tenant shows its tags and its legal hold, and a group its tags and its retention", async (t) => {
  await admin("PUT", "groups/ledgers");
  await admin("PUT", "groups/ledgers/retention", { retention_s: 30 * day });
  await admin("PUT", "tenants/acme", { group: "ledgers" });
  await admin("PUT", "groups/ledgers/tags/month-end", { keep_s: 3 * day + 3600 });
  const { proof } = await (await admin("PUT", "tenants/acme/tags/audit", { keep_s: 3650 * day })).json();
  await admin("PUT", "tenants/acme/legal-hold", { reason: markup });

  const page = await visit(t, "tenants");
  await hasRow(card(page, "Tenants"), /^acme \w+ legal hold/);
  await page.getByRole("link", { name: "acme" }).click();
  await page.getByText(`The reason: ${markup}`).waitFor();
  await hasRow(card(page, "Tags"), new RegExp(`^audit .*[^s] sealed itself ${proof.sha256.slice(0, 8)}`));
  await hasRow(card(page, "Tags"), /^month-end .* legal hold (pending|sealed) ledgers/);
  assert.equal(await page.locator("main img").count(), 0);

  await page.locator(".tiles").getByRole("link", { name: "ledgers" }).click();
  await page.getByText("The group ledgers isn't encrypted.").waitFor();
  assert.match(await card(page, "Tags").locator("tbody").innerText(), /^month-end[^\n]+ends in 3 days$/);
  assert.match(await page.locator(".tiles").innerText(), /Retention\s+30 days\s+its own/);
});

test("what is about to end is listed by the cluster's clock, unless a legal hold keeps it", async (t) => {
  await admin("PUT", "groups/trials");
  await admin("PUT", "groups/trials/retention", { retention_s: 2 * day });
  for (const name of ["gone", "disputed"]) {
    await admin("PUT", `tenants/${name}`, { group: "trials" });
    await admin("DELETE", `tenants/${name}`);
  }
  await admin("PUT", "tenants/disputed/legal-hold", { reason: markup });
  await admin("PUT", "groups/trials/tags/soon", { keep_s: 5 * day + 3600 });
  await admin("PUT", "groups/trials/tags/late", { keep_s: 9 * day });
  await admin("POST", "tenants/lent/fork", { name: "preview", branch: true, expires_in_s: 4 * day });

  const page = await visit(t, "tenants");
  await hasRow(card(page, "Tenants"), /^preview \w+ ends in 4 days/);
  await page.clock.setFixedTime(Date.now() - 400 * day * 1000);
  await page.getByRole("link", { name: "Retention" }).click();
  const ending = card(page, "Ending within a week");
  await hasRow(ending, /^The tag soon of trials .* ends in 5 days/);
  await hasRow(ending, /^The deleted tenant gone .* ends in 2 days/);
  assert.doesNotMatch(await ending.innerText(), /disputed|late/);
  await hasRow(card(page, "Deleted tenants"), /^disputed .* legal hold/);
  await hasRow(card(page, "Legal holds"), new RegExp(`^disputed .*${markup}$`));

  await card(page, "Legal holds").getByRole("link", { name: "disputed" }).click();
  await page.getByText("no such tenant").waitFor();
  await page.getByText(`The reason: ${markup}`).waitFor();
});

test("a group is called encrypted only once no plain copy is left", async (t) => {
  await admin("PUT", "groups/books");
  await admin("PUT", "tenants/earlier", { group: "books" });
  await admin("PUT", "groups/books/encryption", { kms });
  await admin("PUT", "groups/fresh");
  await admin("PUT", "groups/fresh/encryption", { kms });
  await until("both groups have been swept", async () => {
    const [books, fresh] = [await read("groups/books/encryption"), await read("groups/fresh/encryption")];
    return books.counted && !books.left.plain && fresh.clear_at;
  });

  const page = await visit(t, "");
  await hasRow(card(page, "Encryption"), /^books plain copies left/);
  await hasRow(card(page, "Encryption"), /^fresh encrypted .* No plain copy is left/);
  await go(page, "tenant/earlier");
  await card(page, "Encryption").getByText("plain history left").waitFor();
  await card(page, "Encryption").getByText(`its group's master key, ${kms}`).waitFor();
  await go(page, "tenant/lent");
  await card(page, "Encryption").getByText("not encrypted").waitFor();

  const json = { kms, counted: true, left: { plain: 2, trouble: "acme: no room" }, rewrapping: true, summary: markup };
  await page.route("**/v1/groups/books/encryption", (route) => route.fulfill({ json }));
  await go(page, "group/books");
  await page.getByText(markup).waitFor();
  assert.deepEqual(await card(page, "Encryption").locator(".badge").allInnerTexts(), ["converting", "rotating", "held up"]);

  const key_backups = [{ where: "/backup/keys", current: false, lost: { count: 2 } }];
  const status = { ...(await read("status")), key_backups };
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await go(page, "");
  await page.locator(".caution").getByText("/backup/keys has yet to follow").waitFor();
  await page.locator(".caution").getByText("It alone has 2 of the keys").waitFor();
});

test("a key that is denied or out of reach shows on its tenant's page, and in the status once it is missed", async (t) => {
  const page = await visit(t, "tenant/denied", await namedToken("keeper", "tenants", "monitor"));
  await page.locator("h1").getByText("key denied").waitFor();
  await hasRow(card(page, "Limits"), /^concurrent as the cluster's setting/);
  await page.getByText(/closes within a minute: the key of denied .*DisabledException/).waitFor();
  await go(page, "tenant/cut-off");
  await page.locator("h1").getByText("key unavailable").waitFor();

  await go(page, "");
  await until("the banner names the tenant", async () => {
    const requests = [{ type: "execute", stmt: { sql: "SELECT 1" } }, { type: "close" }];
    await (await fetch(`${url}/db/denied/v2/pipeline`, { method: "POST", headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify({ requests }) })).text();
    return page.locator(".banner:not(.good)").getByText(/Tenants whose keys couldn't be had.*denied/).isVisible();
  });
});

test("a shredded tenant is shown as shredded, and a purged one isn't", async (t) => {
  await admin("PUT", "groups/people");
  await admin("PUT", "groups/people/encryption", { kms });
  await admin("PUT", "tenants/ann", { group: "people" });
  const page = await visit(t, "tenant/ann");
  await card(page, "Encryption").getByText("encrypted", { exact: true }).waitFor();
  await admin("POST", "tenants/ann/purge");
  await page.getByRole("alert").getByText("no tenant").waitFor();
  assert.equal(await page.locator("main .badge").count(), 0);

  await admin("POST", "tenants/ann/shred");
  await page.getByText("Every key that this name has had is destroyed").waitFor();
  assert.deepEqual(await page.locator("main .badge").allInnerTexts(), ["no such tenant", "shredded"]);

  await admin("PUT", "tenants/ann");
  await admin("DELETE", "tenants/ann");
  await page.reload();
  await hasRow(card(page, "Deleted tenants"), /^ann /);
  assert.deepEqual(await page.locator("main .badge").allInnerTexts(), ["no such tenant"]);
});

test("a deleted group's tags are listed among those that end soon", async (t) => {
  await admin("PUT", "groups/closed");
  await admin("PUT", "groups/closed/tags/last", { keep_s: 3 * day + 3600 });
  await admin("DELETE", "groups/closed");
  const page = await visit(t, "tenants");
  await page.getByRole("link", { name: "Retention" }).click();
  await hasRow(card(page, "Ending within a week"), /^The tag last of closed .* ends in 3 days/);
});

test("named tokens and issuers are listed with their rights", async (t) => {
  const key = { ...generateKeyPairSync("ed25519").publicKey.export({ format: "jwk" }), kid: "first" };
  const provider = createServer((request, answer) => answer.end(JSON.stringify(request.url === "/keys" ? { keys: [key] } : { issuer, jwks_uri: `${issuer}/keys` })));
  await once(provider.listen(0, "127.0.0.1"), "listening");
  t.after(() => provider.close().closeAllConnections());
  /** @type {string} */
  const issuer = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (provider.address()).port}`;
  await admin("POST", "issuers", { url: issuer, audience: "<b>app</b>", tenant_claim: "org", allow: ["entries:read,insert"], rights_claim: "rights" });
  await admin("POST", "issuers", { url: issuer, audience: "ops", scope_claim: "roles", scopes: ["monitor"] });
  await namedToken("billing", "query", "tenants");

  const page = await visit(t, "access");
  await hasRow(card(page, "Named tokens"), /^billing query, tenants/);
  await hasRow(card(page, "Issuers"), /<b>app<\/b> .* claim "org" names: only entries:read,insert\. The claim "rights" must allow/);
  await hasRow(card(page, "Issuers"), /ops Those of the scopes monitor that the claim "roles" lists/);
  assert.equal(await page.getByText("overdue").count(), 0);
  await card(page, "Clients that can lose data").getByText("refused", { exact: true }).first().waitFor();

  const issuers = [{ url: issuer, audience: "app", tenant_claim: "org", fetched: "2020-01-01T00:00:00Z" }];
  await page.route("**/v1/issuers", (route) => route.fulfill({ json: { issuers } }));
  await hasRow(card(page, "Issuers"), /all rows, but not the schema.* overdue/);
});

test("a token that lacks a scope is told so, and is shown no empty list", async (t) => {
  const page = await visit(t, "access", await namedToken("watcher", "monitor"));
  for (const title of ["Named tokens", "Issuers"]) await card(page, title).getByText("Your token can't read this: this call needs the admin token.").waitFor();
  for (const address of ["retention", "group/default", "tenant/lent", "tenants"]) {
    await go(page, address);
    await page.reload();
    await page.getByRole("alert").getByText(/Your token can't read this page: .* the scope "tenants"/).waitFor();
    assert.equal(await page.locator("main").innerText(), "");
  }
  const other = await visit(t, "", await namedToken("clerk", "tenants"));
  await other.getByRole("alert").getByText('the scope "monitor"').waitFor();
});

test("a call that fails is no sign that a tenant has no tags and no key", async (t) => {
  const page = await visit(t, "access");
  await page.route(/\/(tags|check|legal-holds)$/, (route) => route.fulfill({ status: 503, json: { message: "storage is out" } }));
  await go(page, "tenant/lent");
  for (const title of ["Tags", "Encryption"]) await card(page, title).getByText("This isn't known just now: storage is out").waitFor();
  await go(page, "tenants");
  await page.getByText("Legal holds aren't marked: storage is out").waitFor();
});

test("lent turns are counted, and a slow worker isn't green while it is kept at work", async (t) => {
  const page = await visit(t, "");
  await hasRow(card(page, "Lent turns"), /^worker-\d [1-9]\d* \d+ \d+$/);

  const { nodes } = await read("nodes");
  Object.assign(nodes.find((/** @type {{name: string}} */ node) => node.name === "worker-2"), { state: "up", slow: markup });
  await page.route("**/v1/nodes", (route) => route.fulfill({ json: { nodes } }));
  await hasRow(card(page, "Nodes"), new RegExp(`^worker-2 slow ${markup} \\(still at work\\)`));
  assert.equal(await page.locator('.map .slow[title^="worker-2"]').count(), 1);
});

test("on a phone no page is wider than the screen", async (t) => {
  await admin("PUT", "tenants/lent/legal-hold", { reason: "w".repeat(200) });
  const page = await visit(t, "");
  await page.setViewportSize({ width: 360, height: 700 });
  const pages = { "": "Encryption", tenants: "Groups", "tenant/lent": "Limits", "group/default": "Tags", retention: "Legal holds", "tenant/denied": "Limits", access: "Issuers" };
  for (const [address, title] of Object.entries(pages)) {
    await go(page, address);
    await page.reload();
    await card(page, title).last().waitFor();
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, address);
  }
});

// The tests from here on disturb the stores, and so come last. On a busy machine, any store may be slow.

test("a group of stores that is draining or catching up says so", async (t) => {
  const page = await visit(t, "");
  const [{ nodes }, { groups }] = [await read("nodes"), await read("store-groups")];
  Object.assign(nodes.find((/** @type {{name: string}} */ node) => node.name === "store-4"), { state: "catching-up", trouble: "its disk is full" });
  Object.assign(groups[1], { state: "draining", weight: 0, slots: 1024, target_slots: 0 });
  await page.route("**/v1/nodes", (route) => route.fulfill({ json: { nodes } }));
  await page.route("**/v1/store-groups", (route) => route.fulfill({ json: { groups } }));
  await hasRow(card(page, "Groups of stores"), /store-5 draining .*store-4 catching-up .*0 25% → 0%/);
  await hasRow(card(page, "Nodes"), /^store-4 catching-up its disk is full/);
});

test("groups of stores show their weights, and one that lacks a store isn't just serving", async (t) => {
  const page = await visit(t, "");
  await admin("PUT", "store-groups/store-3/weight", { weight: 3 * (await read("store-groups")).groups[0].weight });
  await until("the slots have moved", async () => (await read("store-groups")).groups.every((/** @type {{state: string}} */ group) => group.state === "serving"));
  await hasRow(card(page, "Groups of stores"), /^store-0, store-1, store-2 (serving|store-\d slow.*) 100 25% /);
  await hasRow(card(page, "Groups of stores"), /^store-3, store-4, store-5 (serving|store-\d slow.*) 300 75% /);
  pause(t, ["store-4"]);
  await hasRow(card(page, "Groups of stores"), /^store-3, store-4, store-5 (?!serving).*store-4 down/);
});
