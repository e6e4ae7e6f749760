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

/** @type {(title: string, ...children: Child[]) => HTMLElement} */
export const card = (title, ...children) => h("section", { className: "card" }, h("h2", {}, title), ...children);

/** @type {(label: string, value: Child, note?: string) => HTMLElement} */
export const tile = (label, value, note = "") =>
  h("div", { className: "card tile" }, h("h2", {}, label), h("strong", {}, value), h("small", {}, note));

/** @type {(state: string) => HTMLElement} */
export const badge = (state) => h("span", { className: `badge ${state}` }, state);

/** @type {(text: string) => HTMLElement} */
export const hint = (text) => h("p", { className: "hint" }, text);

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

/** @type {(size: number) => string} */
export function bytes(size) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, size)) / 10));
  return `${number(size / 1024 ** power)} ${units[power]}`;
}
