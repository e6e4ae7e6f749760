import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { retryingFetch, type RetryOptions } from "../src/index.js";

const ok = () => new Response("answer");
const refuse = (status: number, code: string, headers?: Record<string, string>) => () =>
  Response.json({ code, message: "no", error: `${code}: no` }, { status, headers });
const drop = () => {
  throw new TypeError("fetch failed");
};
const cutShort = () => new Response(new ReadableStream({ pull: drop }));

/** Posts to a server that gives the replies in turn, and then the last one for ever. */
async function post(replies: (() => Response)[], options: RetryOptions = {}, init: RequestInit = {}) {
  const sends: Request[] = [];
  const server: typeof fetch = (input, init) => {
    const send = new Request(input, init);
    if (send.url.endsWith("/healthz")) return new Promise(() => undefined); // which a stalled machine sets off
    const reply = replies[Math.min(sends.length, replies.length - 1)] ?? ok;
    sends.push(send);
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

test("declares a patience, and keeps trying for as much longer as that or the token's allows", async () => {
  const replies = [refuse(503, "UNAVAILABLE"), ok];
  const { response, sends } = await post(replies, { giveUpAfterMs: 0, patienceMs: 120_000 });
  assert.ok(response.ok && sends.every((send) => send.headers.get("Paddock-Patience") === "120000"));
  const bearing = (claims: string) => ({ headers: { Authorization: `Bearer x.${btoa(claims)}.y` } });
  assert.ok((await post(replies, { giveUpAfterMs: 0 }, bearing('{"patience":120000,"sub":"acme"}'))).response.ok);
  assert.equal((await post(replies, { giveUpAfterMs: 0 }, bearing('{"sub":"acme"}'))).response.status, 503);
});

test("declares that it retries in the body, if it is told to", async () => {
  const sent = async (body: string, concurrentWhenContended = true) => (await post([ok], { concurrentWhenContended }, { body })).sends[0]?.text();
  assert.deepEqual(JSON.parse((await sent(' { "baton": "€", "requests": [] }')) ?? ""), { retries: true, baton: "€", requests: [] });
  for (const body of ["{}", "", '["a"]']) assert.equal(await sent(body), body);
  assert.equal(await sent('{"requests":[]}', false), '{"requests":[]}');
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

test("corrects a wrong clock once from an answer inside a transaction, unless a send is in doubt or the key is the caller's", async () => {
  const aborted = () => new Response("aborted", { headers: { "Paddock-Stamp": "9000000000000" } });
  const { response, keys, stamps } = await post([aborted, ok]);
  assert.ok((await response.text()) === "answer" && keys[0] !== keys[1] && Number(stamps[1]) >= 9e12);
  assert.equal((await post([aborted])).sends.length, 2);
  assert.equal(await (await post([drop, aborted, ok])).response.text(), "aborted");
  assert.equal((await post([aborted, ok], {}, { headers: { "Idempotency-Key": "mine" } })).sends.length, 1);
});

test("takes no stamp that a gateway echoes for a refusal", async () => {
  let sends = 0;
  const echo: typeof fetch = (input, init) => {
    sends++;
    return Promise.resolve(new Response("answer", { headers: new Request(input, init).headers }));
  };
  await retryingFetch({ fetch: echo })("http://a/db/acme/v2/pipeline", { method: "POST", body: "{}" });
  assert.equal(sends, 1);
});

test("corrects its clock by a refusal to which a gateway added the request's stamp", async (t) => {
  const right = 1_800_000_000_000;
  t.mock.method(Date, "now", () => 2 * right);
  for (const echoFirst of [false, true]) {
    const gateway: typeof fetch = (input, init) => {
      const stamp = new Request(input, init).headers.get("Paddock-Stamp") ?? "";
      if (!(Number(stamp) > 0)) return Promise.resolve(refuse(400, "BAD_REQUEST")());
      const both = (echoFirst ? [stamp, right] : [right, stamp]).join(", ");
      return Promise.resolve(Number(stamp) === right ? ok() : refuse(504, "KEY_EXPIRED", { "Paddock-Stamp": both })());
    };
    const response = await retryingFetch({ fetch: gateway })("http://a/db/acme/v2/pipeline", { method: "POST", body: "{}" });
    assert.equal(response.status, 200);
  }
});

test("goes on when a clock that was decades ahead is set right", async (t) => {
  const right = 1_800_000_000_000;
  let now = 3 * right;
  t.mock.method(Date, "now", () => now);
  const server: typeof fetch = (input, init) => {
    const stamp = Number(new Request(input, init).headers.get("Paddock-Stamp"));
    const refusal = stamp > 0 ? refuse(504, "KEY_EXPIRED", { "Paddock-Stamp": String(right) }) : refuse(400, "BAD_REQUEST");
    return Promise.resolve(stamp === right ? ok() : refusal());
  };
  const send = retryingFetch({ fetch: server });
  for (now of [3 * right, right]) assert.equal((await send("http://a/db/acme/v2/pipeline", { method: "POST", body: "{}" })).status, 200);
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

test("sends a slow query once, though the event loop stood still and another worker is heard first", async () => {
  const posts: string[] = [];
  const server: typeof fetch = async (input, init) => {
    const { method, url } = new Request(input, init);
    const slow = url.includes("/slow/");
    if (slow) posts.push(new URL(url).host);
    if (slow && posts.length === 1) {
      await setTimeout(0);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1500);
      await query("quick");
      await setTimeout(600, undefined, { signal: init?.signal ?? undefined });
    }
    return new Response("answer", { headers: method === "POST" && !slow ? { "Paddock-Writer-Url": "http://b" } : {} });
  };
  const send = retryingFetch({ fetch: server });
  const query = (tenant: string) => send(`http://a/db/${tenant}/v2/pipeline`, { method: "POST", body: "{}" });
  await query("quick");
  await query("slow");
  assert.deepEqual(posts, ["a"]);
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
    ["/db/acme/v2/pipeline", "/db/acme@07/v2/pipeline", "/db/acme@07/v2/pipeline"],
  );
});

test("with the admin token, never answers a request with the answer to its question about the lease", async () => {
  const { response, sends } = await post([() => new Response("no lease")], {}, { headers: { Authorization: "Bearer paddock-admin-0-x" } });
  assert.equal(response.status, 400);
  assert.match(await response.text(), /Paddock-Lease/);
  assert.equal(sends.length, 1);
});

test("declares its key, refuses a URL's parameters, and asks the past for no lease", async () => {
  const sends: Request[] = [];
  const send = retryingFetch({
    fetch: (input, init) => {
      sends.push(new Request(input, init));
      return Promise.resolve(new Response("answer"));
    },
  });
  const init = { method: "POST", body: "{}", headers: { Authorization: "Bearer paddock-admin-0-x" } };
  assert.equal((await send("http://a/db/acme/v2/pipeline?at_txid=2", init)).status, 400);
  assert.equal((await send("http://a/db/acme@2/v2/pipeline", init)).status, 400);
  assert.equal((await send("http://a/db/acme%402026-12/v2/pipeline", init)).status, 200);
  assert.deepEqual(
    sends.filter(({ method }) => method === "POST").map(({ url, headers }) => [url, headers.get("content-type")]),
    [["http://a/db/acme%402026-12/v2/pipeline", "application/json; paddock=keyed"]],
  );
});

test("takes no gateway's answer for 'not applied'", async () => {
  const gateways = [
    () => Response.json({ code: "UNAVAILABLE", message: "no" }, { status: 503 }),
    () => Response.json({ code: "KEY_EXPIRED", message: "no" }, { status: 504 }),
    refuse(502, "UNAVAILABLE"),
    ...[302, 403, 408, 429].map((status) => () => new Response("no", { status })),
  ];
  for (const gateway of gateways) {
    const { response, keys, sends } = await post([gateway], { giveUpAfterMs: 100 });
    assert.equal(((await response.json()) as { code: string }).code, "OUTCOME_UNKNOWN");
    assert.equal(new Set(keys).size, 1);
    assert.equal(sends[0]?.redirect, "manual");
  }
});

test("keeps each cluster's requests to that cluster, and to TLS", async () => {
  for (const [first, second, workers] of [
    ["http://a", "http://b", []],
    ["http://a/east", "http://a/west", []],
    ["http://a", "https://b", ["http://c"]],
  ] as const) {
    const strayed: string[] = [];
    const replies = [drop, refuse(503, "UNAVAILABLE")];
    const server: typeof fetch = (input, init) =>
      Promise.resolve().then(() => {
        const { url, headers } = new Request(input, init);
        if (!headers.has("Second")) return new Response("answer", { headers: { "Paddock-Writer-Url": "http://writer" } });
        if (!url.startsWith(second)) strayed.push(url);
        return (replies.shift() ?? ok)();
      });
    const send = retryingFetch({ fetch: server, workers: [...workers] });
    await send(`${first}/db/acme/v2/pipeline`, { method: "POST", body: "{}" });
    await setTimeout(0);
    const response = await send(`${second}/db/acme/v2/pipeline`, { method: "POST", body: "{}", headers: { Second: "1" } });
    assert.deepEqual([response.status, strayed], [200, []]);
  }
});

/** Posts to a server that passes its health checks, and returns the answer with the number of sends. */
async function postSlowly(body: string, sendTimeoutMs: number, serve: (signal: AbortSignal | undefined, send: number) => Promise<Response>) {
  let sends = 0;
  const server: typeof fetch = (_, init) => (init?.method === "POST" ? serve(init.signal ?? undefined, ++sends) : Promise.resolve(ok()));
  const response = await retryingFetch({ fetch: server, sendTimeoutMs, giveUpAfterMs: 5000 })("http://a/v2/pipeline", { method: "POST", body });
  return [await response.text(), sends];
}

test("gives up a send that stands still, though garbage is collected meanwhile", async () => {
  setFlagsFromString("--expose-gc");
  const got = await postSlowly("{}", 300, async (signal, send) => {
    if (send > 1) return ok();
    await setTimeout(10);
    (runInNewContext("gc") as () => void)();
    await setTimeout(10_000, undefined, { signal });
    return new Response("the first send's");
  });
  assert.deepEqual(got, ["answer", 2]);
});

test("lets a large request, and an answer that keeps coming, take longer than the timeout", async () => {
  const upload = postSlowly("x".repeat(100_000), 1000, async (signal) => setTimeout(2000, ok(), { signal }));
  const download = postSlowly("{}", 1000, (signal) => {
    let left = 100;
    const pull = async (body: ReadableStreamDefaultController) => {
      await setTimeout(20, undefined, { signal });
      if (left-- > 0) body.enqueue(new TextEncoder().encode("x"));
      else body.close();
    };
    return Promise.resolve(new Response(new ReadableStream({ pull })));
  });
  assert.deepEqual(await Promise.all([upload, download]), [
    ["answer", 1],
    ["x".repeat(100), 1],
  ]);
});

test("resends a large request that was swallowed", async () => {
  let sends = 0;
  const server: typeof fetch = (_, init) => (init?.method === "POST" && ++sends === 1 ? setTimeout(60_000, ok(), { signal: init.signal ?? undefined }) : Promise.resolve(ok()));
  const send = retryingFetch({ fetch: server, sendTimeoutMs: 100, giveUpAfterMs: 2500 });
  const response = await send("http://a/v2/pipeline", { method: "POST", body: "x".repeat(20_000) });
  assert.deepEqual([await response.text(), sends], ["answer", 2]);
});

test("takes the answers of a fetch that has no streams", async () => {
  const got = await postSlowly("{}", 1000, () => Promise.resolve(Object.defineProperty(ok(), "body", { value: {} })));
  assert.deepEqual(got, ["answer", 1]);
});

test("the admin token's lease goes into a transaction's URL", async () => {
  const sent: Request[] = [];
  const send = retryingFetch({
    fetch: (input, init) => {
      sent.push(new Request(input, init));
      return Promise.resolve(new Response("{}", { headers: { "Paddock-Lease": "7" } }));
    },
  });
  const url = "https://gateway.test/p/db/acme/tx/k3/v3/cursor";
  await send(url, { method: "POST", body: "{}", headers: { Authorization: "Bearer paddock-admin-0" } });
  assert.deepEqual(
    sent.map((request) => new URL(request.url).pathname),
    ["/p/db/acme/v2/pipeline", "/p/db/acme@07/tx/k3/v3/cursor"],
  );
  assert.equal(sent[1]?.headers.get("Paddock-Public-Url"), url);
});

test("takes no refusal from a former writer's address for final", async () => {
  for (const stranger of [refuse(401, "UNAUTHORIZED"), () => new Response("", { status: 404 })]) {
    const sends: Request[] = [];
    const send = retryingFetch({
      fetch: (input, init) => {
        const request = new Request(input, init);
        if (request.method === "POST") sends.push(request);
        const named = { headers: { "Paddock-Writer-Url": "http://former" } };
        return Promise.resolve(request.url.startsWith("http://former") ? stranger() : new Response("answer", named));
      },
    });
    const call = () => send("http://a/db/acme/v2/pipeline", { method: "POST", body: "{}" });
    while (!sends.some(({ url }) => url.startsWith("http://former"))) {
      assert.equal((await call()).status, 200);
      await setTimeout(1); // for its health check
    }
    const [refused, resent] = sends.slice(-2).map(({ headers }) => headers.get("Idempotency-Key"));
    assert.ok(refused && refused === resent);
  }
});
