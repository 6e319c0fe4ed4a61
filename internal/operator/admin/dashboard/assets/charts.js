// Throughput and waits, over the last minutes. For more, use the metrics.
import { h, fetchJSON, ranked, number, brief, wait } from "./dom.js";

const period = 180_000, longestGap = 3000; // ms
const height = 132, edge = { left: 44, top: 8, bottom: 18 };

let samples = [];

// What the page has not seen, because it was closed or hidden, comes from the gateways' own memory.
export async function record(status) {
  const at = performance.now(), seen = samples.at(-1)?.at ?? -Infinity;
  if (at - seen > longestGap) {
    const missed = (await fetchJSON("/cluster/recent")).map(s => ({ ...s, at: at - 1000 * s.seconds_ago }));
    samples.push(...missed.filter(s => s.at > seen));
  }
  samples = [...samples.filter(s => s.at > at - period), { at, entries: status.entries, writable: status.writable }];
}

export function charts(status) {
  const total = kind => s => Object.values(s.entries).reduce((sum, entry) => sum + entry[kind].per_second, 0);
  const p99 = name => s => s.entries[name]?.writes.per_second > 0 ? s.entries[name].writes.p99_ms : null;
  return h("div.charts",
    chart("throughput", "Answers a second", ["writes", "reads"].map(name => ({ name, value: total(name), filled: true })), linear, number),
    chart("waits", "Wait of a write, p99", ranked(status.entries).filter(entry => entry.gateways.length > 0).map(({ name }) => ({ name, value: p99(name) })), logarithmic, wait));
}

function linear(values) {
  const most = Math.max(10, ...values), power = 10 ** Math.floor(Math.log10(most));
  const top = [1, 2, 4, 6, 8, 10].map(step => step * power).find(candidate => candidate >= most);
  return { share: value => value / top, ticks: [0, top / 2, top], label: brief };
}

// A failover waits fifty times as long as a usual write, and both must be legible.
function logarithmic(values) {
  const low = Math.floor(Math.log10(Math.max(1, Math.min(10, ...values)))), high = Math.ceil(Math.log10(Math.max(100, ...values)));
  const ticks = Array.from({ length: high - low + 1 }, (_, i) => 10 ** (low + i));
  return { share: value => Math.max(0, Math.log10(value) - low) / (high - low), ticks, label: wait };
}

function chart(name, title, series, scaleFor, format) {
  const width = document.querySelector(`.${name} svg`)?.clientWidth || 380, last = samples.at(-1);
  const scale = scaleFor(series.flatMap(s => samples.map(s.value)).filter(value => value !== null));
  const floor = height - edge.bottom;
  const x = at => edge.left + (width - edge.left) * (1 - (last.at - at) / period);
  const y = value => floor - (floor - edge.top) * scale.share(value);
  const refusals = samples.map((s, i) => !s.writable && i > 0 &&
    h("rect.refused", { x: x(samples[i - 1].at), y: edge.top, width: x(s.at) - x(samples[i - 1].at), height: floor - edge.top }));
  return h(`section.card.${name}`,
    h("h2", title),
    h("p.legend", series.map((s, i) => h(`span.series-${i % 6}`, `${s.name} `, h("b", s.value(last) === null ? "–" : format(s.value(last))))),
      refusals.some(Boolean) && h("span.refused", "not writable")),
    h("svg.chart", { height, role: "img", "aria-label": title },
      refusals,
      scale.ticks.map(tick => [
        h("line.grid", { x1: edge.left, x2: width, y1: y(tick), y2: y(tick) }), h("text.tick", { x: edge.left - 6, y: y(tick) }, scale.label(tick))]),
      [2, 1].map(ago => h("text.ago", { x: x(last.at - 60_000 * ago), y: height - 3 }, `${ago} min ago`)),
      h("text.tick", { x: width, y: height - 7 }, "now"),
      series.map((s, i) => h(`g.series-${i % 6}`, runs(s.value).map(run => {
        const line = "M" + run.map(sample => `${x(sample.at).toFixed(1)},${y(s.value(sample)).toFixed(1)}`).join("L");
        return [s.filled && h("path.area", { d: `${line}V${floor}H${x(run[0].at)}Z` }), h("path.line", { d: line + "h0" })];
      })))));
}

// runs splits the samples where there is no value, or no sample.
function runs(value) {
  const all = [];
  samples.forEach((sample, i) => {
    if (value(sample) === null) return;
    const before = samples[i - 1];
    if (!before || value(before) === null || sample.at - before.at > longestGap) all.push([]);
    all.at(-1).push(sample);
  });
  return all;
}
