// Building blocks of the pages. Strings always become text nodes, never markup.

/**
 * @typedef {Node | string} Child
 * @typedef {{root: HTMLElement, refresh: () => Promise<void>}} Page
 */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function h(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties);
  element.append(...children);
  return element;
}

/**
 * Is `replaceChildren`, but changes the nodes that are there, so that a click, the focus, a selection and a scroll last.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function show(parent, ...children) {
  const wanted = children.map((child) => (typeof child === "string" ? new Text(child) : child));
  const present = [...parent.childNodes];
  present.slice(wanted.length).forEach((node) => node.remove());
  wanted.forEach((node, i) => (present[i] ? change(present[i], node) : parent.append(node)));
}

/** @type {(node: ChildNode, wanted: Node) => void} */
function change(node, wanted) {
  if (node.nodeName !== wanted.nodeName) {
    node.replaceWith(wanted);
  } else if (node instanceof Text) {
    if (node.data !== wanted.nodeValue) node.data = wanted.nodeValue ?? "";
  } else {
    const [element, model] = /** @type {[HTMLElement, HTMLElement]} */ ([node, wanted]);
    for (const { name } of [...element.attributes]) if (!model.hasAttribute(name)) element.removeAttribute(name);
    for (const { name, value } of model.attributes) {
      if (name === "style") element.style.cssText = value; // the page's security policy forbids the attribute
      else if (element.getAttribute(name) !== value) element.setAttribute(name, value);
    }
    element.onclick = model.onclick;
    show(element, ...model.childNodes);
  }
}

/** @type {(title: string, ...children: Child[]) => HTMLElement} */
export const card = (title, ...children) => h("section", { className: "card" }, h("h2", {}, title), ...children);

/** @type {(label: string, value: Child, note?: string) => HTMLElement} */
export const tile = (label, value, note = "") =>
  h("div", { className: "card tile" }, h("h2", {}, label), h("strong", {}, value), h("small", {}, note));

/** @type {(state: string) => HTMLElement} */
export const badge = (state) => h("span", { className: `badge ${state}` }, state);

/** @type {(text: string) => HTMLElement} */
export const hint = (text) => h("p", { className: "hint" }, text);

/** @type {(text: string) => HTMLElement} */
export const caution = (text) => h("p", { className: "caution" }, text);

/** Says which workers some figures leave out, if any. @type {(workers: string[]) => HTMLElement[]} */
export function without(workers) {
  const more = workers.length > 5 ? ` and ${number(workers.length - 5)} more` : "";
  return workers.length ? [caution(`These figures lack the workers that don't answer: ${workers.slice(0, 5).join(", ")}${more}.`)] : [];
}

/** @type {(name: string) => HTMLElement} */
export const tenantLink = (name) => h("a", { href: `#/tenant/${encodeURIComponent(name)}` }, name);

/**
 * @template Row
 * @typedef {{title: Child, cell: (row: Row) => Child, numeric?: boolean}} Column
 */

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {string} whenEmpty
 */
export function table(columns, rows, whenEmpty) {
  if (rows.length === 0) return hint(whenEmpty);
  const align = (/** @type {Column<Row>} */ column) => ({ className: column.numeric ? "number" : "" });
  const head = h("tr", {}, ...columns.map((column) => h("th", align(column), column.title)));
  const body = rows.map((row) => h("tr", {}, ...columns.map((column) => h("td", align(column), column.cell(row)))));
  return h("div", { className: "scroll" }, h("table", {}, h("thead", {}, head), h("tbody", {}, ...body)));
}

/** Shows small values with a decimal, and large ones without. @type {(value: number) => string} */
export const number = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });

/** In powers of 1,000, as the command line has them. @type {(size: number) => string} */
export function bytes(size) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, size)) / 3));
  return `${number(size / 1000 ** power)} ${units[power]}`;
}
