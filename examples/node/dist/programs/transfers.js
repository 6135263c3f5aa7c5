// Locks pairs of a few accounts in any order until its input ends, and says for how long it relied on each lock.
// Run several, and kill nodes. Usage: [ROWLOCK_CERTS=FOLDER] node transfers.js TABLE HOST:PORT...
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import grpc from '@grpc/grpc-js';
import { Client, ReleaseError, RowlockError } from '../index.js';
const [table, ...addresses] = process.argv.slice(2);
const certs = process.env.ROWLOCK_CERTS, file = (name) => readFileSync(`${certs}/${name}`);
const client = new Client(addresses, certs ? { credentials: grpc.credentials.createSsl(file('ca.crt'), file('tls.key'), file('tls.crt')) } : {});
let open = true;
process.stdin.resume().on('end', () => (open = false));
async function transfer(txn, accounts) {
    const held = [];
    for (const account of accounts) {
        held.push({ account, fence: (await txn.lock(BigInt(table), 'EXCLUSIVE', [account])).fence, from: process.hrtime.bigint() });
    }
    await sleep(20, undefined, { signal: txn.signal }); // the work
    const until = process.hrtime.bigint(); // the same clock in every process of this machine
    if (txn.trusted)
        held.forEach(({ account, fence, from }) => console.log('held', account, `${fence} ${from} ${until}`));
    await txn.validate();
}
async function teller() {
    while (open) {
        const from = Math.floor(Math.random() * 8), to = (from + 1 + Math.floor(Math.random() * 7)) % 8;
        try {
            await client.run((txn) => transfer(txn, [from, to]).catch((err) => {
                console.log('retry', err instanceof RowlockError ? err.kind : 'aborted');
                throw err;
            }));
            console.log('done');
        }
        catch (err) {
            if (!(err instanceof ReleaseError))
                throw err;
            console.log('unconfirmed');
        }
    }
}
await Promise.all([teller(), teller(), teller()]);
await client.close();
