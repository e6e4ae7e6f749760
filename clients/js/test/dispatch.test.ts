// The default transport of Node.js, against servers on real sockets.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingHttpHeaders, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { retryingFetch } from "../src/index.js";

type Reply = (response: ServerResponse) => unknown;

const ok: Reply = (response) => response.end("answer");
const post = { method: "POST", body: "{}" };

/** Starts a server that gives the replies in turn, and then the last one for ever. */
async function serve(t: TestContext, ...replies: Reply[]) {
  const seen = { sends: [] as { headers: IncomingHttpHeaders; body: string }[], sockets: 0 };
  const server = createServer((request, response) => {
    if (request.method === "HEAD") response.end();
    else void text(request).then((body) => replies[Math.min(seen.sends.push({ headers: request.headers, body }), replies.length) - 1]?.(response));
  }).on("connection", () => seen.sockets++);
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => {
    server.close().closeAllConnections();
  });
  const url = (tenant = "acme") => `http://127.0.0.1:${String((server.address() as AddressInfo).port)}/db/${tenant}/v2/pipeline`;
  return { seen, url };
}

test("an answer reads as that of Node's own fetch does", async (t) => {
  const bytes = Buffer.from(JSON.stringify({ memo: "€😀".repeat(50_000) }));
  const { url } = await serve(t, (response) => {
    response.sendDate = false;
    response.writeEarlyHints({ link: "</a>; rel=preload" });
    response.writeHead(200, { Twice: ["a", "b"] }).write(bytes.subarray(0, 10)); // which ends inside a character
    response.end(bytes.subarray(10));
  });
  const readers: ((r: Response) => unknown)[] = [
    (r) => [r instanceof Response, r.ok, r.status, r.statusText, [...r.headers]],
    (r) => r.json(),
    (r) => r.clone().text(),
    (r) => r.arrayBuffer(),
    async (r) => (await r.blob()).text(),
    (r) => new Response(r.body).text(),
  ];
  for (const read of readers) assert.deepEqual(await read(await retryingFetch()(url(), post)), await read(await fetch(url(), post)));
});

test("resends the same bytes and key after a reset, a cut answer and silence", async (t) => {
  const cut: Reply = (response) => response.writeHead(200, { "Content-Length": 9 }).write("ans", () => response.destroy());
  const { seen, url } = await serve(t, (response) => response.destroy(), cut, () => undefined, ok);
  const response = await retryingFetch({ sendTimeoutMs: 500 })(new Request(url(), { method: "POST", body: '"€"', headers: { "Accept-Encoding": "gzip" } }));
  assert.equal(await response.text(), "answer");
  const [first] = seen.sends;
  assert.ok(first?.headers["idempotency-key"] && first.body === '"€"' && !first.headers["accept-encoding"] && seen.sends.length >= 4);
  for (const send of seen.sends) delete send.headers["paddock-clock"]; // which each reads anew
  for (const send of seen.sends) assert.deepEqual(send, first);
});

test("reads Paddock's headers, and follows no redirect", async (t) => {
  const refusal = JSON.stringify({ code: "KEY_EXPIRED", message: "no", error: "KEY_EXPIRED: no" });
  const { seen, url } = await serve(
    t,
    (response) => response.writeHead(504, { "PADDOCK-Stamp": [String(response.req.headers["paddock-stamp"]), "9000000000000"] }).end(refusal),
    (response) => response.writeHead(307, { Location: "/elsewhere" }).end(),
  );
  assert.equal((await retryingFetch()(url(), post)).status, 504);
  assert.ok(seen.sends.length === 2 && Number(seen.sends[1]?.headers["paddock-stamp"]) >= 9e12);
});

test("hangs up when the caller aborts", async (t) => {
  const caller = new AbortController();
  let closed: Promise<unknown> | undefined;
  const { seen, url } = await serve(t, (response) => {
    closed = once(response, "close");
    caller.abort();
  });
  await assert.rejects(retryingFetch()(url(), { ...post, signal: caller.signal }), { name: "AbortError" });
  await closed;
  assert.equal(seen.sends.length, 1);
});

test("tenants share sockets, even with a fetch each", async (t) => {
  const { seen, url } = await serve(t, ok);
  for (let tenant = 0; tenant < 100; tenant++) {
    await retryingFetch()(url(`t${String(tenant)}`), post);
    await setTimeout(0);
  }
  assert.ok(seen.sends.length === 100 && seen.sockets <= 2, `${String(seen.sockets)} sockets`);
});
