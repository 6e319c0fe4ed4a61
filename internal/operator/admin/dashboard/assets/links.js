// The links as a map: sites on an arc above, entry points below.
import { h, ranked, wait } from "./dom.js";

const width = 380, height = 300;

function positions(status) {
  const at = {};
  const arc = (places, from, to) => places.forEach((place, i) => {
    const angle = (places.length > 1 ? from + (to - from) * i / (places.length - 1) : (from + to) / 2) * Math.PI / 180;
    at[place.name] = { x: width / 2 + 160 * Math.cos(angle), y: height / 2 + 124 * Math.sin(angle) };
  });
  arc(ranked(status.sites), 180, 360);
  arc(ranked(status.entries), 135, 45);
  return at;
}

export function linkMap(status) {
  const at = positions(status);
  const led = link => link.state === "up" && [link.site, link.peer].includes(status.leader);
  const prominence = link => led(link) ? 2 : +(link.state === "cut");
  const cuts = status.links.filter(link => link.state === "cut").length;
  return [
    h("svg.map", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": `The links between places; ${cuts} are cut` },
      status.links.toSorted((a, b) => prominence(a) - prominence(b)).map(link => wire(status, link, at, led(link))),
      ranked(status.sites).map(site => node(site.name, at, site.name === status.leader ? "leader" : site.state, 6)),
      ranked(status.entries).map(entry => node(entry.name, at, entry.witness_up || entry.gateway_up ? "entry" : "down", 14))),
    h("p.legend", h("span.led-link", "the leader's, in ms"), h("span.other-link", "others"), h("span.cut-link", "cut")),
  ];
}

function wire(status, link, at, led) {
  const [from, to] = link.peer === status.leader ? [at[link.peer], at[link.site]] : [at[link.site], at[link.peer]];
  const ends = { x1: from.x, y1: from.y, x2: to.x, y2: to.y };
  const along = share => ({ x: from.x + (to.x - from.x) * share, y: from.y + (to.y - from.y) * share });
  const label = along(Math.hypot(to.x - from.x, to.y - from.y) > 130 ? 0.7 : 0.5);
  return h("g.wire", { "data-link": `${link.site} ${link.peer}`, "data-state": link.state, "data-led": led },
    h("title", `${link.site}–${link.peer}: ${link.state === "up" ? wait(link.round_trip_ms ?? 0) : link.state}${link.thin ? ", too thin for the load" : ""}`),
    h("line.reach", ends), h("line", ends),
    led && h("text", label, String(Math.round(link.round_trip_ms ?? 0))),
    link.state === "cut" && h("text", along(0.5), "✕"));
}

function node(name, at, state, rounding) {
  const { x, y } = at[name], half = Math.max(22, 4 * name.length + 8);
  return h("g.node", { "data-place": name, "data-state": state },
    h("rect", { x: x - half, y: y - 14, width: 2 * half, height: 28, rx: rounding }), h("text", { x, y }, name));
}
