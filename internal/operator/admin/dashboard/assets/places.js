// Sites as the bays of a disk array, and the entry points in front of them.
import { h, ranked, number, brief, count, wait, span } from "./dom.js";

export function rack(status, extension) {
  const sites = ranked(status.sites);
  const bays = some => h("div.bays", some.map(site => bay(status, site, extension)));
  const votes = status.regions ? "each a whole copy · one vote a region, and two in the last" : "each a whole copy and one vote";
  return h("div.rack",
    h("h2", "Sites", h("small", `${votes} · ${status.voters.length} of ${sites.length} voting`)),
    !status.regions ? bays(sites) : h("div.regions", domains(status).map(domain =>
      h("section.region", { "data-region": domain.region?.name, "data-sites": domain.sites.length, "data-down": domain.region?.up === false },
        h("h3", domain.region?.name ?? "no region", domain.region && h("small", domain.region.entries.join(" · ")), domain.region && extension.region?.(domain.region)),
        bays(domain.sites)))),
    status.upkeep && h("p.upkeep", status.upkeep.replaceAll("; ", " · ")));
}

// domains groups the sites by what is lost together: a region, or a site that has none.
export function domains(status) {
  const groups = new Map();
  for (const site of ranked(status.sites)) {
    const key = site.region ?? site.name;
    if (!groups.has(key)) groups.set(key, { region: site.region && { name: site.region, ...status.regions[site.region] }, sites: [] });
    groups.get(key).sites.push(site);
  }
  return [...groups.values()];
}

function bay(status, site, extension) {
  const leads = site.name === status.leader;
  const serving = site.store_list.filter(store => ["serving", "receiving", "draining"].includes(store.state)).length;
  const tiebreak = status.panel_votes && status.panel.includes(site.name);
  return h("article.bay", { "data-site": site.name, "data-state": site.state, "data-leads": leads },
    h("div.drive",
      h("h3", site.name, h("i.led", { "data-busy": site.state !== "down" && Object.values(status.entries).some(e => e.writes.per_second > 0) })),
      h("p.role", role(site, leads), tiebreak && h("span", { title: "its built-in witness sits on the panel" }, " + witness")),
      h("div.stores", { "data-many": Object.values(status.sites).some(other => other.stores > 5) }, site.store_list.map(cell)),
      h("p.figure", `${serving} of ${count(site.stores, "store")}`),
      h("p.figure", !status.writable && site.state === "down" ? standing(status, site) : `${brief(site.lag_writes)} ${site.lag_writes === 1 ? "write" : "writes"} behind`),
      progress(site.store_list.filter(store => store.copying)),
      site.problem && site.state !== "down" && !site.store_list.some(store => store.copying && !store.copying.held_up) && h("p.problem", { title: site.problem }, site.problem)),
    extension.site?.(site));
}

function role(site, leads) {
  if (leads) return "leader";
  if (site.retiring) return "retiring";
  if (site.drained) return "drained";
  if (site.state === "down") return site.log_up ? "cut off" : "down";
  if (site.state === "voting") return "voting";
  if (site.state === "standby") return "standby";
  return site.stores_up < site.stores && !site.whole ? "voted out" : "catching up";
}

// Without a leader nobody knows how far behind a dead site is. What matters then is whether its return would help.
const standing = (status, site) => status.voters.includes(site.name) ? h("b", "has a vote") : status.voters.length > 0 && "was voted out";

function cell(store) {
  const words = [store.state, count(store.partitions, "partition"), `${count(store.lag_writes, "write")} behind`, store.problem];
  const label = `${store.name}: ${words.filter(Boolean).join(", ")}`;
  return h("i.store", { "data-state": store.state, title: label, role: "img", "aria-label": label });
}

function progress(stores) {
  if (stores.length === 0) return null;
  const sum = field => stores.reduce((total, store) => total + store.copying[field], 0);
  const share = Math.min(0.99, sum("done_bytes") / Math.max(1, sum("total_bytes")));
  const left = stores.every(store => store.copying.seconds_left > 0) && Math.max(...stores.map(store => store.copying.seconds_left));
  const behind = stores.every(store => store.copying.waiting_behind) && stores[0].copying.waiting_behind;
  const verb = behind ? `waiting for ${behind}`
    : stores.some(store => store.copying.by_difference) ? "catching up"
    : stores.some(store => store.state === "rebuilding") ? "rebuilding" : "moving";
  return h("div.copying", h("progress", { value: share }), h("p", verb, " ", h("span", left ? `${span(left)} left` : `${Math.floor(100 * share)}%`)));
}

export function entryPoints(status, extension) {
  const panel = status.panel_votes ? status.regions ? "the witnesses vote as one panel" : "the witnesses hold one vote between them" : "the witnesses stand by: an odd number of sites cannot tie";
  return h("div.entries",
    h("h2", "Entry points", h("small", panel)),
    h("div.doors", ranked(status.entries).map(entry => door(status, entry, extension))));
}

function door(status, entry, extension) {
  const gateway = g => g.leaving ? ["warn", "leaving"] : g.writable ? ["good", "takes writes"] : g.up ? ["warn", "waiting"] : ["bad", "down"];
  const witness = !entry.witness_up ? ["bad", "down"] : entry.surplus ? ["good", "not needed"] : !entry.seated ? ["warn", "not seated"] : ["good", status.panel_votes ? "votes" : "stands by"];
  const part = (name, /** @type {string[]} */ [tone, state], title) => h(`p.part.${tone}`, { title }, h("i.led"), name, h("span", state));
  const flow = (name, f) => h("p.flow", h("span", `${number(f.per_second)} ${name}/s`), h("span", f.per_second > 0 ? `p99 ${wait(f.p99_ms)}` : ""));
  const address = entry.retiring ? "retiring" : entry.address || "no gateway";
  return h("article.door.card", { "data-entry": entry.name },
    h("h3", entry.name, h("small", status.regions ? entry.region : address), extension.entry?.(entry)),
    status.regions && h("p.flow", address),
    entry.gateways.map(g => part(g.name.split("/")[1], gateway(g), [g.address, g.problem].filter(Boolean).join(": "))), part("witness", witness),
    entry.gateways.length > 0 && [flow("writes", entry.writes), flow("reads", entry.reads)]);
}
