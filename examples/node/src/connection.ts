// All that knows of gRPC.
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

/** A connection to one node, which gRPC opens again whenever it breaks. */
export class Connection {
  private readonly stub: InstanceType<typeof Locks>;

  constructor(readonly address: string, credentials = grpc.credentials.createInsecure()) {
    // By default gRPC stays away for a second after a break, and then longer. A lease does not last that long.
    this.stub = new Locks(address, credentials, { 'grpc.initial_reconnect_backoff_ms': 50, 'grpc.max_reconnect_backoff_ms': 200 });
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
    this.stub.close();
  }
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
