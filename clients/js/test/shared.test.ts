// Shared connections, against scripted workers on real sockets.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo, Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { partOf } from "../src/guess.js";
import { retryingFetch } from "../src/index.js";
import { flags, kinds, noCondition } from "../src/mux.js";
import { bool, type Bytes, Reader, text, uint } from "../src/wire.js";

const replica = 2n ** 63n + 77n;
const tenure = 5;

interface Frame {
  kind: number;
  payload: Buffer;
  reply: (kind: number, payload: Bytes) => void;
  socket: Socket;
}

/** Starts a worker that names itself as the writer, trusts any proxy, and answers "plain" over HTTP. */
async function startWorker(t: TestContext, take: (frame: Frame) => void) {
  const keys: unknown[] = [];
  const server = createServer((request, response) => {
    if (request.method === "POST") keys.push(request.headers["idempotency-key"]);
    response.writeHead(200, { "Paddock-Writer-Url": url }).end("plain");
  });
  server.on("upgrade", (_request, socket: Socket) => {
    t.after(() => socket.destroy());
    socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: paddock-mux/3\r\nPaddock-Proxy: trusted\r\n\r\n");
    let unread = Buffer.alloc(0);
    socket.on("error", () => undefined).on("data", (bytes: Buffer) => {
      for (unread = Buffer.concat([unread, bytes]); unread.length >= 5 && unread.length >= 5 + unread.readUInt16LE(1); ) {
        const [slot, end] = [unread.toString("latin1", 3, 5), 5 + unread.readUInt16LE(1)];
        const reply = (kind: number, payload: Bytes) => socket.write(String.fromCharCode(kind, payload.length & 255, payload.length >> 8) + slot + payload, "latin1");
        take({ kind: unread.readUInt8(0) & ~(flags.tagged | flags.timed | flags.borrows), payload: unread.subarray(5, end), reply, socket });
        unread = unread.subarray(end);
      }
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => {
    server.close().closeAllConnections();
  });
  const url = `http://127.0.0.1:${String((server.address() as AddressInfo).port)}`;
  return { url, keys };
}

function answer(writer: string, body: string, { condition = noCondition, of = tenure, standby = "" } = {}): Bytes {
  const head = uint(2 * 200) + uint(0) + uint(1) + uint(of) + text("w") + text(writer);
  return head + condition + uint(of) + text(standby) + uint(standby ? replica : 0) + text() + uint(0) + body;
}

function caller(url: string, init: RequestInit = {}) {
  const send = retryingFetch({ proxyToken: "proxy" });
  return async (body = "{}") => {
    await setImmediate();
    return (await send(`${url}/db/acme/v2/pipeline`, { method: "POST", headers: { authorization: "Bearer token" }, body, ...init })).text();
  };
}

/** Each is given the txid that a question names. */
const standbys = { open: (txid: number) => txid < 2, closed: () => false, silent: () => undefined };

for (const [standby, later, stored, shown] of [
  ["open", tenure + 1, 0, true], ["open", tenure + 1, 1, true], ["open", tenure + 1, 2, false], ["open", tenure, 2, true],
  ["closed", tenure, 0, true], ["closed", tenure + 1, 0, false], ["closed", 0, 0, false],
  ["silent", tenure, 0, true], ["silent", tenure + 1, 0, false], ["silent", tenure + 1, 1, false],
] as const) {
  for (const request of ["{}", '{"sql":"DELETE FROM t"}']) {
    test(`an unconfirmed answer to ${request} is shown only with a proof: ${String([standby, later, stored])}`, async (t) => {
      const witness = await startWorker(t, ({ payload, reply }) => {
        const question = new Reader(payload);
        const [number, about, , txid] = [question.uint(), question.bigUint(), question.uint(), question.uint()];
        const met = standbys[standby](txid);
        if (met !== undefined) reply(kinds.verdict, uint(number) + bool(met && about === replica));
      });
      let entrusted = false as boolean;
      const writer = await startWorker(t, ({ kind, reply }) => {
        if (kind === kinds.beside && !entrusted) {
          entrusted = true;
          reply(kinds.answer, answer(writer.url, "unconfirmed", { condition: uint(replica) + uint(tenure) + uint(stored) + uint(0) + bool(true) }));
        } else if (kind !== kinds.question) {
          reply(kinds.answer, answer(writer.url, "confirmed", { of: later, standby: witness.url }));
        }
      });
      const call = caller(writer.url);
      let got = "";
      for (const end = Date.now() + 60_000; !entrusted && Date.now() < end; ) {
        got = await call(request);
        if (shown && later !== tenure && got !== "unconfirmed") entrusted = false; // only the standby's word will do, and on a busy machine that may be late
      }
      assert.ok(entrusted);
      assert.equal(got === "unconfirmed", shown);
    });
  }
}

test("answers find their calls in any order, and in parts", async (t) => {
  const held: Frame[] = [];
  let wanted = 1;
  const writer = await startWorker(t, (frame) => {
    if (frame.kind === kinds.question || held.push(frame) < wanted) return;
    for (const { reply } of held) reply(kinds.part, answer(writer.url, "x".repeat(20_000)));
    for (const { reply, payload } of held.splice(0).reverse()) reply(kinds.answer, payload.toString("latin1", payload.length - 4));
    wanted = 1;
  });
  const call = caller(writer.url);
  while ((await call()) === "plain");
  const bodies = Array.from({ length: (wanted = 300) }, (_, i) => String(1000 + i));
  assert.deepEqual(await Promise.all(bodies.map(call)), bodies.map((body) => "x".repeat(20_000) + body));
});

for (const [name, fault] of Object.entries<(frame: Frame) => void>({
  breaks: ({ socket }) => socket.destroy(),
  "sends what no worker would": ({ reply }) => { reply(99, ""); },
  "cuts an answer short": ({ reply }) => { reply(kinds.answer, "\x90"); },
  "falls silent, though its worker is well": () => undefined,
})) {
  test(`a call is sent again with its key when its connection ${name}`, async (t) => {
    let lost: Buffer | undefined;
    const writer = await startWorker(t, (frame) => {
      lost ??= frame.payload;
      fault(frame);
    });
    for (const call = caller(writer.url); !lost; ) assert.equal(await call(), "plain");
    assert.ok(lost.includes(String(writer.keys.at(-1))));
  });
}

test("a caller's abort cancels its call, and leaves the connection to the others", async (t) => {
  const abort = new AbortController();
  let cancelled!: () => void;
  const cancellation = new Promise<void>((resolve) => (cancelled = resolve));
  const writer = await startWorker(t, ({ kind, reply }) => {
    if (kind === kinds.cancel) cancelled();
    if (abort.signal.aborted && kind !== kinds.question) reply(kinds.answer, answer(writer.url, "shared"));
    abort.abort();
  });
  await assert.rejects(async () => {
    for (const call = caller(writer.url, { signal: abort.signal }); ; ) await call();
  }, { name: "AbortError" });
  await cancellation;
  for (const call = caller(writer.url); (await call()) !== "shared"; );
});

test("what no frame can stand for goes over HTTP", async (t) => {
  const writer = await startWorker(t, ({ reply }) => {
    reply(kinds.answer, answer(writer.url, "shared"));
  });
  const [usual, marked] = [caller(writer.url), caller(writer.url, { headers: { authorization: "Bearer token", "x-gateway": "1" } })];
  while ((await usual()) === "plain");
  assert.equal(await usual("x".repeat(32 << 10)), "plain");
  for (let i = 0; i < 20; i++) assert.equal(await marked(), "plain");
});

test("a lent transaction is known for one though its client has declared that it retries", () => {
  assert.equal(partOf(new TextEncoder().encode('{"retries":true,"baton":"+@name","requests":[]}')), "lent");
});
