// The Go test TestDashboardBeforeAnUpgradeIsFinished runs this on a cluster at level 3, with a tenant "acme".
import assert from "node:assert/strict";
import { test } from "node:test";

import { card, url, visit } from "./browser.js";

test("every page works, and says what waits for the next level", async (t) => {
  const page = await visit(t, "");
  const pages = {
    "": "store-0, store-1, store-2",
    tenants: "acme",
    "tenant/acme": "It has no tags.",
    "group/default": "isn't encrypted",
    retention: "No tenant is under one.",
    access: "no identity provider",
  };
  for (const [address, text] of Object.entries(pages)) {
    await page.goto(`${url}/dashboard/#/${address}`);
    await page.locator("main").getByText(text).waitFor();
    await page.getByText(/legal holds, encryption.* need level 4\. The cluster is at level 3/).waitFor();
    assert.doesNotMatch(await page.locator("main").innerText(), /isn't known|undefined|NaN/);
  }
  await card(page, "Clients that can lose data").getByText("allowed", { exact: true }).first().waitFor();

  await page.route("**/v1/upgrade", (route) => route.fulfill({ json: { level: 4, target: 4, summary: "" } }));
  await page.getByRole("link", { name: "Cluster" }).click();
  await page.locator("#level").waitFor({ state: "hidden" });
});
