/** The client's end of a shared connection, which carries many calls at once. docs/internals/client-protocol.md has its frames. */

import type { Socket } from "node:net";
import { type Bytes, Reader, uint } from "./wire.js";

export const kinds = { request: 1, cancel: 2, part: 3, answer: 4, retire: 5, urgent: 6, beside: 8, question: 9, verdict: 10 };
export const flags = { tagged: 128, timed: 64, borrows: 32, named: 16 };

/** The condition of an answer that may be shown as it is. No replica meets it, so it also serves as a ping. */
export const noCondition: Bytes = "\0\0\0\0\0";

const headerSize = 5;
const maxPayload = 32 << 10;
const maxSlots = 1024;
/** So many frames are written without waiting for the event loop's turn to end, so that the worker needn't idle meanwhile. */
const fullBatch = 8;
const tickMs = 250;
/** A connection that owes something takes no more calls once a ping has had no answer for a tick, and is closed after 5 s. */
const [quietTicks, deadTicks] = [2, 20];
/** A verdict is late after this, and three usual round trips. */
const leastPatienceMs = 5;

export interface Call {
  /** The whole payload of its answer. */
  answer: Promise<Buffer>;
  abort(reason: Error): void;
}

interface Slot {
  parts: Buffer[];
  progress: () => void;
  resolve: (payload: Buffer) => void;
  reject: (reason: Error) => void;
}

export interface Question {
  askedAt: number;
  /** Is unset until the verdict has come. */
  met?: boolean;
  hear?: (met: boolean) => void;
}

export class Connection {
  /** Says that the worker has accepted the proxy's token, and so takes questions. */
  readonly trusted: boolean;
  readonly #socket: Socket;
  readonly #slots = new Map<number, Slot>();
  readonly #freed: number[] = [];
  readonly #questions = new Map<number, Question>(); // oldest first
  #asked = 0;
  #usualMs = 0;
  #unsent: { head: Bytes; body: Uint8Array | undefined }[] = [];
  #unread: Buffer | undefined;
  #ticker: NodeJS.Timeout | undefined;
  #silentTicks = 0;
  #retired = false;

  /** The socket never keeps the process alive: whoever waits for an answer does. */
  constructor(socket: Socket, trusted: boolean) {
    this.trusted = trusted;
    this.#socket = socket.unref().setKeepAlive(true, 30_000);
    socket.on("data", (bytes: Buffer) => {
      try {
        this.#receive(bytes);
      } catch (error) {
        this.#close(error);
      }
    });
    socket.on("error", this.#close.bind(this)).on("close", this.#close.bind(this, "it was closed"));
  }

  get retired(): boolean {
    return this.#retired;
  }

  /** Says whether a verdict can be expected soon. */
  get prompt(): boolean {
    const [oldest] = this.#questions.values();
    return !this.#retired && (!oldest || performance.now() - oldest.askedAt < this.#patienceMs);
  }

  get #patienceMs(): number {
    return leastPatienceMs + 3 * this.#usualMs;
  }

  /** Sends a request, unless it must go another way. `progress` hears of each part of its answer. */
  call(kind: number, head: Bytes, body: Uint8Array, progress: () => void): Call | undefined {
    if (this.#retired || this.#silentTicks >= quietTicks || this.#slots.size === maxSlots || head.length + body.length > maxPayload) return undefined;
    const number = this.#freed.pop() ?? this.#slots.size;
    let slot!: Slot;
    const answer = new Promise<Buffer>((resolve, reject) => this.#slots.set(number, (slot = { parts: [], progress, resolve, reject })));
    this.#send(kind, number, head, body);
    const abort = (reason: Error) => {
      if (this.#slots.get(number) !== slot) return;
      slot.reject(reason);
      // A paused worker that finds its client gone opens no transaction for it. It might not see a cancellation in time.
      if (this.#silentTicks >= quietTicks) this.#close(reason);
      else this.#send(kinds.cancel, number, "");
    };
    return { answer, abort };
  }

  /** Asks a standby whether a condition holds of its replica. */
  ask(condition: Bytes): Question {
    const question: Question = { askedAt: performance.now() };
    if (this.#retired) return { ...question, met: false };
    this.#questions.set(++this.#asked, question);
    this.#send(kinds.question, 0, uint(this.#asked) + condition);
    return question;
  }

  /** A verdict that is late or lost counts as a no. */
  verdict(question: Question): boolean | Promise<boolean> {
    return (
      question.met ??
      new Promise((resolve) => {
        // Timers run before sockets are read, so a busy process looks once more.
        const late = setTimeout(() => setImmediate(resolve, false), this.#patienceMs);
        question.hear = (met) => {
          clearTimeout(late);
          resolve(met);
        };
      })
    );
  }

  /** Closes the connection once its calls have ended. */
  retire(): void {
    this.#retired = true;
    if (this.#slots.size === 0) this.#close("it was retired");
  }

  #send(kind: number, slot: number, head: Bytes, body?: Uint8Array): void {
    const size = head.length + (body?.length ?? 0);
    const queued = this.#unsent.push({ head: String.fromCharCode(kind, size & 255, size >> 8, slot & 255, slot >> 8) + head, body });
    if (queued === 1) setImmediate(this.#flush);
    if (queued === fullBatch) this.#flush();
    this.#ticker ??= setInterval(this.#tick, tickMs).unref();
  }

  readonly #flush = () => {
    const frames = this.#unsent;
    if (frames.length === 0) return;
    this.#unsent = [];
    const batch = Buffer.allocUnsafe(frames.reduce((size, { head, body }) => size + head.length + (body?.length ?? 0), 0));
    let at = 0;
    for (const { head, body } of frames) {
      at += batch.write(head, at, "latin1");
      if (body) batch.set(body, at);
      at += body?.length ?? 0;
    }
    this.#socket.write(batch);
  };

  /** It counts ticks, since time in which the event loop stood still isn't the worker's silence. */
  readonly #tick = () => {
    if (this.#slots.size + this.#questions.size === 0) {
      clearInterval(this.#ticker);
      this.#ticker = undefined;
    } else if (++this.#silentTicks >= deadTicks) {
      this.#close("the worker is silent");
    } else if (this.#silentTicks === quietTicks - 1) {
      this.#send(kinds.question, 0, uint(0) + noCondition);
    }
  };

  #receive(bytes: Buffer): void {
    this.#silentTicks = 0;
    if (this.#unread) bytes = Buffer.concat([this.#unread, bytes]);
    let at = 0;
    while (bytes.length - at >= headerSize) {
      const end = at + headerSize + bytes.readUInt16LE(at + 1);
      if (end > bytes.length) break;
      this.#take(bytes.readUInt8(at), bytes.readUInt16LE(at + 3), bytes.subarray(at + headerSize, end));
      at = end;
    }
    this.#unread = at < bytes.length ? bytes.subarray(at) : undefined;
    if (this.#retired) this.retire();
  }

  #take(kind: number, number: number, payload: Buffer): void {
    const slot = this.#slots.get(number);
    if (kind === kinds.retire) {
      this.#retired = true;
    } else if (kind === kinds.verdict) {
      this.#hear(new Reader(payload));
    } else if (slot && kind === kinds.part) {
      slot.parts.push(payload);
      slot.progress();
    } else if (slot && kind === kinds.answer) {
      this.#slots.delete(number);
      this.#freed.push(number);
      slot.resolve(slot.parts.length ? Buffer.concat([...slot.parts, payload]) : payload);
    } else {
      throw new Error("the worker broke the protocol's rules");
    }
  }

  #hear(verdict: Reader): void {
    const [number, met] = [verdict.uint(), verdict.uint() === 1];
    const question = this.#questions.get(number);
    if (!question) return; // a ping's
    this.#questions.delete(number);
    this.#usualMs += (Math.min(performance.now() - question.askedAt, 100) - this.#usualMs) / 16;
    question.met = met;
    question.hear?.(met);
  }

  #close(cause: unknown): void {
    this.#retired = true;
    this.#socket.destroy();
    for (const slot of this.#slots.values()) slot.reject(new Error(`the shared connection broke: ${String(cause)}`));
    for (const question of this.#questions.values()) question.hear?.((question.met = false));
    this.#slots.clear();
    this.#questions.clear();
    this.#unsent = [];
  }
}
