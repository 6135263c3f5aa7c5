// Two transfers lock two accounts in opposite orders. Usage: node deadlock.js HOST:PORT
import { Client, RowlockError } from '../index.js';
const accounts = 7;
const client = new Client([process.argv[2]]);
const rent = await client.begin({ label: 'rent', priority: 1 });
const refund = await client.begin({ label: 'refund' });
await rent.lock(accounts, 'EXCLUSIVE', [1]);
await refund.lock(accounts, 'EXCLUSIVE', [2]);
async function finish(name, txn, account) {
    try {
        await txn.lock(accounts, 'EXCLUSIVE', [account]);
        await txn.validate();
        console.log(`${name} may commit`);
    }
    catch (err) {
        if (!(err instanceof RowlockError && err.cycle))
            throw err;
        console.log(`${name} is the victim: ${err.cycle.map((w) => `${w.label} waits for key ${w.keys?.lo}`).join(', ')}`);
    }
    finally {
        await txn.release();
    }
}
await Promise.all([finish('rent', rent, 2), finish('refund', refund, 1)]);
await client.close();
