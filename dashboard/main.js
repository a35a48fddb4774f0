// The frame: which page is shown, and what is said on all of them.
//
// A page has a `title`, a `purpose` and an `icon`, and one of:
// - `draw(feed)`, which gives all that it shows, and is called again each second;
// - `open(parameters)`, which gives a page with forms, and is called once.

import { claimAddress, forgetToken, hasToken } from "./api.js";
import { element, show } from "./dom.js";
import { feed, follow } from "./feed.js";
import { clusterState, notices } from "./health.js";
import * as deployments from "./pages/deployments.js";
import * as failures from "./pages/failures.js";
import * as keys from "./pages/keys.js";
import * as leases from "./pages/leases.js";
import * as nodes from "./pages/nodes.js";
import * as outcomes from "./pages/outcomes.js";
import * as overview from "./pages/overview.js";
import * as run from "./pages/run.js";
import * as workflows from "./pages/workflows.js";
import { badge, notice } from "./parts.js";

const PAGES = new Map(
  Object.entries({
    overview,
    nodes,
    leases,
    workflows,
    failures,
    deployments,
    keys,
    outcomes,
    run,
  }),
);
const THEME_ITEM = "leaseflow-theme";

const find = (selector) => document.querySelector(selector);

let page;

function navigate() {
  claimAddress();
  const [, path, query] = /^#?\/*([^?]*)(.*)/s.exec(location.hash);
  page = PAGES.get(path) ?? overview;
  document.title = `${page.title} · Leaseflow`;
  find("h1").textContent = page.title;
  find("#purpose").textContent = page.purpose;
  show(
    find("nav"),
    [...PAGES].map(([path, each]) => navigationLink(path, each)),
  );
  find("#page").replaceChildren(page.open?.(new URLSearchParams(query)) ?? "");
  find("#page").classList.toggle("live", "draw" in page);
  refresh();
}

function navigationLink(path, each) {
  const icon = element("svg", { viewBox: "0 0 24 24" }, element("path", { d: each.icon }));
  const current = each === page ? { "aria-current": "page" } : {};
  return element("a", { href: `#/${path}`, ...current }, icon, each.title);
}

function refresh() {
  show(find("#health"), badge(...clusterState(feed)));
  show(
    find("#notices"),
    notices(feed).map((each) => notice(...each)),
  );
  document.body.classList.toggle("stale", feed.problem !== undefined);
  if (!feed.overview) return;
  find("#source").textContent = `Seen from ${feed.overview.gathered_by}`;
  if (page.draw) show(find("#page"), page.draw(feed));
}

const { dataset } = document.documentElement;
dataset.theme = localStorage.getItem(THEME_ITEM) ?? "system";
find("#theme").addEventListener("click", () => {
  const system = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  const other = system === "dark" ? "light" : "dark";
  dataset.theme = dataset.theme === other ? "system" : other;
  localStorage.setItem(THEME_ITEM, dataset.theme);
});

find("#forget-token").hidden = !hasToken();
find("#forget-token").addEventListener("click", forgetToken);
// A page that Back brings out of the browser's cache may be an earlier token's.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

addEventListener("hashchange", navigate);
navigate();
follow(refresh);
