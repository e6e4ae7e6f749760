import { nodesDispatcher } from "./dispatch.js";

let name: string | undefined;

/** Names this machine by its boot id, and this copy of the module by chance. Only Node.js on Linux can. */
function nameClock(): string {
  try {
    if (!nodesDispatcher()) return "";
    const machine = process.getBuiltinModule("node:fs").readFileSync("/proc/sys/kernel/random/boot_id", "ascii");
    const digits = (id: string) => id.replaceAll("-", "").slice(0, 16);
    return `${digits(machine)}-${digits(crypto.randomUUID())}`;
  } catch {
    return "";
  }
}

/**
 * Returns the header that has a reading of this process's clock, for one send. With it, the statements of a
 * transaction need no trip to a standby. There is none if the machine has no name.
 */
export function clockHeader(): Record<string, string> {
  name ??= nameClock();
  return name ? { "paddock-clock": `${name}-${String(Math.floor(performance.now()))}` } : {};
}
