import { bytes, number, table } from "./dom.js";

/**
 * The tenant's own limits come before its group's, and those before the cluster's setting, which only the admin token may read.
 * @param {Record<string, number>} own
 * @param {Record<string, number>} ofGroup
 * @param {{concurrent?: boolean} | undefined} settings Undefined if they couldn't be read.
 */
export function limitsTable(own, ofGroup, settings) {
  const { concurrent, not_concurrent, quoted_strings, ...amounts } = { ...ofGroup, ...own };
  const rows = Object.entries(amounts).map(([limit, value]) => ({ limit, value: limit.endsWith("bytes") ? bytes(value) : number(value) }));
  if (concurrent || not_concurrent || settings?.concurrent) rows.push({ limit: "concurrent", value: own.concurrent || !not_concurrent ? "on" : "off" });
  else if (!settings) rows.push({ limit: "concurrent", value: "as the cluster's setting, which couldn't be read" });
  if (quoted_strings) rows.push({ limit: "quoted_strings", value: "on" });
  return table(
    [
      { title: "Limit", cell: ({ limit }) => limit },
      { title: "Value", numeric: true, cell: ({ value }) => value },
    ],
    rows,
    "It has the default limits.",
  );
}
