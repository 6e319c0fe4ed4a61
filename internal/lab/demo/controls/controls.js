// The demo's buttons. Each does what `holdout fault` or `holdout bench` would.
import { h, fetchJSON, ranked, number } from "/assets/dom.js";
import { extend, draw } from "/assets/page.js";

let demo, status, chosen = null, failure = "";

async function post(path, body) {
  const response = await fetch(location.origin + path, { method: "POST", headers: { "Holdout-Cluster": demo.cluster }, body: JSON.stringify(body) });
  if (!response.ok) throw new Error(await response.text());
}

const fault = (verb, ...args) => post("/fault", { verb, args });

const actions = {
  kill: place => fault("kill", place),
  revive: place => fault("resume", place).then(() => fault("start", place)),
  "revive-all": () => Promise.all([actions.heal(), ...Object.keys({ ...status.sites, ...status.entries }).map(actions.revive)]),
  heal: () => fault("heal"),
  load: verb => post(`/load/${verb}`),
};

function toggleLink(a, b) {
  const link = status.links.find(l => [`${a} ${b}`, `${b} ${a}`].includes(`${l.site} ${l.peer}`));
  if (!link) throw new Error("Entry points do not talk to each other. Choose a site for one end.");
  return fault(link.state === "cut" ? "heal" : "cut", a, b);
}

// choose takes the two ends of a link, one click each.
function choose(place) {
  const first = chosen;
  chosen = first ? null : place;
  return first && first !== place && toggleLink(first, place);
}

document.addEventListener("click", async event => {
  const target = /** @type {HTMLElement} */ (/** @type {Element} */ (event.target).closest("[data-do], [data-link], [data-place]"));
  if (!target) return;
  const { do: action, on, link, place } = target.dataset;
  try {
    failure = "";
    await (action ? actions[action](on) : link ? toggleLink(...link.split(" ")) : choose(place));
  } catch (error) {
    failure = error.message;
  }
  draw();
});

const button = (label, action, on, more) => h("button", { "data-do": action, "data-on": on, ...more }, label);

const power = (name, whole) => whole
  ? button("Kill", "kill", name, { "aria-label": `Kill ${name}` })
  : button("Revive", "revive", name, { "aria-label": `Revive ${name}` });

// advice is the tour: it says what just happened, and which button to press next.
function advice() {
  const sites = ranked(status.sites), dead = sites.filter(site => !site.log_up);
  const unsettled = status.voters.some(name => status.sites[name]?.state === "down");
  if (!status.writable) {
    return [null, "Writes wait for an election. If too many are lost, Holdout refuses rather than guesses."];
  }
  if (unsettled) return [null, "The survivors are voting the dead out."];
  if (sites.some(site => site.state === "catching-up" && site.stores_up === site.stores && !site.drained && !site.retiring)) return [null, "A site that returns catches up first. Then it is given back its vote, with no operator."];
  if (!demo.load.running && dead.length === 0) return ["load", `${sites.length} sites across a continent, all on this machine. Start some payments, and then try to stop them.`];
  if (status.regions) return regionAdvice(dead);
  if (status.can_lose === 0) return ["revive-all", "Down to the last, and still writable. A majority system would have stopped at the third loss. Now bring them back."];
  if (dead.length === 0) return ["kill", "Kill a site, even the leader's. Clients see a pause, and no error."];
  if (status.voters.length === 2) return ["kill", "Two are left, and each could think the other dead. The witnesses break that tie. Kill one more."];
  return ["kill", `${status.voters.length} are left, and they have agreed that they are now the whole voting set. So kill another.`];
}

function regionAdvice(dead) {
  if (status.can_lose > 0) return [null, dead.length === 0 ? "Kill a whole region, with both of its sites and its entry point." : "The regions that are left have the votes now. Kill another."];
  if (status.can_lose_sites > 0) return ["kill", "No region is left to spare, but a site is. Kill one, even the leader's."];
  if (Object.values(status.sites).some(site => site.state === "standby")) return [null, "A twin stands by, and is about to get its vote."];
  return ["revive-all", "Down to the last, and still writable. Now bring them back."];
}

function tally({ running, stopping, checked, audited, failure }) {
  if (failure) return h("span.failure", failure);
  if (audited) return `${number(checked)} answers checked, and every balance audited: all correct`;
  return stopping ? "auditing every balance…" : running && `${number(checked)} answers checked, none wrong`;
}

function banner(current) {
  status = current;
  const [next, text] = advice(), mark = action => ({ "data-next": action === next });
  return h("section.tour.card",
    h("div.buttons",
      demo.load.running ? button("Stop load, and audit", "load", "stop", { disabled: demo.load.stopping }) : button("Start load", "load", "start", mark("load")),
      button("Kill the leader", "kill", status.leader, { disabled: !status.writable, ...mark("kill") }),
      button("Revive everything", "revive-all", null, mark("revive-all"))),
    h("p", failure ? h("span.failure", { role: "alert" }, failure) : text, h("small", tally(demo.load))));
}

extend({
  poll: async () => { demo = await fetchJSON("/demo"); },
  banner,
  region: region => power(region.name, region.up),
  site: site => power(site.name, site.log_up && site.stores_up === site.stores),
  entry: entry => power(entry.name, (entry.gateway_up || entry.gateways.length === 0) && entry.witness_up),
  links: () => h("p.cutting",
    chosen ? `Now choose the other end of a link from ${chosen}.` : "Click a link, or its two ends, to cut or mend it.",
    button("Mend all", "heal")),
});
