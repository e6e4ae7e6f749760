import { getStoreGroups } from "./api.js";
import { badge, bytes, card, filler, h, number, table } from "./dom.js";
import { stateOf } from "./nodes.js";

/** @import {ClusterNode, StoreGroup} from "./api.js" */

const allSlots = 4096;
/** The first so many stores of a group hold its files. */
const holding = 3;

/** @type {(groups: StoreGroup[], nodes: ClusterNode[]) => HTMLElement} */
function groupsTable(groups, nodes) {
  const states = new Map(nodes.map((node) => [node.name, stateOf(node)]));
  const storeState = (/** @type {string} */ store) => states.get(store) ?? "down";
  const share = (/** @type {number} */ slots) => `${number((100 * slots) / allSlots)}%`;

  /** The API's state is only about the group's share. @param {StoreGroup} group */
  function state(group) {
    const unwell = group.stores.filter((store) => storeState(store) !== "up").map((store) => badge(`${store} ${storeState(store)}`, storeState(store)));
    return h("div", { className: "badges" }, ...(unwell.length && group.state === "serving" ? [] : [badge(group.state)]), ...unwell);
  }

  /** @type {(group: StoreGroup, size: number) => string} */
  const ifHeard = (group, size) => (group.stores.slice(0, holding).every((store) => storeState(store) === "down") ? "–" : bytes(size));

  return table(
    [
      { title: "Stores", cell: (group) => group.stores.join(", ") },
      { title: "State", cell: state },
      { title: "Weight", numeric: true, cell: (group) => number(group.weight) },
      { title: "Tenants", numeric: true, cell: ({ slots, target_slots }) => share(slots) + (slots === target_slots ? "" : ` → ${share(target_slots)}`) },
      { title: "Used", numeric: true, cell: (group) => ifHeard(group, group.used_bytes) },
      { title: "Free", numeric: true, cell: (group) => ifHeard(group, group.free_bytes) },
    ],
    groups,
    "None is known.",
  );
}

/** The groups of stores. A cluster on S3 has none, and no card. */
export function storesCard() {
  /** @type {ClusterNode[]} */
  let nodes = [];
  const list = h("div");
  const root = card("Groups of stores", list);
  const fill = filler(list, async () => [groupsTable(await getStoreGroups(), nodes)]);
  root.hidden = true;
  return {
    root,
    async update(/** @type {ClusterNode[]} */ latest) {
      nodes = latest;
      root.hidden &&= !nodes.some((node) => node.role === "store");
      if (!root.hidden) await fill();
    },
  };
}
