// One table's keys along an axis: a lane for each large holder, one for all the others, and one for the waiters.
import { html, svg, byId, empty, tip, count, duration, clip, keys, name, describeWait } from './draw.js';

const ownLanes = 5, laneHeight = 28, left = 210, right = 8;

// scale places keys by their first 8 bytes after the prefix that they all share.
function scale(all, width) {
  const sorted = all.toSorted((a, b) => (a.hex < b.hex ? -1 : +(a.hex > b.hex)));
  const lo = sorted[0], hi = sorted.at(-1);
  let shared = 0;
  while (shared < lo.hex.length && lo.hex.substr(shared, 2) === hi.hex.substr(shared, 2)) shared += 2;
  const value = key => BigInt('0x' + key.hex.substr(shared, 16).padEnd(16, '0'));
  const span = Number(value(hi) - value(lo));
  return { lo, hi, x: key => left + 8 + (width - left - right - 16) * (span ? Number(value(key) - value(lo)) / span : 0.5) };
}

function ticks(axis) {
  const text = key => (/^-?\d+$/.test(key.text) ? BigInt(key.text).toLocaleString('en') : clip(key.text, 40));
  const ends = [[axis.lo, 'start'], [axis.hi, 'end']].map(([key, anchor]) => ({ x: axis.x(key), text: text(key), anchor }));
  if (axis.lo.hex === axis.hi.hex) return [{ ...ends[0], anchor: 'middle' }];
  const lo = Number(axis.lo.text), hi = Number(axis.hi.text);
  if (!Number.isSafeInteger(lo) || !Number.isSafeInteger(hi)) return ends;
  const power = 10 ** Math.floor(Math.log10(Math.max(1, (hi - lo) / 8)));
  const step = [1, 2, 5, 10].map(n => n * power).find(n => (hi - lo) / n <= 8);
  for (let n = Math.ceil(lo / step) * step; n < hi; n += step) {
    const x = ends[0].x + (ends[1].x - ends[0].x) * (n - lo) / (hi - lo);
    if (x - ends[0].x > 120 && ends[1].x - x > 120) ends.push({ x, text: count(n), anchor: 'middle' });
  }
  return ends;
}

function lanesOf(locks) {
  const large = locks.held.filter(h => h.ranges.length || h.entries > 32 || locks.held.length <= ownLanes).slice(0, ownLanes);
  const lanes = large.map(h => ({ title: name(h.txn), note: h.locked ? `${count(h.locked)} keys` : 'range', held: [h] }));
  const rest = locks.held.filter(h => !large.includes(h));
  if (rest.length) lanes.push({ title: 'small transactions', note: count(locks.total_held - large.length), held: rest });
  return [...lanes, { title: 'waiting calls', note: count(locks.total_waiting), waiting: locks.waiting }];
}

const writes = mode => mode === 'exclusive' || mode === 'no-key-update';

// The modes of a holding's exact keys, the strongest first, each with its count.
const modesOf = h => [['exclusive', h.exclusive], ['no-key-update', h.no_key_update], ['increment', h.increment], ['shared', h.shared], ['key-share', h.key_share]].filter(m => m[1]);

function holding(h, x, y, bottom) {
  const ranges = h.ranges.map(r => {
    const place = { x: x(r.lo) - 1, width: x(r.hi) - x(r.lo) + 2 };
    return svg('g', { class: r.coarsened ? 'coarsened' : writes(r.mode) ? 'explicit' : 'shared' },
      svg('rect', { ...place, class: 'shadow', y, height: bottom - y, 'pointer-events': 'none' }),
      svg('rect', { ...place, class: 'range', y: y + 3, height: laneHeight - 10, rx: 3 },
        tip(`${h.txn.id} ${h.txn.label}\n${r.coarsened ? 'coarsened ' : ''}${r.mode} ${keys(r)}`)),
      place.width > 220 && svg('text', { x: place.x + 8, y: y + 16, 'pointer-events': 'none' }, clip(keys(r) + (r.mode === 'exclusive' ? '' : ` ${r.mode}`), place.width / 8)));
  });
  const exact = h.sample.length > 0 && svg('path', {
    class: 'keys ' + (modesOf(h).some(([mode]) => writes(mode)) ? 'exclusive' : 'shared'),
    d: h.sample.map(k => `M${x(k) - 1} ${y + 4}h2v${laneHeight - 12}h-2z`).join(''),
  }, tip(`${h.txn.id} ${h.txn.label}\nkeys: ${modesOf(h).map(([mode, n]) => `${count(n)} ${mode}`).join(', ')}`));
  return [ranges, exact];
}

const waiter = (w, x, y) => svg('path', {
  class: 'waiter', 'fill-opacity': 0.85,
  d: `M${x(w.keys.lo)} ${y + 6}H${x(w.keys.hi)}l5 12H${x(w.keys.lo) - 5}z`,
}, tip(describeWait(w)));

const coarsening = ({ txn, coarsening: c }) => html('p', {},
  `${name(txn)} was coarsened ${duration(c.ago_ms)} ago, because ${c.because}. Calls that wait for it: ${count(c.waiting)}.`);

export function drawKeyspace(locks) {
  byId('coarsenings').replaceChildren(...locks.held.filter(h => h.coarsening).slice(0, ownLanes).map(coarsening));
  const panel = byId('keyspace'), width = Math.max(panel.clientWidth, 600);
  const all = [...locks.held.map(h => h.bounds), ...locks.waiting.map(w => w.keys)].flatMap(r => [r.lo, r.hi]);
  if (!all.length) {
    panel.replaceChildren(empty(locks.unanswered.length ? `No answer from ${locks.unanswered.join(', ')}.` : 'Nothing is locked in this table just now.'));
    return;
  }
  const axis = scale(all, width), lanes = lanesOf(locks), bottom = lanes.length * laneHeight - 4;
  panel.replaceChildren(svg('svg', { viewBox: `0 0 ${width} ${bottom + 24}`, role: 'img', 'aria-label': 'The keys that are held and awaited' },
    lanes.map((lane, i) => [
      svg('rect', { class: 'lane', x: left, y: i * laneHeight, width: width - left - right, height: laneHeight - 4, rx: 4 }),
      svg('text', { y: i * laneHeight + 16 }, clip(lane.title, 18), tip(lane.title)),
      svg('text', { class: 'dim', x: left - 10, y: i * laneHeight + 16, 'text-anchor': 'end' }, lane.note),
    ]),
    ticks(axis).map(t => [
      svg('line', { x1: t.x, x2: t.x, y2: bottom + 5 }),
      svg('text', { class: 'dim', x: t.x, y: bottom + 19, 'text-anchor': t.anchor }, t.text),
    ]),
    lanes.map((lane, i) => [
      lane.held?.map(h => holding(h, axis.x, i * laneHeight, bottom)),
      lane.waiting?.map(w => waiter(w, axis.x, i * laneHeight)),
    ])));
}
