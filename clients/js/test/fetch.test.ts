import assert from "node:assert/strict";
import { test } from "node:test";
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
