import { partOf } from "./guess.js";
import { clockHeader } from "./clock.js";
import { dispatch, nodesDispatcher } from "./dispatch.js";
import { noStatements, sharing } from "./shared.js";
import { type Answer, type Fields, over } from "./transport.js";
import { remember, Workers } from "./workers.js";

/** Options of {@link retryingFetch}. */
export interface RetryOptions {
  /** Other workers' URLs. A request goes to the next one when a worker doesn't answer, so with these a `fetch` is for one cluster only. */
  workers?: string[];
  /**
   * A named token with the scope `proxy`, which opens no tenant. With it, a standby confirms each read while the writer runs it, which saves
   * a round trip between zones. It is used only in Node.js, and without a `fetch` of your own. Never give it to a browser.
   */
  proxyToken?: string | undefined;
  /** When to stop retrying. The default is a minute; Paddock remembers a key for ten. */
  giveUpAfterMs?: number;
  /** How long a send may make no progress. The default, 45 s, allows for Paddock's default limit on SQL time. */
  sendTimeoutMs?: number;
  /** How long Paddock may keep a request waiting, in place of 9 s or the token's own. Both times above grow by as much. The most is 5 minutes. */
  patienceMs?: number;
  /**
   * Declares that all of the client's interactive transactions go through `transaction`. They then run side by side while they would queue
   * for their tenant, unless that forbids it, so a busy tenant commits many more. It is off because new rowids may then have gaps,
   * and commit out of order: turn it on if nothing depends on that (journal/clients-that-retry.md).
   */
  concurrentWhenContended?: boolean;
  /** What to send with. The default is undici's global dispatcher in Node.js, and elsewhere the global `fetch`. */
  fetch?: typeof fetch;
}

type Body = Uint8Array<ArrayBuffer>;
/** `stranger` marks a refusal from a former writer's address, which may since have gone to another cluster, or to any server. */
type Outcome = Answer & { stranger?: boolean };

const keyHeader = "idempotency-key";
const stampHeader = "paddock-stamp";
const publicUrlHeader = "paddock-public-url";
const patienceHeader = "paddock-patience";
const adminToken = /^Bearer +paddock-admin-/i;
const hranaPath = /(?:\/db(?:\/([^/]+))?)?(?:\/tx\/[0-9a-z]+)?\/v[23]\/(?:pipeline|cursor)$/;

/** No `fetch` tells how an upload goes, so a body gets the time that it takes at 8 kB/s, while its key can outlast a resend. */
const uploadMs = (body: Body) => Math.min(body.length / 8, 240_000);

/** Returns how much longer than usual Paddock may keep a request waiting, by its header or else its token's first claim. */
function extraPatienceMs(headers: Fields): number {
  const claim = /\.eyJwYXRpZW5jZSI6([A-Za-z0-9]{12})/.exec(headers.authorization ?? "")?.[1] ?? ""; // after {"patience":
  const declared = parseInt(headers[patienceHeader] ?? atob(claim)) || 0;
  return Math.max(Math.min(declared, 300_000) - 9000, 0);
}

/** The codes whose status is no plain 4xx. */
const statuses: Partial<Record<string, number>> = { OVERLOADED: 429, UNAVAILABLE: 503, OUTCOME_UNKNOWN: 504, KEY_EXPIRED: 504, ANSWER_LOST: 504 };
const isFinal = (status: number) => status < 500 && status !== 408 && status !== 429;

/** Reads the stamp of a refusal. A gateway may echo the request's, alone or beside it. */
function clusterTime(answer: Answer, sent: Fields): number | undefined {
  const stamps = answer.header(stampHeader)?.split(/\s*,\s*/);
  const stamp = stamps?.find((value) => /^\d+$/.test(value) && value !== sent[stampHeader]);
  return stamp === undefined ? undefined : Number(stamp);
}

/**
 * Returns a `fetch` that gives each SQL request an idempotency key, and sends it to the tenant's
 * writer, or else through other workers, until it is answered.
 * Paddock applies it at most once. Other requests pass through.
 *
 * If it gives up, the answer is a 503 or a 4xx only if no send can have applied, and otherwise a 504
 * with the code `OUTCOME_UNKNOWN`.
 */
export function retryingFetch(options: RetryOptions = {}): typeof fetch {
  const { giveUpAfterMs = 60_000, sendTimeoutMs = 45_000, fetch: send = fetch } = options;
  const transport = options.fetch || !nodesDispatcher() ? over(send) : dispatch;
  const proxyToken = options.proxyToken?.trim() ?? ""; // it often comes from a file
  let skewMs = 0; // the cluster's clock minus ours
  const others = (options.workers ?? []).map((url) => new URL(url));
  const clusters = new Map<string, Workers>();
  const leases = new Map<string, string>(); // of the tenants that the admin token has reached

  function mintKey(headers: Fields): void {
    headers[keyHeader] = crypto.randomUUID();
    headers[stampHeader] = String(Math.max(Date.now() + skewMs, 1)); // a lower one is no time, and its refusal would correct nothing
  }

  /** Is for a refused stamp, when no send is in doubt. Nothing was applied, so the request can start afresh. */
  function correctClock(refusal: Answer, headers: Fields): void {
    skewMs = (clusterTime(refusal, headers) ?? Date.now()) - Date.now();
    mintKey(headers);
  }

  /** Sends once. `last` is what came of the send before. */
  async function attempt(request: Request, own: URL, headers: Fields, body: Body, inDoubt: boolean, last?: Outcome): Promise<Outcome> {
    const { signal } = request;
    signal.throwIfAborted();
    const [workerPath = "", name] = hranaPath.exec(own.pathname) ?? [];
    const cluster = clusterOf(own);
    const workers = clusters.get(cluster) ?? new Workers(own, others, transport);
    remember(clusters, cluster, workers);
    const tenant = name?.split(/@|%40/)[0] ?? headers.authorization ?? "";
    const timed = { ...headers, ...clockHeader() };
    const part = "paddock-clock" in timed ? partOf(body) : undefined;
    if (part === "begins") timed["paddock-borrow"] = "1";
    const writer = workers.writerOf(tenant);
    const borrower = part && writer && !last ? workers.borrowerOf(tenant, writer) : undefined;
    const origin = borrower ?? writer ?? (inDoubt && !last?.stranger ? workers.survivor(tenant) : workers.any());
    // A load balancer's URL may have a prefix that workers don't know.
    const path = writer || !workers.isGiven(origin) ? workerPath : own.pathname;
    // Any other origin may be a load balancer, which must go on spreading the requests.
    const shared = writer && transport === dispatch ? sharing(proxyToken, borrower ? [] : workers.witnessesOf(tenant, writer)) : undefined;
    const exchange = workers.send({ method: "POST", origin, path, headers: timed, body }, sendTimeoutMs, uploadMs(body) + extraPatienceMs(headers), shared);
    const abort = () => {
      exchange.abort(new Error("the caller aborted"));
    };
    signal.addEventListener("abort", abort);
    try {
      const answer = await exchange.answer;
      if (answer.response.status >= 500) workers.failed(origin);
      else workers.answered(origin);
      if (answer.response.ok) workers.learn(tenant, answer);
      if (answer.response.ok || !isFinal(answer.response.status)) return answer;
      const strange = [undefined, "UNAUTHORIZED", "TENANT_NOT_FOUND"].includes(await codeOf(answer.response));
      return { ...answer, stranger: strange && workers.forget(tenant, origin) };
    } catch (error) {
      signal.throwIfAborted();
      workers.failed(origin);
      return { response: outcomeUnknown(String(error)), header: () => null };
    } finally {
      signal.removeEventListener("abort", abort);
    }
  }

  /** Makes attempts until one is answered, or time runs out. */
  async function deliver(request: Request, url: URL, body: Body, headers = fieldsOf(request)): Promise<Response> {
    const ownKey = !headers[keyHeader]; // Paddock takes an empty one for none
    if (ownKey) mintKey(headers);
    headers["content-type"] = "application/json; paddock=keyed"; // by which Paddock notices if a gateway drops the key
    // A transaction's URL then stays with the application's own, whichever worker answers.
    headers[publicUrlHeader] ??= request.url;
    if (options.patienceMs !== undefined) headers[patienceHeader] ??= String(Math.ceil(options.patienceMs));

    const deadline = performance.now() + giveUpAfterMs + uploadMs(body) + extraPatienceMs(headers);
    let inDoubt = false;
    let corrected = false;
    let answer: Outcome | undefined;
    for (let pauseMs = 20; ; pauseMs = Math.min(2 * pauseMs, 2000)) {
      answer = await attempt(request, url, headers, body, inDoubt, answer);
      const { response } = answer;
      if (response.ok) {
        // Inside a transaction, KEY_EXPIRED is an answer with a stamp. The writer still has the transaction.
        if (clusterTime(answer, headers) === undefined || inDoubt || !ownKey || corrected) return response;
        correctClock(answer, headers);
        corrected = true;
        continue;
      }
      const code = await codeOf(response);
      if (isFinal(response.status) && !answer.stranger) return inDoubt || !code ? outcomeUnknown(`the last send got ${String(response.status)}`) : response;
      if (code === "ANSWER_LOST") return response;
      if (code === "KEY_EXPIRED") {
        if (inDoubt || !ownKey) return response;
        correctClock(answer, headers);
      } else if (answer.stranger ? !code : code !== "UNAVAILABLE" && code !== "OVERLOADED") {
        inDoubt = true;
      }
      const waitMs = Math.max(pauseMs, 1000 * Number(response.headers.get("Retry-After")) || 0) * (1 + Math.random() / 2);
      if (performance.now() + waitMs > deadline) {
        return inDoubt && code !== "OUTCOME_UNKNOWN" ? outcomeUnknown(`the last send got ${String(response.status)}`) : response;
      }
      await new Promise((resolve) => setTimeout(resolve, waitMs));
    }
  }

  /**
   * The admin token works on a later tenant of the same name, which would apply a resent request again.
   * So every send names a lease from before the first, and such a tenant refuses it.
   */
  async function deliverToOneTenant(request: Request, name: string, body: Body): Promise<Response> {
    const url = new URL(request.url);
    const at = (path: string) => new URL(url.pathname.replace(hranaPath, (sqlPath) => sqlPath.replace(/^\/db\/[^/]+\/(.*)/, `/db/${path}`)), url);
    const tenant = `${clusterOf(url)} ${name}`;
    const known = leases.get(tenant);
    if (known) {
      const response = await deliver(request, at(`${name}@0${known}/$1`), body);
      if (response.status !== 404) return response;
    }
    const now = await deliver(request, at(`${name}/v2/pipeline`), noStatements, { ...fieldsOf(request), [keyHeader]: "" });
    const lease = now.headers.get("Paddock-Lease");
    if (!now.ok) return now;
    if (!lease) return refusal(400, "BAD_REQUEST", "the request was not sent, since a gateway has dropped the header Paddock-Lease, which the admin token needs");
    remember(leases, tenant, lease);
    return deliver(request, at(`${name}@0${lease}/$1`), body);
  }

  return async (input, init) => {
    const request = input instanceof Request && !init ? input : new Request(input, init);
    const url = new URL(request.url);
    const [sqlPath, name] = hranaPath.exec(url.pathname) ?? [];
    if (request.method !== "POST" || !sqlPath) return send(request);
    if (url.search) return refusal(400, "BAD_REQUEST", "a URL for SQL takes no parameters. To query the past, name the moment in the path, as in /db/acme@txid-1041/");
    if (/(@|%40)[1-9]\d*$/.test(name ?? "")) return refusal(400, "BAD_REQUEST", "a number alone may mean a txid or a lease: write acme@txid-7 to read the past, or acme@07 to name the lease");
    const given = new Uint8Array(await request.arrayBuffer());
    const body = options.concurrentWhenContended ? declareRetries(given) : given;
    const byNameOnly = name && !/@|%40/.test(name) && adminToken.test(request.headers.get("Authorization") ?? "");
    return byNameOnly ? deliverToOneTenant(request, name, body) : deliver(request, url, body);
  };
}

const retriesField = new TextEncoder().encode('{"retries":true,');

/** Puts that field first in a body. One that is no JSON object with a field stays as it is, for Paddock to refuse.
 * So does a keyed transaction's, whose own field must come first, and which is never concurrent. */
function declareRetries(body: Body): Body {
  const opening = /^\s*\{(?=\s*"(?!keyed_transaction"))/.exec(String.fromCharCode(...body.subarray(0, 64)))?.[0];
  if (!opening) return body;
  const declared = new Uint8Array(retriesField.length + body.length - opening.length);
  declared.set(retriesField);
  declared.set(body.subarray(opening.length), retriesField.length);
  return declared;
}

function fieldsOf(request: Request): Fields {
  const fields: Fields = {};
  for (const [name, value] of request.headers) if (name !== "accept-encoding") fields[name] = value; // only the transport knows what it can decode
  return fields;
}

/** Returns all of a URL but its SQL path. One gateway may have several clusters behind it. */
function clusterOf(url: URL): string {
  return url.origin + url.pathname.replace(hranaPath, "");
}

/**
 * Returns a refusal's code, if Paddock made it. A gateway may have passed the request on, whatever it answers.
 * Its JSON may have the same codes, but only Paddock's repeats code and message in a third field.
 */
async function codeOf(response: Response): Promise<string | undefined> {
  try {
    const { code, message, error } = (await response.clone().json()) as { code: string; message: string; error: unknown };
    const ownStatus = code in statuses ? response.status === statuses[code] : isFinal(response.status);
    return ownStatus && error === `${code}: ${message}` ? code : undefined;
  } catch {
    return undefined; // an error page
  }
}

function outcomeUnknown(cause: string): Response {
  return refusal(504, "OUTCOME_UNKNOWN", `the request may or may not have been applied: ${cause}`);
}

function refusal(status: number, code: string, message: string): Response {
  return Response.json({ code, message, error: `${code}: ${message}` }, { status });
}
