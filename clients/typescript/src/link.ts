// One RPC of Locks.Stream, on a connection of its own. It speaks gRPC over node:http2, because a dial of grpc-js can be neither timed by its steps nor given up.
import { once } from 'node:events';
import http2 from 'node:http2';
import net from 'node:net';
import { unescape } from 'node:querystring';
import type { ConnectionOptions } from 'node:tls';
import { fileURLToPath } from 'node:url';
import type { ChannelCredentials } from '@grpc/grpc-js';
import loader from '@grpc/proto-loader';
import { RowlockError } from './errors.js';
import { errorFrom, type Message } from './values.js';

const types = loader.loadSync(fileURLToPath(new URL('locks.proto', import.meta.url)), { longs: String, enums: String, defaults: true });
const [commands, answers] = ['Commands', 'Answers'].map((name) => types[`rowlock.v1.${name}`] as loader.MessageTypeDefinition<Message, Message>);

/** Encodes some fields of a Commands. Such parts make a batch when they are joined. */
export const encode = (fields: Message): Buffer => commands.serialize(fields);

/** A node that owes an answer, and has been silent for this long, is taken to be away. Each step of a handshake may take as long. */
export const patienceMs = 1500;

export type Endpoint = { host: string; port: number } | { path: string };

/** An address is any that gRPC takes: host:port, dns:///host:port, ipv4:host:port,host:port, the same with ipv6, or unix:path. */
export function endpointsOf(address: string): Endpoint[] {
  const [, scheme, authority, rest] = address.match(/^(?:(dns|ipv4|ipv6|unix):(\/\/[^/]*\/)?)?(.*)$/s)!;
  if (scheme === 'unix') return [{ path: authority ? '/' + rest : rest }];
  return rest.split(',').map((target) => {
    const [host, port] = /^(\[.*\]|[^:]*):(\d+)$/.exec(target)?.slice(1) ?? [target, '443'];
    return { host: host.replace(/^\[|\]$/g, ''), port: Number(port) };
  });
}

export interface LinkEvents {
  heard(link: Link, answers: Message): void;
  /** Part of a long message has come. */
  stirred(): void;
  failed(link: Link, why: RowlockError): void;
}

// grpc-js sends even an IP address as the server's name, which TLS forbids and Node refuses from version 25. The certificate is still checked against it.
function withoutNumericName<T extends object>(connector: T & { connectionOptions?: ConnectionOptions }): T {
  const options = connector.connectionOptions;
  if (options?.servername && net.isIP(options.servername)) delete options.servername;
  return connector;
}

const headLength = 5; // of a message in gRPC: a flag and a length

/** Once it is connected it does not keep the process alive. */
export class Link {
  readonly dialled = performance.now();
  readonly #sockets: { destroy(): unknown }[] = [];
  readonly #handshake = setTimeout(() => this.#fail('it does not answer'), patienceMs).unref();
  #rpc?: http2.ClientHttp2Stream;
  #unread: Buffer[] = [];
  #missing = headLength; // how many more bytes must come before those are worth a look
  #closed = false;

  constructor(private readonly endpoint: Endpoint, credentials: ChannelCredentials | undefined, resumes: string, private readonly events: LinkEvents) {
    this.#connect(credentials, resumes).catch((err) => this.#fail(err));
  }

  /** It must have been heard from. */
  send(parts: Buffer[]): void {
    const message = Buffer.concat([Buffer.alloc(headLength), ...parts]);
    message.writeUInt32BE(message.length - headLength, 1);
    this.#rpc!.write(message);
  }

  close(): void {
    this.#closed = true;
    clearTimeout(this.#handshake);
    this.#sockets.splice(0).reverse().forEach((socket) => socket.destroy());
  }

  get #authority(): string {
    if ('path' in this.endpoint) return 'localhost';
    const { host, port } = this.endpoint;
    return net.isIPv6(host) ? `[${host}]:${port}` : `${host}:${port}`;
  }

  async #connect(credentials: ChannelCredentials | undefined, resumes: string): Promise<void> {
    const fail = (err: Error) => this.#fail(err), progress = () => void this.#handshake.refresh();
    const plain = net.connect({ ...this.endpoint, noDelay: true }).on('error', fail).once('connect', progress).unref();
    this.#sockets.push(plain);
    await once(plain, 'connect');
    const connector = credentials?._createSecureConnector({ scheme: 'dns', path: this.#authority }, {});
    if (connector) this.#sockets.push(withoutNumericName(connector));
    const { socket, secure } = (await connector?.connect(plain)) ?? { socket: plain, secure: false };
    this.#sockets.push(socket); // older versions of Node crash when they collect a TLS socket that has not been destroyed
    if (this.#closed) return this.close();
    progress();
    const session = http2.connect(`${secure ? 'https' : 'http'}://${this.#authority}`, { createConnection: () => socket });
    this.#sockets.push(session);
    session.on('error', fail).once('remoteSettings', progress).unref();
    const headers = { ':method': 'POST', ':authority': this.#authority, ':path': '/rowlock.v1.Locks/Stream', 'content-type': 'application/grpc', te: 'trailers', 'rowlock-stream': resumes };
    this.#rpc = session.request(headers).on('error', fail).on('close', () => this.#fail('the connection broke'))
      .on('response', (head) => this.#check(head)).on('trailers', (tail) => this.#check(tail)).on('data', (bytes: Buffer) => this.#read(bytes));
  }

  #check({ ':status': status = 200, 'grpc-status': code, 'grpc-message': message = '' }: Message): void {
    if (code !== undefined) this.#fail(errorFrom({ code: Number(code), message: unescape(message) }));
    else if (status >= 400 && status <= 404) this.#fail(new RowlockError('invalid', `${this.#authority} refuses the stream with HTTP status ${status}`));
    else if (status !== 200) this.#fail(`HTTP status ${status}`);
  }

  #read(more: Buffer): void {
    this.#unread.push(more);
    if ((this.#missing -= more.length) > 0) return this.events.stirred();
    let bytes = Buffer.concat(this.#unread);
    const wanted = () => headLength + (bytes.length < headLength ? 0 : bytes.readUInt32BE(1));
    try {
      for (; !this.#closed && bytes.length >= wanted(); bytes = bytes.subarray(wanted())) {
        clearTimeout(this.#handshake);
        this.events.heard(this, answers.deserialize(bytes.subarray(headLength, wanted())));
      }
    } catch (err) {
      this.#fail(err);
    }
    [this.#unread, this.#missing] = [[bytes], wanted() - bytes.length];
  }

  #fail(why: unknown): void {
    if (this.#closed) return;
    this.close();
    this.events.failed(this, why instanceof RowlockError ? why : new RowlockError('unavailable', `node ${this.#authority}: ${String(why)}`));
  }
}
