import { Refusal, session } from "./api.js";
import { clusterPage } from "./cluster.js";
import { card, h, hint } from "./dom.js";
import { tenantPage, tenantsPage } from "./tenants.js";

const refreshMs = 2000;

/** @type {(selector: string) => HTMLElement} */
const find = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/** The page on show. Any other stops refreshing. @type {import("./dom.js").Page | undefined} */
let current;

/** @param {string} message */
function complain(message) {
  find("#trouble").textContent = message;
  find("#trouble").hidden = !message;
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
  const [, kind, argument = ""] = location.hash.split("/");
  if (kind === "tenant" && argument) return tenantPage(argument);
  return kind === "tenants" ? tenantsPage(argument) : clusterPage();
}

/** @param {import("./dom.js").Page} page */
async function keepFresh(page) {
  while (page === current) {
    const error = await page.refresh().then(() => undefined, (/** @type {Error} */ error) => error);
    if (page !== current) return;
    if (error instanceof Refusal && error.status === 401) {
      session.signOut();
      navigate();
    }
    if (error === undefined || error instanceof Refusal) complain(error?.message ?? "");
    else complain(`This worker doesn't answer, so what you see may be out of date. Any other worker serves this page too. (${error.message})`);
    page.root.classList.toggle("stale", error !== undefined);
    await new Promise((resolve) => setTimeout(resolve, refreshMs));
  }
}

function navigate() {
  complain("");
  current = session.token() ? pageForAddress() : undefined;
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
