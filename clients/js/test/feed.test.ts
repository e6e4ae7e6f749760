import assert from "node:assert/strict";
import { test } from "node:test";
import { changedTenants, changes, FeedError } from "../src/index.js";

/** Returns options whose workers give these answers in turn, a few bytes at a time. */
function serving(...answers: (string | Response)[]) {
  const asked: string[] = [];
  const send: typeof fetch = (url) => {
    asked.push(url as string);
    const answer = answers.shift();
    if (answer === undefined) return Promise.reject(new Error("refused"));
    if (answer instanceof Response) return Promise.resolve(answer);
    const bytes = new TextEncoder().encode(answer);
    const body = new ReadableStream({
      start(stream) {
        for (let at = 0; at < bytes.length; at += 3) stream.enqueue(bytes.slice(at, at + 3));
        stream.close();
      },
    });
    return Promise.resolve(new Response(body));
  };
  return { asked, options: { url: "http://a/db/acme/", workers: ["http://b"], authToken: "t", fetch: send, giveUpAfterMs: 20_000 } };
}

async function all<T>(events: AsyncIterable<T>): Promise<T[]> {
  const list = [];
  for await (const event of events) list.push(event);
  return list;
}

const begin = '{"type":"begin","txid":2}\n';
const insert = (n: number) => `{"type":"insert","table":"t","rowid":${String(n)},"after":{}}\n`;
const commit = '{"type":"commit","txid":2,"cursor":"c2"}\n';
const position = ' {"type":"position","txid":2,"cursor":"c2"}\n';

test("a commit that is cut short goes on at another worker, with no event twice", async () => {
  const broken = '{"type":"error","code":"UNAVAILABLE","message":"no"}\n';
  const { asked, options } = serving(begin + insert(1) + '{"type":"ins', new Response("", { status: 502 }), begin + insert(1) + insert(2) + commit + broken, position);
  const events = await all(changes({ ...options, after: "c1" }));
  assert.deepEqual(events.map((e) => ("rowid" in e ? e.rowid : e.type)), ["begin", 1, 2, "commit", "position"]);
  assert.deepEqual(asked, ["a/db/acme/changes?after=c1", "b/db/acme/changes?after=c1", "a/db/acme/changes?after=c1", "b/db/acme/changes?after=c2"].map((url) => `http://${url}`));
});

test("a commit that is cut short never goes on as another", async () => {
  const made = (time: string) => `{"type":"begin","txid":2,"time":"${time}"}\n`;
  const { options } = serving(made("Monday") + insert(1), made("Tuesday") + insert(7) + insert(8) + commit + position);
  await assert.rejects(all(changes({ ...options, after: "c1" })), /START_AFRESH/);
});

test("a snapshot that is cut short starts again", async () => {
  const snapshot = '{"type":"begin","txid":2,"snapshot":true}\n';
  const events = await all(changes(serving(snapshot + insert(1), snapshot + insert(7) + commit + position).options));
  assert.deepEqual(events.map((e) => ("rowid" in e ? e.rowid : e.type)), ["begin", 1, "begin", 7, "commit", "position"]);
});

test("values keep their types", async () => {
  const row = String.raw`{"big":-9007199254740993,"f":12345678901234567.0,"inf":1e999,"text":"é\\\":9007199254740993,","base64":"text","blob":{"base64":"AP8="},"none":null}`;
  const [event] = await all(changes(serving(`data: {"type":"insert","table":"t","rowid":9223372036854775807,"after":${row}}\n\n:\n\n${position}`).options));
  const after = { big: -9007199254740993n, f: 12345678901234568, inf: Infinity, text: 'é\\":9007199254740993,', base64: "text", blob: Uint8Array.of(0, 255), none: null };
  assert.deepEqual(event, { type: "insert", table: "t", rowid: 9223372036854775807n, after });
});

test("a refusal ends the feed, and so does a cluster that stays away", async () => {
  const { options } = serving(Response.json({ code: "START_AFRESH", message: "expired" }, { status: 410 }));
  await assert.rejects(all(changes(options)), (error) => error instanceof FeedError && error.code === "START_AFRESH");
  await assert.rejects(all(changes({ ...options, giveUpAfterMs: 50 })), /refused/);
});

test("notices resume at the last position, until that is no longer behind", async () => {
  const changed = (tenant: string) => `{"type":"changed","tenant":"${tenant}","id":"1","txid":1}\n`;
  const { asked, options } = serving(changed("x") + '{"type":"position","cursor":"c1","behind":true}\n' + changed("y"), changed("y") + position);
  const events = await all(changedTenants({ ...options, url: "http://a", part: "1/2" }));
  assert.deepEqual(events.map((e) => (e.type === "position" ? e.cursor : e.tenant)), ["x", "c1", "y", "y", "c2"]);
  assert.deepEqual(asked, ["http://a/v1/changes?cursor=&part=1%2F2", "http://b/v1/changes?cursor=c1&part=1%2F2"]);
});

test("a feed takes every URL that an SQL client does, and refuses others at once", async () => {
  for (const [url, scheme] of Object.entries({ "ws://a:1/db/acme/": "http", "wss://a:1/db/acme/": "https", "libsql://a:1/db/acme/": "https", "libsql://a:1/db/acme/?tls=0": "http" })) {
    const { asked, options } = serving(position);
    await all(changes({ ...options, url }));
    assert.deepEqual(asked, [`${scheme}://a:1/db/acme/changes?after=`]);
  }
  await assert.rejects(all(changes({ ...serving(position).options, url: "file:replica.db" })), { code: "BAD_REQUEST" });
});
