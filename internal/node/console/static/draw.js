// Making elements, and putting numbers into words. Text only ever becomes a text node.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === 'onclick') element.addEventListener('click', value);
    else if (name === 'style') for (const [property, to] of Object.entries(value)) element.style.setProperty(property, to);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter(child => child != null && child !== false));
  return element;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const byId = id => document.getElementById(id);
export const empty = text => html('p', { class: 'empty' }, text);
export const tip = text => svg('title', {}, text);
export const classes = names => Object.keys(names).filter(name => names[name]).join(' ');
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);

const grouped = new Intl.NumberFormat('en', { maximumFractionDigits: 0 });
const three = n => String(Number(n.toPrecision(3)));

export const count = n => grouped.format(n);
export const rate = n => (n < 10 ? String(Number(n.toFixed(1))) : count(n));
export const clip = (text, most) => (text.length > most ? text.slice(0, most - 1) + '…' : text);
export const keys = range => (range.lo.hex === range.hi.hex ? range.lo.text : `[${range.lo.text}, ${range.hi.text}]`);
export const shortId = id => id.slice(0, 4) + '…' + id.slice(16);
export const name = txn => txn.label || shortId(txn.id);

export function duration(ms) {
  if (ms < 1) return three(ms * 1000) + ' µs';
  if (ms < 1000) return three(ms) + ' ms';
  return ms < 120e3 ? three(ms / 1000) + ' s' : three(ms / 60e3) + ' min';
}

export function bytes(n) {
  const unit = Math.min(4, Math.floor(Math.log2(Math.max(n, 1) * 1.024) / 10));
  return three(n / 1024 ** unit) + ' ' + ['B', 'KiB', 'MiB', 'GiB', 'TiB'][unit];
}

export const describeWait = w =>
  `${name(w.waiter)} has waited ${duration(w.waited_ms)} for ${w.mode} ${keys(w.keys)} in table ${w.table}, ` +
  (w.outside ? 'and has yet to be admitted to it' : `${w.queued ? 'behind' : 'held by'} ${name(w.blocker)}${w.gap ? ' in a coarsened range' : ''}`);
