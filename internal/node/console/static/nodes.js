// The nodes and the shards. Past a screenful they shrink to chips; filtering by name brings the cards back.
import { html, byId, empty, classes, count, rate, bytes } from './draw.js';

const mostCards = 16;
const mostNumberedShards = 256;

const isDown = node => !node.stats || node.stats.lease_ms === 0;
const bar = (share, colour) => html('div', { class: 'bar ' + colour }, html('i', { style: { width: 100 * (share || 0) + '%' } }));

export function drawNodes(status, rates) {
  const nodes = status.nodes.filter(node => node.name.includes(byId('node-filter').value.trim()))
    .map(node => ({ ...node, sick: status.sick?.some(sick => sick.addr === node.addr) ?? false }));
  nodes.sort((a, b) => isDown(b) - isDown(a) || b.sick - a.sick || (b.shards.length > 0) - (a.shards.length > 0));
  const most = { calls: Math.max(1, ...rates.nodes.values()), memory: Math.max(...status.nodes.map(n => n.stats?.memory ?? 0)) };
  byId('nodes').className = classes({ dense: nodes.length > mostCards });
  byId('nodes').replaceChildren(...(nodes.length ? nodes.map(n => card(n, rates.nodes.get(n.name) ?? 0, most)) : [empty('No node has that name.')]));
}

function role(node) {
  if (isDown(node)) return node.stats ? 'no lease' : 'no answer';
  const work = node.draining ? 'draining' : node.sick ? 'sick' : node.shards.length ? `${node.shards.length} shard${node.shards.length > 1 ? 's' : ''}` : node.standby_of.length ? 'standby' : 'spare';
  return work + (node.leader ? ', etcd leader' : node.coordinator ? ', etcd' : '');
}

function card(node, calls, most) {
  const s = node.stats;
  const facts = s ? [`${rate(calls)} calls/s`, `${count(s.waiters)} waiting`, `${bytes(s.memory)} locks`, `${bytes(s.rss)} RSS`] : [];
  const small = facts.map(fact => html('small', {}, fact));
  return html('div', {
    class: classes({ node: true, down: isDown(node) || node.sick, idle: !isDown(node) && !node.sick && !node.shards.length }),
    title: [`${node.name} at ${node.addr}` + (node.zone ? ` in zone ${node.zone}` : ''), role(node), `standby of ${node.standby_of.length} shards`, ...facts].join('\n'),
  },
  html('div', {}, html('b', {}, node.name), html('small', {}, role(node))),
  html('div', {}, html('small', {}, node.zone ? `zone ${node.zone}` : ''), html('small', {}, `standby of ${node.standby_of.length}`)),
  s && [html('div', {}, small.slice(0, 2)), bar(calls / most.calls, 'blue'), html('div', {}, small.slice(2)), bar(s.memory / most.memory, 'violet')]);
}

export function drawShards(status, rates) {
  const served = new Map();
  for (const node of status.nodes) {
    for (const shard of node.stats?.shards ?? []) served.set(shard.shard, { ...shard, node: node.name });
  }
  const standbys = new Map(status.nodes.flatMap(node => node.standby_of.map(shard => [shard, node.name])));
  const jammed = new Set(status.jams.map(jam => jam.shard));
  const busiest = Math.max(1, ...rates.shards.values());
  byId('shards').className = classes({ dense: status.shards > mostNumberedShards });
  byId('shards').replaceChildren(...Array.from({ length: status.shards }, (_, i) => {
    const s = served.get(i), calls = rates.shards.get(i) ?? 0, standby = standbys.has(i) ? `standby on ${standbys.get(i)}` : 'no standby';
    return html('div', {
      class: classes({ shard: true, down: !s, alone: s && !standbys.has(i) && status.nodes.length > 1, waiting: s?.waiters > 0, jammed: jammed.has(i) }), style: { '--load': Math.sqrt(calls / busiest) },
      title: s ? `shard ${i} on ${s.node}, epoch ${s.epoch}\n${standby}\n${rate(calls)} calls/s\n${count(s.txns)} transactions\n${count(s.waiters)} waiting`
        : `shard ${i} is not being served`,
    }, String(i));
  }));
}
