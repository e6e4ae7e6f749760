import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { createClient } from "@libsql/client/http";
import { retryingFetch } from "../src/index.js";
import { newTenant } from "./cluster.js";

test("each send has a new reading of one clock, on this machine", async () => {
  const { url, authToken } = await newTenant();
  const readings: { name: string; ms: number; sentAt: number }[] = [];
  const watched: typeof fetch = (input, init) => {
    const [, name, ms] = /^(.*)-(\d+)$/.exec(new Headers(init?.headers).get("Paddock-Clock") ?? "") ?? [];
    if (init?.method === "POST") readings.push({ name: name ?? "", ms: Number(ms), sentAt: performance.now() });
    return fetch(input, init);
  };
  const db = createClient({ url, authToken, fetch: retryingFetch({ fetch: watched }) });
  const tx = await db.transaction("write");
  const machine = readFileSync("/proc/sys/kernel/random/boot_id", "ascii").replaceAll("-", "").slice(0, 16);
  for (let i = 0; i < 50; i++) {
    const before = Math.floor(performance.now());
    await tx.execute("SELECT 1");
    const last = readings.at(-1);
    assert.ok(last && before <= last.ms && last.ms <= last.sentAt && last.name === readings[0]?.name);
    assert.match(last.name, new RegExp(`^${machine}-[0-9a-f]{16}$`));
  }
  await tx.commit();
  db.close();
});
