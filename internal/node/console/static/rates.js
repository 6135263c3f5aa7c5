// Turns the counters of two overviews into rates, and draws their last minute.
import { html, svg, byId, sum, count, rate, duration, bytes } from './draw.js';

const kept = 60;
const history = [];
let previous = null;

// measure returns the calls a second of each node and shard. A node that has restarted counts from its next overview.
export function measure(overview) {
  const rates = { nodes: new Map(), shards: new Map() };
  const answered = overview.status.nodes.filter(node => node.stats);
  const point = {
    calls: 0, waits: 0, gapWaits: 0, deadlocks: 0, yields: 0,
    waiters: sum(answered, n => n.stats.waiters), txns: sum(answered, n => n.stats.txns),
    memory: sum(answered, n => n.stats.memory), fullest: Math.max(0, ...answered.map(n => n.stats.memory)),
    deadlocksEver: sum(answered, n => n.stats.deadlocks), yieldsEver: sum(answered, n => n.stats.yields),
    outside: sum(answered, n => n.stats.outside),
  };
  const waitCounts = [];
  const before = new Map(previous?.status.nodes.map(node => [node.name, node.stats]));
  const seconds = (overview.at_ms - previous?.at_ms) / 1000;
  for (const { name, stats } of answered) {
    const old = before.get(name);
    if (old?.incarnation !== stats.incarnation || !(seconds > 0)) continue;
    const perSecond = counter => (stats[counter] - old[counter]) / seconds;
    rates.nodes.set(name, perSecond('calls'));
    point.calls += perSecond('calls');
    point.waits += perSecond('waits');
    point.gapWaits += perSecond('gap_waits');
    point.deadlocks += perSecond('deadlocks');
    point.yields += perSecond('yields');
    const oldShards = new Map(old.shards.map(s => [s.shard, s]));
    for (const s of stats.shards) {
      if (oldShards.get(s.shard)?.epoch === s.epoch) rates.shards.set(s.shard, (s.calls - oldShards.get(s.shard).calls) / seconds);
    }
    const then = previous.wait_counts[name];
    if (then) overview.wait_counts[name]?.forEach((n, i) => { waitCounts[i] = (waitCounts[i] ?? 0) + n - then[i]; });
  }
  point.p50Bucket = quantile(0.5, waitCounts, overview.wait_bounds_ms);
  point.p99Bucket = quantile(0.99, waitCounts, overview.wait_bounds_ms);
  point.p99 = point.p99Bucket?.low ?? 0;
  if (previous && history.push(point) > kept) history.shift();
  previous = overview;
  return rates;
}

// quantile returns the bounds of a bucket, or null if nothing was counted. To interpolate would show a wait that no call may have had.
export function quantile(q, counts, bounds) {
  let rank = q * sum(counts, n => n);
  const i = counts.findIndex(n => (rank -= n) <= 0 && n > 0);
  return i < 0 ? null : { low: bounds[i - 1] ?? 0, high: bounds[i] };
}

export function between({ low, high }) {
  if (!high) return 'over ' + duration(low);
  if (!low) return 'under ' + duration(high);
  const [from, to] = [low, high].map(ms => duration(Number(ms.toPrecision(2))));
  return `${from.split(' ')[1] === to.split(' ')[1] ? from.split(' ')[0] : from}–${to}`;
}

const percent = (part, whole) => (whole ? rate(100 * part / whole) : 0) + '%';

const tiles = [
  ['calls', 'Lock calls a second', 'blue', rate, p => `${count(p.txns)} open transactions`],
  ['p99', 'p99 wait, of calls that wait', 'green', (_, p) => (p.p99Bucket ? between(p.p99Bucket) : 'none'),
    p => `${percent(p.waits, p.calls)} of calls wait` + (p.p50Bucket ? `; median ${between(p.p50Bucket)}` : '')],
  ['waiters', 'Waiting calls', 'amber', count,
    p => (p.outside ? `${count(p.outside)} await admission to their table` : `${percent(p.gapWaits, p.waits)} of waits are from coarsening`)],
  ['yields', 'Yields a second', 'green', rate, p => `${count(p.yieldsEver)} so far`],
  ['deadlocks', 'Deadlocks a second', 'red', rate, p => `${count(p.deadlocksEver)} broken so far`],
  ['memory', 'Lock memory', 'violet', bytes, p => `${bytes(p.fullest)} on the fullest node`],
];

export function drawTiles() {
  const latest = history.at(-1);
  byId('tiles').replaceChildren(...tiles.map(([field, title, colour, format, note]) =>
    html('div', { class: 'tile', id: 'tile-' + field },
      html('small', {}, title), html('b', {}, latest ? format(latest[field], latest) : '…'),
      html('small', {}, latest ? note(latest) : 'measuring'), sparkline(history.map(p => p[field]), colour))));
}

function sparkline(values, colour) {
  const top = Math.max(...values) || 1, last = Math.max(values.length - 1, 1);
  const points = values.map((v, i) => `${i},${97 - 88 * v / top}`).join(' ');
  return svg('svg', { class: colour, viewBox: `0 0 ${last} 100`, preserveAspectRatio: 'none' },
    values.length > 1 && [svg('polygon', { points: `0,100 ${points} ${last},100` }), svg('polyline', { points })]);
}
