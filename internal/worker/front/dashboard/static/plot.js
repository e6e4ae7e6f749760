import { staleMs } from "./api.js";
import { h, number } from "./dom.js";

/** @typedef {{label: string, points: {time: number, value: number}[]}} Series */

export const plotSpanMs = 120_000;

const width = 600;
const height = 150;

/** @type {(tag: string, attributes: Record<string, string | number>) => SVGElement} */
function svg(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  return element;
}

/** Returns a round number that is at least value. @type {(value: number) => number} */
function ceiling(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return power * ([1, 2, 3, 4, 6, 8].find((step) => step * power >= value) ?? 10);
}

/** Cuts a series where nobody was looking. @type {(points: Series["points"]) => Series["points"][]} */
function runs(points) {
  const starts = points.flatMap((point, i) => (point.time - (points[i - 1]?.time ?? -Infinity) > staleMs ? [i] : []));
  return starts.map((start, i) => points.slice(start, starts[i + 1]));
}

/**
 * Draws the last two minutes of some series, on an axis that starts at zero.
 * @param {Series[]} series
 */
export function plot(series) {
  const now = Date.now();
  const top = ceiling(1.05 * Math.max(...series.flatMap((line) => line.points.map((point) => point.value))));
  const canvas = svg("svg", { viewBox: `0 0 ${width} ${height}`, preserveAspectRatio: "none", role: "img" });
  canvas.setAttribute("aria-label", series.map((line) => line.label).join(" and "));
  canvas.append(svg("path", { class: "grid", d: [0, height / 2, height].map((y) => `M0 ${y}H${width}`).join("") }));

  series.forEach(({ points }, i) => {
    for (const run of runs(points)) {
      const xs = run.map((point) => width * (1 - (now - point.time) / plotSpanMs));
      const d = `M${run.map((point, j) => `${xs[j]} ${height * (1 - point.value / top)}`).join("L")}`;
      canvas.append(
        svg("path", { class: `area series-${i}`, d: `${d}V${height}H${xs[0]}Z` }),
        svg("path", { class: `line series-${i}`, d }),
      );
    }
  });

  const labels = (/** @type {string} */ className, /** @type {string[]} */ texts) =>
    h("div", { className }, ...texts.map((text) => h("span", {}, text)));
  const legend = series.map((line, i) => h("span", { className: `series-${i}` }, line.label));
  return h(
    "figure",
    { className: "plot" },
    h("figcaption", {}, ...legend),
    labels("y-axis", [top, top / 2, 0].map(number)),
    canvas,
    labels("x-axis", ["2 min ago", "1 min ago", "now"]),
  );
}
