import { getEncryption, getGroup, getRetention, getSettings, getTags } from "./api.js";
import { badge, card, caution, duration, h, number, show, spaced, tile } from "./dom.js";
import { groupDetails } from "./encryption.js";
import { limitsTable } from "./limits.js";
import { tagsTable } from "./retention.js";

/** @type {(name: string) => import("./dom.js").Page} */
export function groupPage(name) {
  const root = h("div", { className: "stack" });
  return {
    root,
    async refresh() {
      const ifAllowed = getSettings().catch(() => undefined);
      const [group, encryption, retention, tags, settings] = await Promise.all([getGroup(name), getEncryption(name), getRetention(name), getTags("groups", name), ifAllowed]);
      const stuck = group.stuck ? caution(`Migrations that have failed on some tenants, which may refuse writes: ${group.stuck.join(", ")}.`) : "";
      show(
        root,
        h("div", {}, h("h1", {}, spaced(group.name, badge("group", "quiet"), group.stuck && badge("stuck"))), stuck),
        h(
          "div",
          { className: "tiles" },
          tile("Migrations", number(group.migrations)),
          tile("Retention", duration(1000 * retention.retention_s), retention.inherited ? "the cluster's" : "its own"),
          tile("Tags", number(tags.length)),
        ),
        h(
          "div",
          { className: "columns" },
          card("Tags", ...tagsTable(tags)),
          h("div", { className: "stack" }, card("Encryption", ...groupDetails(encryption)), card("Limits", limitsTable({}, group.limits, settings))),
        ),
      );
    },
  };
}
