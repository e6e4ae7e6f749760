import { msUntil } from "./api.js";
import { badge, card, caution, groupLink, h, hint, moment, prose, spaced, table } from "./dom.js";

/** @import {GroupEncryption, KeyCheck, Status} from "./api.js" */

const untried = () => hint("This doesn't say that the master key works now. A tenant's page tries it.");

/** Only a group with no plain copy left is called encrypted. @param {GroupEncryption} group */
function groupBadges({ kms, counted, left, clear_at, rewrapping }) {
  if (!kms) return badge("not encrypted", "quiet");
  const clear = clear_at !== undefined && msUntil(clear_at) <= 0;
  const stage = !counted || left.plain || left.workers ? badge("converting", "troubled") : clear ? badge("encrypted", "good") : badge("plain copies left", "troubled");
  return spaced(stage, rewrapping && badge("rotating", "troubled"), left.trouble && badge("held up", "bad"));
}

/** @type {(group: GroupEncryption) => HTMLElement[]} */
export const groupDetails = (group) => [groupBadges(group), h("p", {}, group.summary), ...(group.kms ? [untried()] : [])];

/** It is empty unless some group is encrypted, or some key has a backup. @param {Status} status */
export function groupsEncryptionCard({ encryption = [], key_backups = [], earlier_keys = [] }) {
  if (!encryption.length && !key_backups.length && !earlier_keys.length) return "";
  const list = table(
    [
      { title: "Group", cell: (group) => groupLink(group.group) },
      { title: "State", cell: groupBadges },
      { title: "Details", cell: (group) => prose(group.summary) },
    ],
    encryption,
    "No whole group is encrypted.",
  );
  const backups = key_backups.flatMap(({ where, current, lost }) => [
    current ? hint(`The keys' backup at ${where} has every rotation and shred.`) : caution(`The keys' backup at ${where} has yet to follow a change of keys or a shred.`),
    lost?.count ? caution(`It alone has ${lost.count} of the keys, which no rotation reaches. Keep it, and the master keys that paddock status names.`) : "",
  ]);
  const earlier = earlier_keys.map(({ free, summary }) => (free ? hint(summary) : caution(summary)));
  return card("Encryption", list, ...backups, ...earlier, untried());
}

/** @type {(key: KeyCheck) => HTMLElement | undefined} */
export const keyAlarm = ({ trouble, state }) => (trouble ? badge(`key ${state}`, "bad") : undefined);

/** @type {Record<NonNullable<KeyCheck["encryption"]>, [state: string, tone: string, meaning: string]>} */
const stages = {
  converting: ["converting", "troubled", "What it writes now is encrypted. Its earlier content is still plain."],
  plain_history: ["plain history left", "troubled", "Its content and tags are encrypted. Its history from before stays plain until that expires."],
  encrypted: ["encrypted", "good", "Its content, tags and history are encrypted in storage."],
};

/** @param {KeyCheck} key */
export function keyDetails(key) {
  if (!key.encryption) return [badge("not encrypted", "quiet")];
  const [state, tone, meaning] = stages[key.encryption];
  const effect = key.state === "denied" ? "It can't be woken, and if it is open it closes within a minute" : "It may go on while it is open, but can't be woken";
  return [
    spaced(badge(state, tone), keyAlarm(key)),
    key.trouble ? caution(`${effect}: ${key.trouble}`) : "",
    h("p", {}, meaning),
    key.kms ? hint(`It is under ${key.own ? "its own" : "its group's"} master key, ${key.kms}`) : "",
  ];
}

/** For a name that has no tenant. @param {KeyCheck} key */
export function shredDetails(key) {
  if (!key.shredded_at) return keyDetails(key); // a new tenant has just got the name
  return [
    badge("shredded", "calm"),
    h("p", {}, `Every key that this name has had is destroyed in storage, since ${moment(key.shredded_at)}.`),
    key.plain_before ? caution("It was plain at first, so backups from before its conversion may still have it.") : "",
    hint("A shred reaches no fork or export. The cluster's page says whether the keys' backup has followed."),
  ];
}
