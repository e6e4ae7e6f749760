import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { retryingFetch, type RetryOptions } from "../src/index.js";

const ok = () => new Response("answer");
const refuse = (status: number, code: string, headers?: Record<string, string>) => () => Response.json({ code }, { status, headers });
const drop = () => {
  throw new TypeError("fetch failed");
};
const cutShort = () => new Response(new ReadableStream({ pull: drop }));

/** Posts to a server that gives the replies in turn, and then the last one for ever. */
async function post(replies: (() => Response)[], options: RetryOptions = {}, init: RequestInit = {}) {
  const sends: Request[] = [];
  const server: typeof fetch = (input, init) => {
    const reply = replies[Math.min(sends.length, replies.length - 1)] ?? ok;
    sends.push(new Request(input, init));
    return Promise.resolve().then(reply);
  };
  const response = await retryingFetch({ ...options, fetch: server })("http://a/db/acme/v2/pipeline", { method: "POST", body: "{}", ...init });
  const each = (name: string) => sends.map((send) => send.headers.get(name));
  return { response, sends, keys: each("Idempotency-Key"), stamps: each("Paddock-Stamp") };
}

test("resends the same body, key and stamp, to the next worker", async () => {
  const { response, sends, keys, stamps } = await post([drop, cutShort, refuse(429, "OVERLOADED"), ok], { workers: ["http://b"] });
  assert.equal(await response.text(), "answer");
  assert.deepEqual(await Promise.all(sends.map((send) => send.text())), ["{}", "{}", "{}", "{}"]);
  assert.deepEqual(
    sends.map((send) => new URL(send.url).host),
    ["a", "b", "a", "a"],
  );
  assert.ok(keys[0] && stamps[0] && new Set(keys).size === 1 && new Set(stamps).size === 1);
});

test("says 'not applied' only if no send is in doubt", async () => {
  const unavailable = refuse(503, "UNAVAILABLE");
  assert.equal((await post([unavailable], { giveUpAfterMs: 300 })).response.status, 503);
  assert.equal((await post([drop, unavailable], { giveUpAfterMs: 300 })).response.status, 504);
  assert.equal((await post([drop, refuse(401, "UNAUTHORIZED")])).response.status, 504);
});

test("corrects a wrong clock, but never gives a request in doubt a new key", async () => {
  const expired = refuse(504, "KEY_EXPIRED", { "Paddock-Stamp": "9000000000000" });
  const { response, keys, stamps } = await post([expired, ok]);
  assert.ok(response.ok && keys[0] !== keys[1] && Number(stamps[1]) >= 9e12);
  assert.equal((await post([drop, expired, ok])).response.status, 504);
});

test("keeps the caller's key, and doesn't retry a bad request", async () => {
  const { keys, stamps } = await post([refuse(422, "KEY_REUSED")], {}, { headers: { "Idempotency-Key": "mine" } });
  assert.deepEqual([keys, stamps], [["mine"], [null]]);
});

test("replaces an empty key, under which a retry would apply again", async () => {
  const { keys } = await post([drop, ok], {}, { headers: { "Idempotency-Key": " " } });
  assert.ok(keys[0] && keys[0] === keys[1]);
});

test("stops when the caller aborts", async () => {
  await assert.rejects(post([drop], {}, { signal: AbortSignal.abort() }), { name: "AbortError" });
});

/** Two workers, where the answers name b as the writer. While b is paused, it answers nothing. */
function pair(writerUrl = "http://b", own = "http://a") {
  const state = { paused: false, slowMs: 0, posts: [] as string[] };
  const server: typeof fetch = async (input, init) => {
    const request = new Request(input, init);
    if (request.method === "POST") state.posts.push(request.url);
    if (state.paused && request.url.startsWith("http://b")) await setTimeout(2500, undefined, { signal: init?.signal ?? undefined });
    if (request.method === "POST") await setTimeout(state.slowMs);
    return new Response("answer", { headers: { "Paddock-Writer-Url": writerUrl } });
  };
  const send = retryingFetch({ fetch: server });
  return { state, query: () => send(`${own}/sql/db/acme/v2/pipeline`, { method: "POST", body: "{}" }) };
}

const viaOwn = "http://a/sql/db/acme/v2/pipeline";
const viaWriter = "http://b/db/acme/v2/pipeline";

test("goes to the writer, and leaves it once it is silent", async () => {
  const { state, query } = pair();
  await query();
  await setTimeout(0);
  await query();
  state.paused = true;
  await query();
  await query();
  assert.deepEqual(state.posts, [viaOwn, viaWriter, viaWriter, viaOwn, viaOwn]);
});

test("after one silent worker, goes to one that answers, and not to its neighbour", async () => {
  const posts: string[] = [];
  const server: typeof fetch = async (input, init) => {
    const { method, url } = new Request(input, init);
    if (method === "POST") posts.push(new URL(url).host);
    if (url.startsWith("http://lost")) await setTimeout(3000, undefined, { signal: init?.signal ?? undefined });
    return new Response("answer");
  };
  const send = retryingFetch({ fetch: server, workers: ["http://lost:2", "http://alive"] });
  await send("http://lost:1/db/acme/v2/pipeline", { method: "POST", body: "{}" });
  assert.deepEqual(posts, ["lost:1", "alive"]);
});

test("sends a slow query to a healthy writer once", async () => {
  const { state, query } = pair();
  await query();
  await setTimeout(0);
  state.slowMs = 1800;
  await query();
  assert.deepEqual(state.posts, [viaOwn, viaWriter]);
});

test("never goes to a writer that it can't reach, or that lacks TLS", async () => {
  const unreachable = pair();
  unreachable.state.paused = true;
  for (const { state, query } of [unreachable, pair("http://b", "https://a")]) {
    await query();
    await setTimeout(0);
    await query();
    assert.equal(state.posts[0], state.posts[1]);
  }
});

test("with the admin token, never resends to a later tenant of the name", async () => {
  const leased = (lease: string) => () => new Response("answer", { headers: { "Paddock-Lease": lease } });
  const { response, sends } = await post([leased("7"), drop, refuse(404, "TENANT_NOT_FOUND"), ok], {}, { headers: { Authorization: "Bearer paddock-admin-0-x" } });
  assert.equal(response.status, 504);
  assert.deepEqual(
    sends.map((send) => new URL(send.url).pathname),
    ["/db/acme/v2/pipeline", "/db/acme@7/v2/pipeline", "/db/acme@7/v2/pipeline"],
  );
});
