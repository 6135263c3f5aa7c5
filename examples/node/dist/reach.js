import { connect } from 'node:net';
/** Resolves if a node's port takes a connection now. A dial of gRPC's cannot be given up, and would keep the process alive for minutes. */
export async function reach(address, timeout) {
    await Promise.any(endpoints(address).map((endpoint) => new Promise((resolve, reject) => {
        const socket = connect({ ...endpoint, timeout });
        socket.unref().once('connect', resolve).on('error', reject).once('close', reject);
        socket.once('connect', () => socket.destroy()).once('timeout', () => socket.destroy());
    })));
}
// An address is any that gRPC takes: host:port, dns:///host:port, ipv4:host:port,host:port, the same with ipv6, or unix:path.
function endpoints(address) {
    const [, scheme, authority, rest] = /^(?:(dns|ipv4|ipv6|unix):(\/\/[^/]*\/)?)?(.*)$/.exec(address);
    if (scheme === 'unix')
        return [{ path: authority ? '/' + rest : rest }];
    return rest.split(',').map((target) => {
        const [, host, port] = /^(\[.*\]|[^:]*):(\d+)$/.exec(target) ?? [, target, '443'];
        return { host: host.replace(/^\[|\]$/g, ''), port: Number(port) };
    });
}
