// All that knows of gRPC.
import { connect, type Socket } from 'node:net';
import { fileURLToPath } from 'node:url';
import grpc from '@grpc/grpc-js';
import loader from '@grpc/proto-loader';
import { RowlockError, type Kind } from './errors.js';
import { waitFrom, type Message } from './values.js';

const types = loader.loadSync(fileURLToPath(new URL('locks.proto', import.meta.url)), { longs: String, enums: String, defaults: true });
const Locks = grpc.makeClientConstructor(types['rowlock.v1.Locks'] as grpc.ServiceDefinition, 'Locks');

/** A node that has not answered a request that never waits for locks after this long is taken to be away. */
export const patienceMs = 1500;

export interface Limits {
  signals?: (AbortSignal | undefined)[];
  impatient?: boolean;
}

// After so long without an answer to any KeepAlive, each also tries a new connection. Once the default lease is over, few do.
const silentAfterMs = 300;
const eagerForMs = 1500;
const redialEveryMs = 1000;

/** A connection to one node, which gRPC opens again whenever it breaks. */
export class Connection {
  private readonly stub: InstanceType<typeof Locks>;
  readonly #sockets = new Set<Socket>(); // gRPC would leave one open for ever, if its node is paused during the handshake
  #closed = false;
  #renewer: Connection = this; // where KeepAlives go
  #renewals = 0; // that are out
  #silentSince = 0;
  #redialled = 0;

  constructor(readonly address: string, private readonly credentials = grpc.credentials.createInsecure()) {
    this.stub = new Locks(address, watched(credentials, (socket) => this.#own(socket)), {
      // By default gRPC stays away for a second after a break, and then longer. A lease does not last that long.
      'grpc.initial_reconnect_backoff_ms': 50,
      'grpc.max_reconnect_backoff_ms': 200,
      'grpc.max_receive_message_length': -1, // an answer that gRPC refused would hide a grant
      'grpc.use_local_subchannel_pool': 1, // or all Connections to one address would be the same
    });
  }

  #own(socket: Socket): void {
    this.#sockets.add(socket.once('close', () => this.#sockets.delete(socket)));
    if (this.#closed) socket.destroy();
  }

  /** After a cut, TCP can take longer than a lease to retransmit, or to repeat a SYN. But a new connection gets through at once. */
  async keepAlive(request: Message): Promise<Message> {
    const now = performance.now(), renewer = this.#renewer;
    if (this.#renewals++ === 0) this.#silentSince = now;
    const attempts = [renewer.call('KeepAlive', request, { impatient: true })];
    const silentMs = now - this.#silentSince;
    if (silentMs > silentAfterMs && (silentMs < eagerForMs || now - this.#redialled > redialEveryMs)) {
      this.#redialled = now;
      attempts.push(this.#keepAliveAnew(request, renewer));
    }
    try {
      const reply = await Promise.any(attempts);
      this.#silentSince = performance.now();
      return reply;
    } catch (all) {
      throw (all as AggregateError).errors[0];
    } finally {
      this.#renewals--;
    }
  }

  async #keepAliveAnew(request: Message, silent: Connection): Promise<Message> {
    await reach(this.address);
    const fresh = new Connection(this.address, this.credentials);
    try {
      const reply = await fresh.call('KeepAlive', request, { impatient: true });
      if (this.#renewer === silent && !this.#closed) {
        this.#renewer = fresh;
        if (silent !== this) silent.close();
      }
      return reply;
    } finally {
      if (this.#renewer !== fresh) fresh.close();
    }
  }

  /** Rejects with a RowlockError, or with the reason of a signal, which also withdraws the call. */
  call(method: string, request: Message, { signals = [], impatient = false }: Limits = {}): Promise<Message> {
    return new Promise((resolve, reject) => {
      signals.forEach((signal) => signal?.throwIfAborted());
      const options = impatient ? { deadline: Date.now() + patienceMs } : {};
      const call = this.stub[method](request, options, (err: grpc.ServiceError | null, reply: Message) => {
        signals.forEach((signal) => signal?.removeEventListener('abort', cancel));
        if (!err) return resolve(reply);
        const ended = signals.find((signal) => signal?.aborted);
        reject(ended ? ended.reason : errorFrom(err, impatient));
      });
      const cancel = () => call.cancel();
      signals.forEach((signal) => signal?.addEventListener('abort', cancel));
    });
  }

  close(): void {
    this.#closed = true;
    this.stub.close();
    this.#sockets.forEach((socket) => socket.destroy());
    if (this.#renewer !== this) this.#renewer.close();
  }
}

// Credentials are the only part of gRPC that is shown its sockets.
function watched(credentials: grpc.ChannelCredentials, see: (socket: Socket) => void): grpc.ChannelCredentials {
  const _createSecureConnector: grpc.ChannelCredentials['_createSecureConnector'] = (...args) => {
    const connector = credentials._createSecureConnector(...args);
    return Object.assign(Object.create(connector), { connect: (socket: Socket) => (see(socket), connector.connect(socket)) });
  };
  return Object.assign(Object.create(credentials), { _createSecureConnector });
}

// Resolves if a node's port takes a connection now. A dial of gRPC's cannot be given up, and would keep the process alive for minutes.
function reach(address: string): Promise<void> {
  return new Promise((resolve, reject) => {
    const colon = address.lastIndexOf(':');
    const socket = connect({ host: address.slice(0, colon).replace(/^\[|\]$/g, ''), port: Number(address.slice(colon + 1)), timeout: patienceMs });
    socket.unref().once('connect', resolve).on('error', reject).once('close', reject);
    socket.once('connect', () => socket.destroy()).once('timeout', () => socket.destroy());
  });
}

// Any other code comes from a connection that broke.
const kinds: Partial<Record<grpc.status, Kind>> = {
  [grpc.status.ABORTED]: 'aborted',
  [grpc.status.FAILED_PRECONDITION]: 'conflict',
  [grpc.status.DEADLINE_EXCEEDED]: 'timeout',
  [grpc.status.RESOURCE_EXHAUSTED]: 'limit',
  [grpc.status.INVALID_ARGUMENT]: 'invalid',
  [grpc.status.UNIMPLEMENTED]: 'invalid',
  [grpc.status.UNAUTHENTICATED]: 'invalid',
  [grpc.status.PERMISSION_DENIED]: 'invalid',
};

function errorFrom(err: grpc.ServiceError, impatient: boolean): RowlockError {
  const deadlock = detailOf(err, 'rowlock.v1.Deadlock');
  if (deadlock) return Object.assign(new RowlockError('deadlock', err.details), { cycle: deadlock.cycle.map(waitFrom) });
  const why = detailOf(err, 'rowlock.v1.Yield');
  if (why) return Object.assign(new RowlockError('yield', err.details), { stuck: waitFrom(why.stuck), heldUp: waitFrom(why.heldUp) });
  const silent = impatient && err.code === grpc.status.DEADLINE_EXCEEDED;
  return new RowlockError(silent ? 'unavailable' : (kinds[err.code] ?? 'unavailable'), err.details);
}

// The standard envelope of a status's details, which grpc-js leaves to its users.
const { Status } = loader.fromJSON({
  nested: {
    Status: { fields: { details: { rule: 'repeated', type: 'Any', id: 3 } } },
    Any: { fields: { typeUrl: { type: 'string', id: 1 }, value: { type: 'bytes', id: 2 } } },
  },
});

const decode = (type: unknown, bytes: Buffer): Message => (type as { deserialize(bytes: Buffer): Message }).deserialize(bytes);

function detailOf(err: grpc.ServiceError, type: string): Message | undefined {
  const [status] = err.metadata?.get('grpc-status-details-bin') ?? [];
  const detail = status && decode(Status, status as Buffer).details?.find((d: Message) => d.typeUrl.endsWith('/' + type));
  return detail && decode(types[type], detail.value);
}
