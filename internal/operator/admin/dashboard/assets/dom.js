// The page is described afresh for each status, and then patched in place, so that
// focus, scrolling and a click in progress survive. Text is never parsed as HTML.

const svgTags = new Set(["svg", "g", "path", "line", "circle", "rect", "text", "title"]);

// h("div.bay.down", {title: "sea"}, ...children). Children may nest, or be false or null.
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const node = svgTags.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  if (classes.length) node.setAttribute("class", classes.join(" "));
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) {
      if (value !== false && value != null) node.setAttribute(name, value);
    }
  }
  node.append(...children.flat(Infinity).filter(child => child !== false && child != null && child !== ""));
  return node;
}

export function patch(parent, wanted) {
  wanted.forEach((next, i) => {
    const old = parent.childNodes[i];
    if (!old) {
      parent.append(next);
    } else if (old.nodeName !== next.nodeName) {
      old.replaceWith(next);
    } else if (next.nodeType === Node.TEXT_NODE) {
      if (old.data !== next.data) old.data = next.data;
    } else {
      for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of next.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
      patch(old, [...next.childNodes]);
    }
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

export async function fetchJSON(path) {
  // By origin, because fetch refuses a path that is relative to an address with a login in it.
  const response = await fetch(location.origin + path, { cache: "no-store", signal: AbortSignal.timeout(5000) });
  if (!response.ok) throw new Error(`${response.status} ${response.statusText}`);
  return response.json();
}

// ranked turns the status's map of sites or entry points into a list.
export const ranked = places => Object.entries(places).map(([name, place]) => ({ name, ...place })).sort((a, b) => a.rank - b.rank);

export const number = n => Math.round(n).toLocaleString("en");
export const brief = n => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: n < 1000 ? 3 : 2 });
export const count = (n, thing) => `${number(n)} ${thing}${n === 1 ? "" : "s"}`;
export const wait = ms => ms >= 1000 ? `${+(ms / 1000).toFixed(1)} s` : `${ms < 10 ? +ms.toFixed(1) : Math.round(ms)} ms`;

export function span(seconds) {
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
