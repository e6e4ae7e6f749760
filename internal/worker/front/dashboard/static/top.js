import { getTop } from "./api.js";
import { bytes, card, filler, h, number, show, table, tenantLink, without } from "./dom.js";

/** @typedef {"cpu_us" | "time_us" | "bytes"} Measure */

const maxListed = 8;

/** The tenants that use the most. Its call watches for a second, so the page doesn't wait for it. */
export function topCard() {
  const list = h("div");
  /** @type {Measure} */
  let order = "cpu_us";
  /** @type {import("./api.js").Top} */
  let top = { seconds: 1, tenants: [] };

  /** @type {(title: string, measure: Measure, format: (rate: number) => string) => import("./dom.js").Column<import("./api.js").TopTenant>} */
  const column = (title, measure, format) => ({
    title: h("button", { onclick: () => show(list, ...draw((order = measure))), ariaPressed: String(order === measure) }, title),
    numeric: true,
    cell: (tenant) => format(tenant[measure] / top.seconds),
  });

  /** @param {Measure} by */
  function draw(by) {
    const perSecond = (/** @type {number} */ micros) => `${number(micros / 1000)} ms`;
    const columns = [column("CPU/s", "cpu_us", perSecond), column("Time/s", "time_us", perSecond), column("Bytes/s", "bytes", bytes)];
    const rows = [...top.tenants].sort((a, b) => b[by] - a[by]).slice(0, maxListed);
    const silent = top.silent_workers ?? [];
    const none = silent.length ? "None at the workers that answer." : "No tenant is running SQL.";
    return [table([{ title: "Tenant", cell: (tenant) => tenantLink(tenant.name) }, ...columns], rows, none), ...without(silent)];
  }

  return {
    root: card("Busiest tenants", list),
    update: filler(list, async () => {
      top = await getTop();
      return draw(order);
    }),
  };
}
