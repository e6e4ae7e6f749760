import { isNearer } from "./guess.js";
import type { Witness } from "./shared.js";
import type { Answer, Exchange, Send, Standby, Transport } from "./transport.js";

const tickMs = 250; // between health checks of a quiet worker
const silenceMs = 1250; // after which a worker is left for one that answers
const checkForMs = 5000;
const measureEveryMs = 30_000;
const samples = 5; // of a round trip. The first makes the connection
const maxNotes = 100_000;

/** Notes something about a tenant or a cluster, and forgets the one that was noted longest ago if there are too many. */
export function remember<Note>(notes: Map<string, Note>, about: string, note: Note): void {
  notes.delete(about);
  notes.set(about, note);
  if (notes.size > maxNotes) notes.delete(notes.keys().next().value ?? "");
}

interface Health {
  heardAt: number;
  /** When it last failed, or 0 if it has answered since. */
  failedAt: number;
  checking: boolean;
  /** The shortest of its last samples, or NaN. */
  roundTripMs: number;
  measuredAt: number;
}

/**
 * Knows one cluster: each tenant's writer, and which workers to avoid.
 *
 * A paused worker keeps its connections open, and a long query is just as silent. So a request is given
 * up only if its worker answers nothing at all, not even a health check, while another worker does.
 */
export class Workers {
  readonly #health = new Map<string, Health>(); // by origin
  readonly #writers = new Map<string, string>(); // by tenant
  readonly #standbys = new Map<string, Standby[]>(); // by tenant. Each URL is an origin
  readonly #origins = new Map<string, string | undefined>(); // by the URL that an answer named
  readonly #given: string[]; // the application's own URL first
  readonly #secure: boolean;
  readonly #transport: Transport;

  constructor(own: URL, others: URL[], transport: Transport) {
    this.#secure = own.protocol === "https:";
    this.#given = [own, ...others].filter((url) => this.#keepsTls(url)).map((url) => url.origin);
    this.#transport = transport;
  }

  /** Says whether the application gave this origin, as opposed to an answer naming it. */
  isGiven(origin: string): boolean {
    return this.#given.includes(origin);
  }

  /** Returns the tenant's writer, if that is known to answer. Its address may not be one that we can reach. */
  writerOf(tenant: string): string | undefined {
    const writer = this.#writers.get(tenant);
    return writer && this.#proven(writer) ? writer : undefined;
  }

  /** Returns the tenant's standby in this zone, if its writer is in another. */
  borrowerOf(tenant: string, writer: string): string | undefined {
    return this.#standbys.get(tenant)?.find(({ url }) => isNearer(this.#roundTripMs(url), this.#roundTripMs(writer)) && this.#proven(url))?.url;
  }

  /** Returns the standbys that could confirm the writer's answers, the nearest first. */
  witnessesOf(tenant: string, writer: string): Witness[] {
    const witnesses = [];
    for (const { url, replica } of this.#standbys.get(tenant) ?? []) {
      if (!replica) continue;
      const ms = this.#roundTripMs(url);
      if (this.#proven(url)) witnesses.push({ origin: url, replica, ms, near: isNearer(ms, this.#roundTripMs(writer)) });
    }
    return witnesses.sort((a, b) => a.ms - b.ms);
  }

  /** Returns the application's own URL, or else another that hasn't failed, or else the one that failed longest ago. */
  any(): string {
    return (
      this.#given.find((origin) => this.#usable(origin)) ??
      [...this.#health.keys()].find((origin) => this.#proven(origin)) ??
      this.#given.reduce((best, origin) => (this.#of(origin).failedAt < this.#of(best).failedAt ? origin : best))
    );
  }

  /**
   * Is {@link any} after a send that is in doubt. Others may have failed with its worker, so it prefers one that has been heard since.
   * The tenant's standbys come first, since each is either the next writer, or knows who is.
   */
  survivor(tenant: string): string {
    const all = [...(this.#standbys.get(tenant) ?? []).map(({ url }) => url), ...this.#given, ...this.#health.keys()];
    return all.find((origin) => this.#heardWithin(origin, silenceMs - tickMs) && this.#usable(origin)) ?? this.any();
  }

  /** Notes the workers that an answer named, unless going there would give up TLS. */
  learn(tenant: string, answer: Answer): void {
    const named: Standby[] | undefined = answer.standbys?.length ? answer.standbys : answer.header("paddock-standby-urls")?.split(" ").map((url) => ({ url }));
    if (named) {
      const known = this.#standbys.get(tenant);
      const standbys = named.flatMap((standby) => {
        const url = this.#originOf(standby.url);
        return url ? [{ ...known?.find((other) => other.url === url), ...standby, url }] : [];
      });
      remember(this.#standbys, tenant, standbys);
    }
    const writer = this.#originOf(answer.header("paddock-writer-url") ?? "");
    if (!writer) return;
    remember(this.#writers, tenant, writer);
    if (this.#of(writer).heardAt === -Infinity) this.#check(writer);
  }

  /** Forgets an origin that only an answer has named, if a given one can be asked instead, and says whether it did. */
  forget(tenant: string, origin: string): boolean {
    if (this.isGiven(origin) || !this.#given.some((given) => this.#usable(given))) return false;
    this.#writers.delete(tenant);
    this.#standbys.delete(tenant);
    return true;
  }

  answered(origin: string): void {
    Object.assign(this.#of(origin), { heardAt: performance.now(), failedAt: 0 });
  }

  failed(origin: string): void {
    this.#of(origin).failedAt = performance.now();
  }

  /** Sends once, and gives up if the worker falls silent, or if the answer stands still for `timeoutMs`. It gets `uploadMs` more to begin. */
  send(send: Send, timeoutMs: number, uploadMs: number, transport = this.#transport): Exchange {
    const { origin } = send;
    const start = performance.now();
    let due = start + timeoutMs + uploadMs;
    const exchange = transport(send, () => {
      due = (this.#of(origin).heardAt = performance.now()) + timeoutMs;
    });
    let askedAt = start;
    let asked = 0; // ticks since the worker was heard. Time in which the event loop stood still isn't its silence
    const timer = setInterval(() => {
      if (performance.now() > due) exchange.abort(new Error("the send made no progress within sendTimeoutMs"));
      if (this.#heardWithin(origin, tickMs)) return;
      asked = this.#of(origin).heardAt > askedAt ? 1 : asked + 1;
      askedAt = performance.now();
      this.#check(origin);
      const others = [...new Set([...this.#given, ...this.#health.keys()])].filter((other) => other !== origin);
      const unasked = others.filter((other) => !this.#of(other).checking);
      const another = unasked[Math.floor(Math.random() * unasked.length)];
      if (another && !others.some((other) => this.#heardWithin(other, tickMs))) this.#check(another);
      const overdue = asked >= silenceMs / tickMs - 1 && performance.now() - start >= silenceMs && !this.#heardWithin(origin, silenceMs);
      if (overdue && others.some((other) => this.#heardWithin(other, silenceMs - tickMs))) {
        exchange.abort(new Error("the worker stopped answering"));
      }
    }, tickMs);
    const stop = () => {
      clearInterval(timer);
    };
    exchange.answer.then(stop, stop);
    return exchange;
  }

  #originOf(url: string): string | undefined {
    if (!this.#origins.has(url)) remember(this.#origins, url, URL.canParse(url) && this.#keepsTls(new URL(url)) ? new URL(url).origin : undefined);
    return this.#origins.get(url);
  }

  #keepsTls(url: URL): boolean {
    return !this.#secure || url.protocol === "https:";
  }

  #of(origin: string): Health {
    const health = this.#health.get(origin) ?? { heardAt: -Infinity, failedAt: 0, checking: false, roundTripMs: NaN, measuredAt: -Infinity };
    this.#health.set(origin, health);
    return health;
  }

  #heardWithin(origin: string, ms: number): boolean {
    return performance.now() - this.#of(origin).heardAt < ms;
  }

  #proven(origin: string): boolean {
    return this.#usable(origin) && this.#heardWithin(origin, Infinity);
  }

  /** A worker that failed is avoided for a tick, and then until it passes a health check. */
  #usable(origin: string): boolean {
    const { failedAt } = this.#of(origin);
    if (failedAt && performance.now() - failedAt > tickMs) this.#check(origin);
    return !failedAt;
  }

  /** Returns what is known, and measures it again now and then. */
  #roundTripMs(origin: string): number {
    const health = this.#of(origin);
    if (performance.now() - health.measuredAt > measureEveryMs) {
      health.measuredAt = performance.now();
      void this.#measure(origin).then((ms) => (health.roundTripMs = ms));
    }
    return health.roundTripMs;
  }

  async #measure(origin: string): Promise<number> {
    let shortest = Infinity;
    for (let sample = 0; sample < samples; sample++) {
      const start = performance.now();
      if (!(await this.#ask(origin))) return NaN;
      shortest = Math.min(shortest, performance.now() - start);
    }
    return shortest;
  }

  #check(origin: string): void {
    const health = this.#of(origin);
    if (health.checking) return;
    health.checking = true;
    void this.#ask(origin).finally(() => (health.checking = false));
  }

  /** Makes a health check, and says whether it was answered. */
  #ask(origin: string): Promise<boolean> {
    const exchange = this.#transport({ method: "HEAD", origin, path: "/healthz" }, () => undefined);
    const timeout = AbortSignal.timeout(checkForMs); // which doesn't keep the process alive, as a timer would
    timeout.onabort = () => {
      exchange.abort(new Error("the health check got no answer"));
    };
    return exchange.answer
      .then(
        () => {
          this.answered(origin);
          return true;
        },
        () => {
          this.failed(origin);
          return false;
        },
      )
      .finally(() => {
        timeout.onabort = null; // Node 20 collects a signal that nothing refers to
      });
  }
}
