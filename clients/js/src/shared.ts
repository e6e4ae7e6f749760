/**
 * Sends pipelines on shared connections. With a proxy's token, it asks a standby to confirm the lease while the writer runs the
 * request (rules R3 and R5 of docs/internals/protocol.md). Every answer passes `confirm`, so none leaves this file unconfirmed.
 */

import { dispatch } from "./dispatch.js";
import { provesItself } from "./guess.js";
import { type Call, type Connection, flags, kinds, noCondition, type Question } from "./mux.js";
import type { Answer, Exchange, Fields, Send, Standby, Transport } from "./transport.js";
import { connectionTo } from "./upgrade.js";
import { WholeResponse } from "./whole.js";
import { bool, type Bytes, fixed, Reader, text, uint } from "./wire.js";

/** A standby that could confirm an answer. It is `near` if it is much nearer than the writer. */
export interface Witness {
  origin: string;
  replica: bigint;
  near: boolean;
}

/** The clients of version 3 need a URL for each transaction, which only HTTP gives. */
const sharedPath = /^(?:\/db\/([\w@-]+))?\/v2\/pipeline$/;
const anything = /^/;

/** The headers that a frame can stand for, in the forms that it can. A request with any other goes over HTTP, where a worker judges it. */
const carried: Partial<Record<string, RegExp>> = {
  authorization: /^Bearer [^ ]/,
  "content-type": anything,
  "idempotency-key": anything,
  "paddock-borrow": anything,
  "paddock-clock": /^[0-9a-f]{16}-[0-9a-f]{16}-\d{1,15}$/,
  "paddock-patience": /^[1-9]\d{0,5}$/,
  "paddock-public-url": anything,
  "paddock-request-id": /^[0-9a-f]{16}$/,
  "paddock-stamp": anything,
  "paddock-user": /^./,
  traceparent: /^00-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}$/,
};

export const noStatements = new TextEncoder().encode('{"requests":[{"type":"close"}]}');

/** An answer as a worker sends it. */
interface Reply {
  status: number;
  fields: Fields;
  body: Buffer;
  /** What a standby must vouch for before the answer may be shown. It is `stored` if it names a record. */
  condition: Bytes;
  stored: boolean;
  tenure: number;
  standbys: Standby[];
}

/** Returns the transport for one send, to a worker that an answer has named. `witnesses` are its tenant's, the nearest first. */
export function sharing(proxyToken: string, witnesses: Witness[]): Transport {
  return (send, progress) => share(send, proxyToken, witnesses, progress) ?? dispatch(send, progress);
}

function share({ origin, path, headers = {}, body }: Send, proxyToken: string, witnesses: Witness[], progress: () => void): Exchange | undefined {
  const target = sharedPath.exec(path);
  const { authorization } = headers;
  if (!target || !body || !authorization) return undefined;
  for (const name in headers) if (!carried[name]?.test(headers[name] ?? "")) return undefined;
  const writer = connectionTo(origin, authorization, proxyToken);
  if (!writer) return undefined;

  let standby: Connection | undefined;
  const answers = (witness: Witness) => (standby = connectionTo(witness.origin, authorization, proxyToken))?.trusted && standby.prompt;
  const witness = writer.trusted ? witnesses.find(answers) : undefined;
  const id = headers["paddock-request-id"] ?? randomId();
  const tenant = text(target[1]) + text(authorization.slice("Bearer ".length));
  const [kind, head] = headOf(headers, id, witness);
  let call = writer.call(kind, head + tenant + text(headers["idempotency-key"]) + text(headers["paddock-stamp"]), body, progress);
  if (!call) return undefined;
  if (!witness) standby = undefined;
  const beside = witness && !provesItself(body) ? standby?.ask(uint(witness.replica) + "\0\0\0" + bool(true)) : undefined;

  let aborted: Error | undefined;
  /** Has the writer confirm its own lease, with a pipeline that runs nothing. A transaction couldn't repeat a long answer. */
  const stillWrites = async (tenure: number) => {
    if (aborted) throw aborted;
    call = writer.call(kinds.request, tenant + text() + text(), noStatements, progress);
    const later = call && readReply(await call.answer, false, true);
    return later?.status === 200 && later.condition === noCondition && later.tenure === tenure;
  };
  const confirm = async (first: Call): Promise<Answer> => {
    const reply = readReply(await first.answer, "paddock-borrow" in headers, writer.trusted);
    if (reply.condition !== noCondition && !(await vouched(reply, standby, beside)) && !(await stillWrites(reply.tenure))) {
      throw new Error("the writer's lease could not be confirmed");
    }
    reply.fields["paddock-request-id"] = id;
    const response = new WholeResponse({ status: reply.status, statusText: "" }, reply.fields, reply.body);
    // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- it does extend Response
    return { response, header: (name) => reply.fields[name] ?? null, standbys: reply.standbys };
  };
  return { answer: confirm(call), abort: (reason) => call?.abort((aborted = reason)) };
}

/** The standby is asked now if it hasn't been, or if the condition names a record. */
function vouched(reply: Reply, standby?: Connection, beside?: Question): boolean | Promise<boolean> {
  return standby?.verdict(beside && !reply.stored ? beside : standby.ask(reply.condition)) ?? false;
}

const randomId = () => {
  const uuid = crypto.randomUUID();
  return uuid.slice(0, 8) + uuid.slice(-8);
};

/** Returns a request's kind, and all of it that precedes its tenant. */
function headOf(headers: Fields, id: string, witness?: Witness): [kind: number, head: Bytes] {
  const { traceparent, "paddock-clock": clock, "paddock-user": user, "paddock-patience": patience } = headers;
  let kind = flags.tagged | ("paddock-borrow" in headers ? flags.borrows : 0);
  let head = fixed(id) + bool(traceparent !== undefined);
  if (traceparent) head += Buffer.from(traceparent.slice(3, 35) + traceparent.slice(36, 52), "hex").toString("latin1");
  if (clock) {
    kind |= flags.timed;
    head += fixed(clock.slice(0, 16)) + fixed(clock.slice(17, 33)) + uint(Number(clock.slice(34)));
  }
  if (user) {
    kind |= flags.named;
    head += text(user);
  }
  if (witness) return [kind | kinds.beside, head + fixed(witness.replica.toString(16)) + bool(witness.near) + uint(Number(patience ?? 0))];
  return patience ? [kind | kinds.urgent, head + uint(Number(patience))] : [kind | kinds.request, head];
}

function readReply(payload: Buffer, borrows: boolean, trusted: boolean): Reply {
  const from = new Reader(payload);
  const [status, stamp, txid, lease, writer, writerUrl] = [from.int(), from.int(), from.uint(), from.uint(), from.text(), from.text()];
  const standbyUrls = borrows ? from.text() : "";
  const fields: Fields = { "content-type": "application/json" };
  if (writer) Object.assign(fields, { "paddock-txid": String(txid), "paddock-lease": String(lease), "paddock-writer": writer });
  if (writerUrl) fields["paddock-writer-url"] = writerUrl;
  if (standbyUrls) fields["paddock-standby-urls"] = standbyUrls;
  if (stamp) fields["paddock-stamp"] = String(stamp);
  if (status === 429 || status === 503) fields["retry-after"] = "1";

  let [condition, stored, tenure] = [noCondition, false, 0];
  const standbys: Standby[] = [];
  if (trusted) {
    condition = from.span(() => {
      const [, , record] = [from.uint(), from.uint(), from.uint(), from.uint(), from.uint()];
      stored = record !== 0;
    });
    tenure = from.uint();
    for (let left = 2; left > 0; left--) {
      const standby = { url: from.text(), replica: from.bigUint() };
      if (standby.replica) standbys.push(standby);
    }
  }
  return { status, fields, body: from.rest(), condition, stored, tenure, standbys };
}
