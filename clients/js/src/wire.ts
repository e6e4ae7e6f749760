/** The numbers and texts of a shared connection's frames. What is to be sent is a string with one character for each byte. */

export type Bytes = string;

const byte = String.fromCharCode;

export const bool = (value: boolean): Bytes => byte(Number(value));

export function uint(value: number | bigint): Bytes {
  let bytes = "";
  let rest = BigInt(value);
  for (; rest > 127n; rest >>= 7n) bytes += byte(Number(rest & 127n) | 128);
  return bytes + byte(Number(rest));
}

/** Takes up to 16 hexadecimal digits. */
export const fixed = (digits: string): Bytes => Buffer.from(digits.padStart(16, "0"), "hex").reverse().toString("latin1");

/** Takes a header's value, which has one character for each byte too. */
export const text = (value = ""): Bytes => (value.length < 128 ? byte(value.length) : uint(value.length)) + value;

/** Takes values off the front of a payload, and throws at its end. */
export class Reader {
  readonly #bytes: Buffer;
  #at = 0;

  constructor(bytes: Buffer) {
    this.#bytes = bytes;
  }

  /** Is exact up to 2^53. */
  uint(): number {
    for (let value = 0, weight = 1; ; weight *= 128) {
      const next = this.#bytes.readUInt8(this.#at++);
      value += (next & 127) * weight;
      if (next < 128) return value;
    }
  }

  bigUint(): bigint {
    for (let value = 0n, shift = 0n; ; shift += 7n) {
      const next = this.#bytes.readUInt8(this.#at++);
      value |= BigInt(next & 127) << shift;
      if (next < 128) return value;
    }
  }

  int(): number {
    const folded = this.uint();
    return folded % 2 ? -(folded + 1) / 2 : folded / 2;
  }

  text(): string {
    const length = this.uint();
    if (length > this.#bytes.length - this.#at) throw new RangeError("a text is longer than its frame");
    return this.#bytes.toString("latin1", this.#at, (this.#at += length));
  }

  /** Returns the bytes that `read` takes, as they are. */
  span(read: () => void): Bytes {
    const start = this.#at;
    read();
    return this.#bytes.toString("latin1", start, this.#at);
  }

  rest(): Buffer {
    return this.#bytes.subarray(this.#at);
  }
}
