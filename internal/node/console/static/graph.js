// The wait-for graph, and deadlocks as the cycles that they were. An arrow goes from a waiter to its blocker.
import { html, svg, byId, empty, tip, classes, count, clip, keys, name, shortId, duration, describeWait } from './draw.js';

const box = { width: 190, height: 22 }, column = 236, row = 27;

const arrowhead = (x, y, degrees) => svg('path', { class: 'arrow', d: 'M0 0l-7 3.5v-7z', transform: `translate(${x} ${y}) rotate(${degrees})` });

// place gives each transaction one box, level with the first of its waiters.
function place(links) {
  const boxes = new Map(), edges = [], above = [], omitted = [];
  let y = -row;
  const close = depth => {
    for (const b of above.splice(depth).reverse()) {
      const add = (text, wait) => omitted.push({ x: b.x + column, y: b.waiters++ ? y += row : b.y, blocker: b, text, wait });
      if (b.link.omitted) add(`${count(b.link.omitted)} more calls`);
      if (b.link.yielded) add(`${count(b.link.yielded)} yielded, holding nothing`, { yielded: true });
    }
  };
  for (const link of links) {
    close(link.depth);
    const blocker = above.at(-1);
    if (!link.repeat) {
      if (!blocker || blocker.waiters++) y += blocker ? row : row + 6 * Math.sign(boxes.size);
      boxes.set(link.txn.id, { link, x: link.depth * column, y, waiters: 0 });
      above.push(boxes.get(link.txn.id));
    }
    if (blocker) edges.push({ from: boxes.get(link.txn.id), to: blocker, wait: link.wait });
  }
  close(0);
  return { boxes: [...boxes.values()], edges, omitted, height: y + row };
}

function edge(from, to, wait) {
  const x1 = from.x, y1 = from.y + box.height / 2, x2 = to.x + box.width, y2 = to.y + box.height / 2;
  return [
    svg('path', { class: classes({ edge: true, gap: wait?.gap, queued: wait?.queued, yielded: wait?.yielded }), d: `M${x1} ${y1}C${x1 - 28} ${y1} ${x2 + 32} ${y2} ${x2 + 6} ${y2}` }),
    arrowhead(x2, y2, 180),
  ];
}

function choose({ txn, wait }) {
  byId('chosen').hidden = false;
  byId('chosen').replaceChildren(
    wait ? describeWait(wait) : `${name(txn)} began ${duration(txn.age_ms)} ago; its client is ${txn.client || 'disconnected'}`,
    '. To end it: ', html('code', {}, 'rowlock kill ' + txn.id));
}

function vertex({ link, x, y }) {
  const note = link.wait ? duration(link.wait.waited_ms) : link.cycle ? 'on a cycle' : `blocks ${count(link.behind)}`;
  return svg('g', { class: classes({ txn: true, root: !link.wait }), transform: `translate(${x} ${y})`, onclick: () => choose(link) },
    svg('rect', { ...box, rx: 5 }), tip(link.txn.id + '\n' + (link.wait ? describeWait(link.wait) : link.txn.label)),
    svg('text', { x: 8, y: 15 }, clip(name(link.txn), 17)),
    svg('text', { class: 'dim', x: box.width - 8, y: 15, 'text-anchor': 'end' }, note));
}

export function drawGraph(waits) {
  const outside = waits.total_outside ? `${count(waits.total_outside)} calls wait to be admitted to a table.` : '';
  if (!waits.links.length) {
    byId('graph').replaceChildren(empty(outside || 'Nobody is waiting.'));
    return;
  }
  const { boxes, edges, omitted, height } = place(waits.links);
  const width = Math.max(...[...boxes, ...omitted].map(b => b.x)) + box.width + 2;
  byId('graph').replaceChildren(
    svg('svg', { width, height, viewBox: `-1 -1 ${width} ${height}` },
      edges.map(e => edge(e.from, e.to, e.wait)), boxes.map(vertex),
      omitted.map(o => [edge(o, o.blocker, o.wait), svg('text', { class: 'dim', x: o.x + 8, y: o.y + 15 }, o.text)])),
    html('small', {}, waits.more_chains ? `and ${count(waits.more_chains)} more chains. ` : '', outside));
}

const mostMembers = 12, radius = 40;

function ring(d) {
  const steps = d.cycle.slice(0, mostMembers), places = steps.length + (d.length > steps.length);
  const at = turn => [radius * Math.sin(turn), -radius * Math.cos(turn)];
  const apart = 2 * Math.PI / places, dot = places > 8 ? 4 : 7, gap = (dot + 2.5) / radius;
  return svg('svg', { viewBox: '-56 -56 112 112' },
    Array.from({ length: places }, (_, i) => {
      const from = i * apart + gap, to = (i + 1) * apart - gap, step = steps[i];
      const [cx, cy] = at(i * apart);
      return svg('g', {},
        tip(step ? `${step.waiter} ${step.label}\nwaited for ${step.mode} ${keys(step.keys)} in table ${step.table}` : `${d.length - steps.length} more`),
        svg('path', { class: classes({ edge: true, queued: !step }), d: `M${at(from)}A${radius} ${radius} 0 0 1 ${at(to - 0.1)}` }),
        arrowhead(...at(to), (to - 0.09) * 180 / Math.PI),
        step && svg('circle', { class: classes({ member: true, victim: i === 0 }), cx, cy, r: dot }));
    }),
    svg('text', { y: 4, 'text-anchor': 'middle' }, `${count(d.length)} txns`));
}

function figure(d) {
  const victim = d.cycle[0];
  return html('figure', {}, ring(d), html('figcaption', {},
    victim && [html('span', {}, victim.label || shortId(victim.waiter)), html('small', {}, `${keys(victim.keys)} in table ${victim.table}`)],
    html('small', {}, `${duration(d.ago_ms)} ago on ${d.node}`)));
}

export function drawDeadlocks(deadlocks) {
  byId('deadlocks').replaceChildren(...(deadlocks.length ? deadlocks.map(figure) : [empty('There have been none.')]));
}
