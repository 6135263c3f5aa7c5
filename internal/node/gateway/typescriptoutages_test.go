package gateway_test

import "testing"

// outage is for a script of balanced. It resets all connections, and refuses new ones for so long.
const outage = `
	const outage = (ms) => {
	  const reset = () => sockets.forEach((socket) => socket.destroy());
	  balancer.on('connection', reset);
	  reset();
	  return sleep(ms).then(() => balancer.off('connection', reset));
	};`

func TestTypeScriptKeepsItsLocksThroughAnOutageThatEndsWellWithinTheLease(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, outage+`
		const txn = await client.begin({ leaseMs: 3900 });
		await lock(txn, 1);
		await outage(2400);
		await sleep(2000);
		console.log(await txn.validate().then(() => 'ok', (err) => err.message));`)
}

func TestAFailedTypeScriptReleaseGoesOnToFreePreparedLocksUnlessTheyAreAttached(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, outage+`
		const other = new Client(nodes), txns = [];
		for (const key of [0, 1, 2]) {
		  txns.push(await client.begin({ leaseMs: 3000 }));
		  await lock(txns[key], key);
		  await txns[key].prepare(table + ' ' + key);
		}
		txns[2] = await client.attach(table + ' 2', { leaseMs: 3000 });
		const over = outage(4500), releases = Promise.allSettled(txns.map((txn) => txn.release()));
		const taken = await other.attach(table + ' 0', { leaseMs });
		await Promise.all([over, releases]);
		await other.run((txn) => txn.lock(table, 'EXCLUSIVE', [1, 2]), { leaseMs, lockTimeoutMs: 15_000 });
		await taken.release();
		console.log('ok');`)
}

func TestTypeScriptReleasesAPreparedTransactionWhoseHandleHasEnded(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]string{
		"its node was silent": `const kinds = ['unavailable']; await outage(4000);`,
		"its lease ran out":   `const kinds = ['aborted', 'unavailable']; Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 6000);`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			balanced(t, []int{0}, outage+`
				const txn = await client.begin({ leaseMs: 3000 });
				await lock(txn, 1);
				await txn.prepare('xid ' + table);`+end+`
				while (!txn.signal.aborted) await outage(100);
				const failure = await txn.release().catch((err) => err);
				await new Client(nodes).run((rival) => lock(rival, 1), { leaseMs, lockTimeoutMs: 15_000 });
				console.log(kinds.includes(failure.kind) ? 'ok' : failure.kind + ': ' + failure.message);`)
		})
	}
}

func TestTypeScriptsBackgroundReleaseGoesOnAfterATryWhoseAnswerIsLost(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		import { RowlockError as Failure } from '../errors.js';
		const txn = await client.begin({ leaseMs }), { stream } = txn, { call } = Object.getPrototypeOf(stream);
		const fail = () => Promise.reject(new Failure('unavailable', 'lost'));
		await lock(txn, 1);
		await txn.prepare('xid ' + table);
		stream.call = (command, limits) => (command.attach ? (delete stream.call, call.call(stream, command, limits).then(fail)) : fail());
		await txn.release().catch(() => {});
		await new Client(nodes).run((rival) => lock(rival, 1), { leaseMs, lockTimeoutMs: 15_000 });
		console.log('ok');`)
}

func TestTypeScriptsBackgroundReleaseSparesANamesake(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const txn = await client.begin({ leaseMs }), other = new Client(nodes), { stream } = txn, { call } = Object.getPrototypeOf(stream);
		await txn.prepare('xid ' + table);
		await (await other.attach('xid ' + table, { leaseMs })).release();
		await (await other.begin({ leaseMs })).prepare('xid ' + table);
		await txn.release().catch(() => {});
		await new Promise((resolve) => {
		  stream.call = (command, limits) => call.call(stream, command, limits).finally(() => command.attach && resolve());
		});
		console.log(await other.attach('xid ' + table, { leaseMs }).then((namesake) => namesake.release()).then(() => 'ok', String));`)
}

// Each try is held up on its way to the node, at its first command or at its second, until its repeat has succeeded.
func TestATypeScriptAttachThatWasGivenUpLeavesTheTransactionToItsRepeat(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const other = new Client(nodes);
		for (const heldAt of [1, 2]) {
		  await (await other.begin({ leaseMs })).prepare('xid ' + table);
		  const witness = await client.begin({ leaseMs }), { stream } = witness, { call } = Object.getPrototypeOf(stream);
		  let attaches = 0;
		  stream.call = (command, limits) => {
		    if (!command.attach || ++attaches !== heldAt) return call.call(stream, command, limits);
		    return Promise.reject({ arrive: () => call.call(stream, command) });
		  };
		  const { arrive } = await client.attach('xid ' + table, { leaseMs }).catch((reason) => reason);
		  const repeat = await other.attach('xid ' + table, { leaseMs });
		  await arrive();
		  await repeat.release();
		}
		console.log('ok');`)
}

func TestATypeScriptReleaseAfterAPauseReportsNoLossOfPreparedLocks(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]string{"at once": "", "after the verdict": "while (!txn.signal.aborted) await sleep(10);"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			balanced(t, []int{0}, `
				const failure = await client.run(async (txn) => {
				  await lock(txn, 1);
				  await txn.prepare('xid ' + table);
				  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 5000);`+wait+`
				}, { leaseMs: 3000 }).catch((err) => err);
				console.log(failure.name === 'ReleaseError' && !failure.aborted ? 'ok' : 'aborted: ' + failure.message);`)
		})
	}
}
