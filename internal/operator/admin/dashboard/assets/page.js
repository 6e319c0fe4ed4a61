import { h, patch, fetchJSON, number, count } from "./dom.js";
import { rack, entryPoints, domains } from "./places.js";
import { linkMap } from "./links.js";
import { charts, record } from "./charts.js";

const pollEvery = 700; // ms; under the second for which a gateway keeps its flow

let status, milestones = [], silentSince = null;

// An extension may give: poll(), awaited beside each status; and banner(status),
// region(region), site(site), entry(entry) and links(status), each of which returns more to show.
let extension = {};
export function extend(hooks) { extension = hooks; }

export function draw() {
  if (!status) return;
  document.title = `${silentSince ? "NO ANSWER" : status.headline.split(":")[0]} · ${status.cluster} · Holdout`;
  document.body.classList.toggle("stale", silentSince !== null);
  patch(document.getElementById("page"), [
    masthead(),
    h("main",
      verdict(),
      extension.banner ? extension.banner(status) : concerns(),
      h("section.places", rack(status, extension), entryPoints(status, extension)),
      card("links", "Links", linkMap(status), extension.links?.(status)),
      h("div.evidence", charts(status), extension.banner && concerns()), // above, it would move the buttons about
      card("history", "History", history())),
  ]);
}

const card = (name, title, ...content) => h(`section.card.${name}`, h("h2", title), content);

function masthead() {
  const leader = status.leader ? `${status.leader} leads` : "no leader";
  return h("header",
    h("img", { src: "/assets/icon.svg", alt: "" }), h("b", "Holdout"), h("span", status.cluster), h("a", { href: "/ledger" }, "Find an account or id"),
    h("span.facts", status.term > 0 ? `${leader} · term ${status.term}${status.leader ? "" : " or later"} · ${count(status.writes, "write")}` : leader),
    silentSince && h("p.silence", { role: "alert" },
      `No answer from this page's server since ${silentSince.toLocaleTimeString()}, so all below is out of date. Every log and gateway serves the same page.`));
}

function verdict() {
  const colon = status.headline.indexOf(": ");
  const tone = !status.writable ? "bad" : status.health === "healthy" ? "good" : status.can_lose === 0 ? "bad" : "warn";
  const spares = domains(status).slice(1).map((_, i) => h(i < status.can_lose ? "i.left" : "i"));
  return h(`section.verdict.${tone}`, { "data-health": status.health },
    h("div", { role: "status" },
      h("h1", h("strong", status.headline.slice(0, colon)), h("span.colon", ": "), h(status.writable ? "span" : "span.reason", status.headline.slice(colon + 2))),
      h("p", status.explanation)),
    status.writable && h("div.margin", h("b", number(status.can_lose)), h("div", h("div.pips", spares), `${status.regions ? "region" : "site"}${status.can_lose === 1 ? "" : "s"} to spare`)));
}

function concerns() {
  return status.concerns.length > 0 && card("concerns", "Needs attention",
    h("ul", status.concerns.map(c => h(c.degrades ? "li.degrades" : "li", h("span", c.text), h("code", { title: "its runbook" }, c.runbook)))));
}

function history() {
  const today = new Date().toDateString();
  const when = at => at.toLocaleString("en-GB", at.toDateString() === today ? { timeStyle: "medium" } : { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit" });
  return h("ol", { tabindex: 0, "aria-label": "History, newest first" }, milestones.toReversed().map(m =>
    h("li", { "data-kind": m.kind }, h("b", m.kind), h("time", { datetime: m.time }, when(new Date(m.time))), h("p", m.text))));
}

// A status brings only the latest milestones. The rest are fetched when those show a gap.
async function updateHistory() {
  const name = m => `${m.at.Term}/${m.at.Index}`;
  const known = new Map(milestones.map(m => [name(m), m]));
  const gap = status.history.length > 0 && !known.has(name(status.history[0]));
  for (const m of [...gap ? await fetchJSON("/cluster/history") : [], ...status.history]) known.set(name(m), m);
  milestones = [...known.values()].sort((a, b) => a.at.Term - b.at.Term || a.at.Index - b.at.Index).slice(-1000);
}

async function poll() {
  const pause = new Promise(resolve => setTimeout(resolve, pollEvery));
  try {
    if (!document.hidden || !status) {
      [status] = await Promise.all([fetchJSON("/cluster"), extension.poll?.()]);
      await record(status);
      await updateHistory();
      silentSince = null;
    }
  } catch {
    silentSince ??= new Date();
  }
  pause.then(poll);
  draw();
}

addEventListener("resize", draw);
addEventListener("DOMContentLoaded", poll); // by then an extension has made itself known
