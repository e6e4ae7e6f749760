const utf8 = new TextDecoder();

/** What comes before an answer's body. `fields` has each header's name, and then its value. */
interface Head {
  status: number;
  statusText: string;
  fields: Buffer[];
}

/** Node's types declare a response's getters and methods as fields, which no subclass could replace. */
const BareResponse: new (body: null, init: ResponseInit) => Pick<Response, "ok" | "status" | "statusText" | "type" | "url" | "redirected"> = Response;

/** A `Response` whose body has arrived. Its status, text and JSON cost little. It makes headers and a stream only for those who ask. */
export class WholeResponse extends BareResponse implements Response {
  readonly #head: Head;
  readonly #body: Uint8Array;
  #real: Response | undefined;

  constructor(head: Head, body: Uint8Array) {
    super(null, head);
    this.#head = head;
    this.#body = body;
  }

  /** Is `headers.get`, for a name in lower case. */
  header(name: string): string | null {
    const { fields } = this.#head;
    const isNamed = (field?: Buffer) => field?.length === name.length && field.toString("latin1").toLowerCase() === name;
    const values = fields.filter((_, i) => i % 2 === 1 && isNamed(fields[i - 1]));
    return values.length ? values.join(", ") : null;
  }

  get #response(): Response {
    if (this.#real) return this.#real;
    const { fields, ...init } = this.#head;
    const headers = new Headers();
    const texts = fields.map((field) => field.toString("latin1"));
    for (let i = 0; i < texts.length; i += 2) headers.append(texts[i] ?? "", texts[i + 1] ?? "");
    return (this.#real = new Response(this.#body.length ? this.#body : null, { ...init, headers }));
  }

  text(): Promise<string> {
    return Promise.resolve(utf8.decode(this.#body));
  }
  async json(): Promise<unknown> {
    return JSON.parse(await this.text());
  }
  clone(): Response {
    // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- it does extend Response
    return new WholeResponse(this.#head, this.#body);
  }

  get headers() {
    return this.#response.headers;
  }
  get body() {
    return this.#response.body;
  }
  get bodyUsed() {
    return this.#response.bodyUsed;
  }
  arrayBuffer() {
    return this.#response.arrayBuffer();
  }
  async bytes() {
    return new Uint8Array(await this.arrayBuffer());
  }
  blob() {
    return this.#response.blob();
  }
  formData(): Promise<never> {
    return Promise.reject(new TypeError("an answer to SQL is not a form"));
  }
}
