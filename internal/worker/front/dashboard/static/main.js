import { accessPage } from "./access.js";
import { forgetAnswers, Refusal, refreshMs, session, staleMs } from "./api.js";
import { clusterPage } from "./cluster.js";
import { card, h, hint } from "./dom.js";
import { groupPage } from "./group.js";
import { retentionPage } from "./retention.js";
import { tenantPage } from "./tenant.js";
import { tenantsPage } from "./tenants.js";

/** @type {(selector: string) => HTMLElement} */
const find = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/** The page on show. Any other stops refreshing. @type {import("./dom.js").Page | undefined} */
let current;

/** Whether the complaint is about the worker, and so holds for the next page too. */
let outage = false;

/** When the page on show last got its figures. @type {Date | undefined} */
let refreshed;

/** Shows why the page isn't current, or with no error that it is. @param {Error} [error] */
function complain(error) {
  outage = error !== undefined && !(error instanceof Refusal && error.status < 500);
  // A slow or failed call may wait for storage or for other workers, so this one isn't blamed.
  const age = refreshed ? ` It is as of ${refreshed.toLocaleTimeString()}.` : "";
  const warning = `What you see may be out of date (${error?.message}).${age} Any other worker serves this page too.`;
  const lacksScope = error instanceof Refusal && error.status === 403;
  find("#trouble").textContent = outage ? warning : lacksScope ? `Your token can't read this page: ${error.message}.` : (error?.message ?? "");
  find("#trouble").hidden = !error;
  current?.root.classList.toggle("stale", error !== undefined);
  current?.root.toggleAttribute("hidden", lacksScope);
}

function signInForm() {
  const token = h("input", { type: "password", required: true, ariaLabel: "Admin token", placeholder: "paddock-admin-…", pattern: "\\s*[!-~]+\\s*" });
  const form = h("form", {}, token, h("button", { className: "primary" }, "Sign in"));
  form.onsubmit = (event) => {
    event.preventDefault();
    session.signIn(token.value.trim());
    navigate();
  };
  const where = hint("Paste the admin token. paddock dev prints it, and so does paddock admin-token on any node.");
  return h("div", { className: "sign-in" }, card("Sign in", where, form));
}

function pageForAddress() {
  // decodeURIComponent would throw at a stray %
  const [, kind, argument = "", prefix = ""] = location.hash.split("/").map((part) => new URLSearchParams(`=${part}`).get("") ?? "");
  if (kind === "tenant" && argument) return tenantPage(argument);
  if (kind === "group" && argument) return groupPage(argument);
  if (kind === "retention") return retentionPage();
  if (kind === "access") return accessPage();
  return kind === "tenants" ? tenantsPage(prefix, argument) : clusterPage();
}

/** @param {import("./dom.js").Page} page */
async function keepFresh(page) {
  while (page === current) {
    const late = setTimeout(() => page === current && complain(new Error("still waiting")), staleMs - refreshMs);
    const error = await page.refresh().then(() => undefined, (/** @type {Error} */ error) => error);
    clearTimeout(late);
    if (page !== current) return;
    if (!error) refreshed = new Date();
    if (error instanceof Refusal && error.status === 401) {
      session.signOut();
      navigate();
    }
    complain(error);
    await new Promise((resolve) => setTimeout(resolve, refreshMs));
  }
}

function navigate() {
  current = session.token() ? pageForAddress() : undefined;
  refreshed = undefined;
  forgetAnswers();
  if (!outage || !current) complain();
  find("nav").hidden = !current;
  find("main").replaceChildren(current?.root ?? signInForm());
  if (current) void keepFresh(current);
}

find("#sign-out").onclick = () => {
  session.signOut();
  navigate();
};
find("#find").onsubmit = (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (find("#find input"));
  location.hash = `#/tenant/${encodeURIComponent(input.value.trim().toLowerCase())}`;
  input.value = "";
};
addEventListener("hashchange", navigate);
navigate();
