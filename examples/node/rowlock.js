// A complete caller of rowlock's public API, on the stock gRPC library. docs/api.md explains it.
import { fileURLToPath } from 'node:url';
import grpc from '@grpc/grpc-js';
import loader from '@grpc/proto-loader';

const proto = fileURLToPath(new URL('../../proto/rowlock/v1/locks.proto', import.meta.url));
const types = loader.loadSync(proto, { longs: String, enums: String, defaults: true }); // a fence overflows a number
const { Locks } = grpc.loadPackageDefinition(types).rowlock.v1;

export class Client {
  open = new Set();

  // http is the host:port of any node's HTTP port.
  constructor(http, credentials = grpc.credentials.createInsecure()) {
    this.stub = new Locks(http, credentials);
    this.timer = setInterval(() => this.keepAlive(), 100);
  }

  call(method, request, options = {}) {
    return new Promise((resolve, reject) =>
      this.stub[method](request, options, (err, reply) => (err ? reject(err) : resolve(reply))));
  }

  async begin(options = {}) {
    const txn = new Txn(this, await this.call('Begin', options));
    this.open.add(txn);
    return txn;
  }

  // One request for all transactions, waiting or not. If it fails, their trust simply runs down.
  async keepAlive() {
    const txns = [...this.open];
    if (txns.length === 0) return;
    const sent = performance.now();
    const reply = await this.call('KeepAlive', { txns: txns.map((t) => t.handle) }, { deadline: Date.now() + 1500 })
      .catch(() => ({ renewals: [] }));
    reply.renewals.forEach((renewal, i) => {
      txns[i].extend(sent, renewal.trustMs);
      txns[i].ended ||= renewal.ended;
    });
  }

  close() {
    clearInterval(this.timer);
    this.stub.close();
  }
}

class Txn {
  trustedUntil = 0; // on the monotonic clock
  ended = '';

  constructor(client, { txn, id }) {
    Object.assign(this, { client, handle: txn, id });
  }

  // Counted from when the request was SENT: the reply may have been under way for any time.
  extend(sent, trustMs) {
    this.trustedUntil = Math.max(this.trustedUntil, sent + trustMs);
  }

  // Whether the locks are safe to rely on at this instant.
  get trusted() {
    return !this.ended && performance.now() < this.trustedUntil;
  }

  async call(method, request = {}) {
    const sent = performance.now();
    const reply = await this.client.call(method, { txn: this.handle, ...request });
    this.extend(sent, reply.trustMs ?? 0);
    return reply;
  }

  async lock(table, mode, ...ints) {
    return (await this.call('Lock', { table, mode, keys: ints.map((int) => ({ int })) })).grant;
  }

  validate() {
    return this.call('Validate');
  }

  release() {
    this.ended ||= 'released';
    this.client.open.delete(this);
    return this.call('Release');
  }
}

// The standard envelope of a status's details, which grpc-js leaves to its users.
const { Status } = loader.fromJSON({
  nested: {
    Status: { fields: { details: { rule: 'repeated', type: 'Any', id: 3 } } },
    Any: { fields: { typeUrl: { type: 'string', id: 1 }, value: { type: 'bytes', id: 2 } } },
  },
});

function detailOf(err, type) {
  const [status] = err.metadata?.get('grpc-status-details-bin') ?? [];
  const detail = status && Status.deserialize(status).details.find((d) => d.typeUrl.endsWith('/' + type));
  return detail && types[type].deserialize(detail.value);
}

// deadlockOf returns the Deadlock in a victim's error, or undefined.
export const deadlockOf = (err) => detailOf(err, 'rowlock.v1.Deadlock');

// yieldOf returns the Yield in the error of a call whose transaction is to yield, or undefined.
export const yieldOf = (err) => detailOf(err, 'rowlock.v1.Yield');
