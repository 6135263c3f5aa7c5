package gateway_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock/internal/node/callers"
	"rowlock/internal/node/gateway"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

func TestTheTypeScriptLibrarysOwnTests(t *testing.T) {
	t.Parallel()
	cmd := nodeCommand(t, "../tests/client.test.js")
	cmd.Env = append(os.Environ(), "ROWLOCK_HTTP="+shared.Nodes()[1].HTTP)
	if out, err := cmd.Output(); err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
}

// script runs a module that has the library's Client, sleep, and its arguments as address and table. It returns the lines that it prints.
func script(t *testing.T, address string, table uint64, source string) (nextLine func() string) {
	const preamble = `
		import { setTimeout as sleep } from 'node:timers/promises';
		import { Client } from '../index.js';
		const address = process.argv[1], table = BigInt(process.argv[2]);`
	cmd := nodeCommand(t, "--max-old-space-size=512", "--input-type=module", "-e", preamble+source+"process.exit();", address, fmt.Sprint(table))
	lines := bufio.NewScanner(must(cmd.StdoutPipe())(t))
	must(0, cmd.Start())(t)
	t.Cleanup(func() { cmd.Wait() })
	return func() string {
		t.Helper()
		defer time.AfterFunc(3*patience, func() { cmd.Process.Kill() }).Stop()
		if !lines.Scan() {
			t.Fatal("the script has hung or failed")
		}
		return lines.Text()
	}
}

func TestTypeScriptsTrustNeverPassesARivalsGrant(t *testing.T) {
	t.Parallel()
	table := newTable()
	nextLine := script(t, shared.Nodes()[0].HTTP, table, `
		const txn = await new Client([address]).begin();
		await txn.lock(table, 'EXCLUSIVE', [1]);
		console.log('held');
		await sleep(50);
		Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3000); // a pause of twice the lease
		while (!txn.signal.aborted) await sleep(10);
		console.log(new Date(Date.now() - (performance.now() - txn.trustedUntil)).toISOString());`)
	nextLine()
	granted := rival(t, native(t, shared).Begin(), table, 1)()
	wantAfterTrust(t, granted, must(time.Parse(time.RFC3339, nextLine()))(t))
}

// A slow machine can only add to the time, so the least of a few is the node's.
func TestATypeScriptVictimThatDoesNotReleaseKeepsItsLocksForASecondAtMost(t *testing.T) {
	t.Parallel()
	nextLine := script(t, shared.Nodes()[0].HTTP, newTable(), `
		const client = new Client([address]), kept = [];
		const lock = (txn, key) => txn.lock(table, 'EXCLUSIVE', [key]);
		for (let key = 0; key < 16 && !(Math.min(...kept) <= 1000); key += 2) {
		  const [victim, winner] = await Promise.all([0, 1].map((priority) => client.begin({ priority, leaseMs: 60_000 })));
		  await Promise.all([lock(victim, key), lock(winner, key + 1)]);
		  const won = lock(winner, key);
		  await lock(victim, key + 1).catch(() => {});
		  const told = performance.now();
		  await won;
		  kept.push(performance.now() - told);
		}
		console.log(Math.min(...kept) <= 1000 || kept.join());`)
	if got := nextLine(); got != "true" {
		t.Fatalf("victims kept their locks for %s ms", got)
	}
}

// The README tells users to pass txn.signal to their work. Here that is another run, and the signal's reason is retryable.
func TestATypeScriptRunEndsWhenItsSignalAborts(t *testing.T) {
	t.Parallel()
	nextLine := script(t, shared.Nodes()[0].HTTP, newTable(), `
		const client = new Client([address]), leaseMs = 60_000;
		const lock = (txn, key) => txn.lock(table, 'EXCLUSIVE', [key]);
		const [job, winner, holder] = await Promise.all([0, 1, 0].map((priority) => client.begin({ priority, leaseMs })));
		await Promise.all([lock(job, 1), lock(winner, 2), lock(holder, 3)]);
		const step = client.run((txn) => lock(txn, 3), { signal: job.signal }).catch((err) => err);
		lock(winner, 1).catch(() => {});
		await lock(job, 2).catch(() => {});
		console.log(await step === job.signal.reason);`)
	if got := nextLine(); got != "true" {
		t.Fatal("run did not end with its signal's reason")
	}
}

// The locks of a dead node's transactions go after 1.5 s, whatever their lease.
func TestTypeScriptsRunAndCloseEndThoughTheirNodeIsDead(t *testing.T) {
	t.Parallel()
	nodeCommand(t) // skip before starting a cluster
	cluster := localtest.Start(t, local.Config{})
	nextLine := script(t, cluster.Nodes()[0].HTTP, 1, `
		const client = new Client([address]), other = new Client([address]), leaseMs = 3_600_000;
		await other.begin({ leaseMs });
		const failure = await client.run(async (txn) => {
		  await txn.lock(table, 'EXCLUSIVE', [1]);
		  console.log('held');
		  while (await txn.validate().then(() => true, () => false)) await sleep(10); // until its node is dead
		}, { leaseMs }).catch((err) => err);
		await other.close();
		console.log(failure?.name);`)
	nextLine()
	cluster.Kill(0)
	if got := nextLine(); got != "ReleaseError" {
		t.Fatalf("run ended with %s", got)
	}
}

// After a cut, TCP is slow to retransmit or to repeat a SYN, but a new connection gets through at once. Here the old ones are
// slower than the lease. At the default lease a cut of 0.9 s does that, which would leave this test too little to spare.
func TestTypeScriptKeepsItsLocksThroughACutThatTCPIsSlowToGetOver(t *testing.T) {
	t.Parallel()
	const cut, retransmitted = 900 * time.Millisecond, 5 * time.Second
	var cutAt atomic.Pointer[time.Time]
	addr := delayed(t, func(opened time.Time) time.Time {
		if at := cutAt.Load(); at != nil && opened.Before(at.Add(cut)) {
			return at.Add(retransmitted)
		}
		return opened
	})
	nextLine := script(t, addr, newTable(), `
		const txn = await new Client([address]).begin({ leaseMs: 4000 });
		await txn.lock(table, 'EXCLUSIVE', [1]);
		console.log('held');
		await sleep(6000);
		console.log(await txn.validate().then(() => 'kept', (err) => err.message));`)
	nextLine()
	cutAt.Store(new(time.Now()))
	if got := nextLine(); got != "kept" {
		t.Fatal(got)
	}
}

// balanced runs a script with a client that reaches the nodes through a balancer of connections, which takes them in turn.
// The script can freeze the connections that exist, and thaw them. It must print "ok".
func balanced(t *testing.T, nodes []int, source string) {
	var addrs []string
	for _, i := range nodes {
		addrs = append(addrs, shared.Nodes()[i].HTTP)
	}
	nextLine := script(t, strings.Join(addrs, ","), newTable(), `
		import net from 'node:net';
		const nodes = address.split(','), sockets = [], leaseMs = 60_000;
		const balancer = net.createServer({ noDelay: true }, (outer) => {
		  const [host, port] = nodes[(sockets.length / 2) % nodes.length].split(':'), inner = net.connect({ host, port, noDelay: true });
		  for (const [from, to] of [[outer, inner], [inner, outer]]) {
		    sockets.push(from.on('data', (data) => to.write(data)).on('error', () => {}).on('close', () => to.end()));
		  }
		}).listen(0, '127.0.0.1');
		await new Promise((resolve) => balancer.once('listening', resolve));
		const freeze = () => sockets.forEach((socket) => socket.pause()), thaw = () => sockets.forEach((socket) => socket.resume());
		const client = new Client(['127.0.0.1:' + balancer.address().port]);
		const lock = (txn, key) => txn.lock(table, 'EXCLUSIVE', [key]);`+source)
	if got := nextLine(); got != "ok" {
		t.Fatal(got)
	}
}

func TestTypeScriptKeepsItsLocksThroughAResetAmongHundredsOfNodes(t *testing.T) {
	t.Parallel()
	balanced(t, append([]int{0}, slices.Repeat([]int{1}, 199)...), `
		const txn = await client.begin();
		await lock(txn, 1);
		sockets.forEach((socket) => socket.destroy());
		await sleep(3000);
		console.log(await txn.validate().then(() => 'ok', (err) => err.message));`)
}

func TestTypeScriptStaysWithItsNodeBehindABalancer(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0, 1, 1}, `
		const txn = await client.begin({ leaseMs });
		await lock(txn, 1);
		freeze();
		await sleep(900);
		thaw();
		await sleep(200);
		await txn.validate();
		console.log('ok');`)
}

// If each try took two turns, the first for a probe, it would never get past the second node.
func TestTypeScriptFindsItsNodeWhoseverTurnItIsAtABalancer(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0, 1}, `
		const txn = await client.begin({ leaseMs });
		await lock(txn, 1);
		await new Promise((resolve) => net.connect(balancer.once('connection', resolve).address().port, '127.0.0.1'));
		freeze();
		console.log(await txn.validate().then(() => 'ok', (err) => err.message));`)
}

func TestTypeScriptForgetsTheOtherNodesThatAnsweredInAnEarlierSilence(t *testing.T) {
	t.Parallel()
	balanced(t, append([]int{0}, slices.Repeat([]int{1}, 1000)...), `
		const earlier = await client.begin({ leaseMs });
		freeze();
		await sleep(700);
		earlier.abandon(new Error('as at the end of its lease'));
		await sleep(2000);
		thaw();
		const txn = await client.begin({ leaseMs });
		freeze();
		await sleep(700);
		thaw();
		console.log(await txn.validate().then(() => 'ok', (err) => err.message));`)
}

func TestTypeScriptWaitsALongLeaseForItsNodeBehindABalancer(t *testing.T) {
	t.Parallel()
	balanced(t, append([]int{0}, slices.Repeat([]int{1}, 1000)...), `
		const txn = await client.begin({ leaseMs });
		await lock(txn, 1);
		freeze();
		await sleep(3000);
		thaw();
		console.log(await txn.validate().then(() => 'ok', (err) => err.message));`)
}

func TestTypeScriptFindsItsNodeAgainWhenABalancerBreaksItsConnection(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0, 1, 1}, `
		const txn = await client.begin({ leaseMs });
		await lock(txn, 1);
		sockets.forEach((socket) => socket.destroy());
		await sleep(1000);
		console.log(await txn.validate().then(() => 'ok', (err) => err.message));`)
}

func TestTypeScriptRepeatsTheRequestsThatABalancerLeadsAstray(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0, 1, 1}, `
		const txn = await client.begin({ leaseMs }), since = await txn.savepoint();
		const calls = [() => lock(txn, 1), () => txn.unlock(since, table, [1]), () => lock(txn, 2), () => txn.release()];
		for (const call of calls) {
		  await txn.validate();
		  sockets.forEach((socket) => socket.destroy());
		  await sleep(20);
		  await call().catch((err) => (err.kind === 'unavailable' ? call() : Promise.reject(err))); // on a busy machine it may meet the break itself
		}
		await client.run((other) => other.lock(table, 'EXCLUSIVE', [1, 2], { noWait: true }), { leaseMs });
		console.log('ok');`)
}

func TestTypeScriptBeginsAtAnotherNodeWhileItWaitsForItsOwn(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const txn = await client.begin({ leaseMs }), own = nodes[0];
		await lock(txn, 1);
		nodes[0] = '`+shared.Nodes()[1].HTTP+`';
		sockets.forEach((socket) => socket.destroy());
		await client.run((other) => lock(other, 2), { leaseMs });
		const later = await client.begin({ leaseMs });
		await lock(later, 2);
		await sleep(2000);
		nodes[0] = own;
		await Promise.all([txn.validate(), later.validate()]);
		console.log('ok');`)
}

// The node has the name that it had, so there is no other to look for.
func TestTypeScriptDoesNotWaitALongLeaseForANodeThatHasRestarted(t *testing.T) {
	t.Parallel()
	nodeCommand(t) // skip before starting a gateway
	addr := serveInClear(t, gateway.Config{Node: shared.Nodes()[0].Name})
	balanced(t, []int{0}, `
		const txn = await client.begin({ leaseMs });
		await lock(txn, 1);
		nodes[0] = '`+addr+`';
		freeze();
		console.log(await txn.validate().then(() => 'it is valid', (err) => (err.kind === 'aborted' ? 'ok' : err.message)));`)
}

// Calls fail long before the lease ends. A transaction with locks lives on, in case its node does, and one without any does not.
func TestTypeScriptDoesNotWaitALongLeaseForADeadNodeBehindABalancer(t *testing.T) {
	t.Parallel()
	nodeCommand(t) // skip before starting a gateway
	balanced(t, []int{0}, `
		nodes[0] = '`+serveInClear(t, gateway.Config{Node: "gone"})+`';
		const [timed, patient, bare] = await Promise.all([1000, 0, 0].map((lockTimeoutMs) => client.begin({ leaseMs, lockTimeoutMs }))), own = nodes[0];
		await lock(patient, 1);
		while (await lock(timed, 2).then(() => false, (err) => err.kind === 'timeout')); // on a busy machine
		nodes[0] = '`+shared.Nodes()[1].HTTP+`';
		sockets.forEach((socket) => socket.destroy());
		const outcomes = [], note = (name, call) => call.catch((err) => outcomes.push(name + ' ' + err.kind));
		await Promise.all([note('other', patient.lock(table, 'EXCLUSIVE', [3], { noWait: true })), note('other', patient.validate()), note('timed', lock(timed, 4))]);
		while (!bare.signal.aborted) await sleep(10);
		await client.run((txn) => lock(txn, 5), { leaseMs });
		nodes[0] = own;
		while (await patient.validate().then(() => false, (err) => err.kind === 'unavailable' || Promise.reject(err))) await sleep(50);
		console.log(outcomes.join() === 'timed unavailable,other unavailable,other unavailable' ? 'ok' : outcomes.join());`)
}

// serveInClear runs a gateway to the shared cluster that is no member of it.
func serveInClear(t *testing.T, config gateway.Config) (addr string) {
	config.Seeds = shared.Seeds()
	g, mux := gateway.New(config), http.NewServeMux()
	g.Mount(mux)
	front, l := callers.New(callers.Config{Handler: mux, Essential: gateway.Serves, Shortcuts: gateway.Shortcuts(config.Node)}), must(net.Listen("tcp", "127.0.0.1:0"))(t)
	go front.Serve(l)
	t.Cleanup(func() {
		g.Close()
		l.Close()
		front.Close(0)
	})
	return l.Addr().String()
}

func TestATypeScriptCallIsGrantedThoughItsConnectionDiesWithoutAWord(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const txn = await client.begin({ leaseMs });
		freeze();
		await Promise.all([lock(txn, 1), txn.validate()]);
		console.log('ok');`)
}

func TestTypeScriptReplacesASilentConnectionWhateverTheFormOfItsAddress(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const forms = ['dns:///127.0.0.1:', 'dns:localhost:', 'ipv4:127.0.0.1:'];
		const txns = await Promise.all(forms.map((form) => new Client([form + balancer.address().port]).begin({ leaseMs: 4000 })));
		await Promise.all(txns.map(lock));
		freeze();
		console.log(await Promise.all(txns.map((txn) => txn.validate())).then(() => 'ok', (err) => err.message));`)
}

func TestATypeScriptConstructorThatFailsLeavesNoTimer(t *testing.T) {
	t.Parallel()
	nextLine := script(t, shared.Nodes()[0].HTTP, 0, `
		import assert from 'node:assert';
		for (const args of [[[]], [[address, 7]], [[address], { credentials: {} }]]) assert.throws(() => new Client(...args));
		await sleep(300);
		console.log('alive');`)
	if got := nextLine(); got != "alive" {
		t.Fatal(got)
	}
}

func TestATypeScriptCallCarriesOnIfItsConnectionWasOnlySlow(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const txn = await client.begin({ leaseMs });
		freeze();
		const granted = lock(txn, 1);
		await txn.validate(); // on a new connection
		thaw();
		await granted;
		console.log('ok');`)
}

func TestTypeScriptReplacesADeadConnectionThatHasNoTransactions(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		await client.run(async () => {}, { leaseMs });
		freeze();
		await client.run((txn) => lock(txn, 1), { leaseMs });
		console.log('ok');`)
}

func TestATypeScriptReleaseDoesNotWaitForASilentConnection(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		await client.run((txn) => lock(txn, 1).then(freeze), { leaseMs });
		console.log('ok');`)
}

func TestTypeScriptLeavesANodeThatIsCutOffFromItsCluster(t *testing.T) {
	t.Parallel()
	nodeCommand(t) // skip before starting a gateway
	var cutOff atomic.Bool
	addr := serveInClear(t, gateway.Config{CutOff: cutOff.Load})
	nextLine := script(t, addr+","+shared.Nodes()[0].HTTP, newTable(), `
		const [first, second] = address.split(','), client = new Client([first, second]), leaseMs = 60_000;
		await (await new Client([second]).begin({ leaseMs })).lock(table, 'EXCLUSIVE', [1]);
		await client.run(async (txn) => {
		  console.log(txn.stream.address === first ? 'first' : 'second');
		  if (txn.stream.address === first) await txn.lock(table, 'EXCLUSIVE', [1]); // waits, as if for its shard
		}, { leaseMs });
		const txn = await new Client([first, '127.0.0.1:1']).begin({ leaseMs });
		console.log('first, for want of another');
		await txn.lock(table, 'EXCLUSIVE', [1]).catch((err) => console.log('next, after a call that was', err.kind));`)
	for _, want := range []string{"first", "second", "first, for want of another", "next, after a call that was unavailable"} {
		if got := nextLine(); got != want {
			t.Fatalf("it began at the %s, and not at the %s", got, want)
		}
		cutOff.Store(true)
	}
}

// None goes on before all have their locks. The long lease is for a starved machine.
func TestTypeScriptServesTenThousandRunsAtOnce(t *testing.T) {
	nodeCommand(t) // skip before starting a cluster
	nextLine := script(t, localtest.Start(t, local.Config{Nodes: 1}).Nodes()[0].HTTP, 1, `
		const client = new Client([address]), runs = 10_000, holders = new Set(), { signal } = new AbortController();
		let open;
		const allHold = new Promise((resolve) => (open = resolve));
		const results = await Promise.all(Array.from({ length: runs }, (_, key) => client.run(async (txn) => {
		  await txn.lock(table, 'EXCLUSIVE', [key]);
		  if (holders.add(key).size === runs) open();
		  await allHold;
		  await txn.validate();
		  return key;
		}, { leaseMs: 60_000, signal })));
		console.log(new Set(results).size);`)
	if got := nextLine(); got != "10000" {
		t.Fatal(got)
	}
}

// A message that takes longer to send than the library waits for a silent connection must not be begun again and again.
func TestTypeScriptSendsALongCallOverASlowRoute(t *testing.T) {
	t.Parallel()
	slow := func(opened time.Time) time.Time {
		time.Sleep(40 * time.Millisecond)
		return opened
	}
	nextLine := script(t, delayed(t, slow), newTable(), `
		const txn = await new Client([address]).begin({ leaseMs: 60_000 });
		console.log((await txn.lock(table, 'EXCLUSIVE', Array(800).fill(Buffer.alloc(1000)))).entries);`)
	if got := nextLine(); got != "1" {
		t.Fatal(got)
	}
}

func TestTypeScriptsPackageWorksInAnotherProject(t *testing.T) {
	t.Parallel()
	nodeCommand(t) // which builds it, so that packing need not while other tests run it
	project, source := t.TempDir(), must(filepath.Abs(typeScript))(t)
	// Its dependencies are linked, since a test must not need a registry.
	sh := exec.CommandContext(t.Context(), "sh", "-ec", `
		mkdir -p node_modules/rowlock node_modules/@grpc node_modules/@types
		tar xzf "$(npm pack --silent --ignore-scripts "$1")" --strip-components 1 -C node_modules/rowlock
		for name in @types/node $(node -p 'Object.keys(require("./node_modules/rowlock/package.json").dependencies).join(" ")'); do
			ln -s "$1/node_modules/$name" "node_modules/$name"
		done
		echo "import { Client, type Grant } from 'rowlock';
			const client = new Client(['$2']);
			const grant: Grant = await client.run((txn) => txn.lock($3, 'EXCLUSIVE', [1, 2]), { leaseMs: 60_000 });
			console.log(grant.entries);
			await client.close();" >use.mts
		"$1/node_modules/.bin/tsc" --strict --module nodenext --target es2022 use.mts
		node use.mjs`, "sh", source, shared.Nodes()[0].HTTP, fmt.Sprint(newTable()))
	sh.Dir, sh.Stderr = project, t.Output()
	if got, err := sh.Output(); err != nil || string(got) != "2\n" {
		t.Fatalf("%v: %s", err, got)
	}
}

// gRPC takes answers of 4 MiB by default, and calls a longer one RESOURCE_EXHAUSTED, which says that nothing was locked.
func TestTypeScriptTakesAGrantOfAnyLength(t *testing.T) {
	t.Parallel()
	nodeCommand(t) // skip before starting a cluster
	nextLine := script(t, localtest.Start(t, local.Config{Nodes: 1}).Nodes()[0].HTTP, 1, `
		const txn = await new Client([address]).begin({ leaseMs: 60_000 });
		for (let i = 0; i < 32; i += 2) await txn.lockRange(table, 'EXCLUSIVE', Buffer.alloc(1024, i), Buffer.alloc(1024, i + 1));
		const requests = Array.from({ length: 140 }, (_, key) => ({ table, mode: 'EXCLUSIVE', keys: [key] }));
		console.log(await txn.lockAll(requests).then(() => 'granted', (err) => err.message));`)
	if got := nextLine(); got != "granted" {
		t.Fatal(got)
	}
}

func TestTypeScriptDoesNotReportSuccessForLocksThatCloseTookAway(t *testing.T) {
	t.Parallel()
	nextLine := script(t, shared.Nodes()[0].HTTP, newTable(), `
		const client = new Client([address]), leaseMs = 60_000, early = await client.begin({ leaseMs });
		const failure = await client.run(async (txn) => {
		  await txn.lock(table, 'EXCLUSIVE', [1]);
		  await Promise.all([early.release(), client.close()]);
		  return 'committed';
		}, { leaseMs }).catch((err) => err);
		console.log(failure.name, failure.result, failure.cause?.kind, await early.release().then(() => 'released'));`)
	if got := nextLine(); got != "ReleaseError committed aborted released" {
		t.Fatal(got)
	}
}

// With TLS, Node can miss a reset. The connection is then silent, and its socket does not keep the process alive.
func TestATypeScriptProcessLivesForAsLongAsACallIsOut(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		net.Socket.prototype.ref = net.Socket.prototype.unref;
		const txn = await client.begin({ leaseMs });
		freeze();
		[balancer, ...sockets].forEach((handle) => handle.unref());
		await txn.validate();
		console.log('ok');`)
}

func TestTypeScriptDoesNotTakeASignalsReasonForTheNodesAnswer(t *testing.T) {
	t.Parallel()
	nextLine := script(t, shared.Nodes()[0].HTTP, newTable(), `
		import { RowlockError } from '../index.js';
		const client = new Client([address]), leaseMs = 60_000, txn = await client.begin({ leaseMs });
		await (await client.begin({ leaseMs })).lock(table, 'EXCLUSIVE', [1]);
		for (const reason of [new RowlockError('aborted', 'of another'), new RowlockError('deadlock', 'of another')]) {
		  const other = new AbortController(), { signal } = other, call = txn.lock(table, 'EXCLUSIVE', [1], { signal });
		  await sleep(10);
		  other.abort(reason);
		  await Promise.allSettled([call, txn.validate({ signal })]);
		  await txn.validate();
		}
		const whole = new AbortController(), rolling = await client.begin({ leaseMs, signal: whole.signal });
		const since = await rolling.savepoint();
		await rolling.lock(table, 'EXCLUSIVE', [2]);
		const rollback = rolling.rollbackTo(since).catch((err) => err);
		whole.abort(new RowlockError('invalid', 'another has been released'));
		await txn.lock(table, 'EXCLUSIVE', [2]); // the rollback goes on
		console.log(await rollback === whole.signal.reason);`)
	if got := nextLine(); got != "true" {
		t.Fatal("a rollback that was withdrawn did not end with its signal's reason")
	}
}

func TestTypeScriptDoesNotLeaveANodeForTheReasonOfBeginsSignal(t *testing.T) {
	t.Parallel()
	first := shared.Nodes()[0].HTTP
	nextLine := script(t, first+","+shared.Nodes()[1].HTTP, 0, `
		import { RowlockError } from '../index.js';
		const client = new Client(address.split(',')), signal = AbortSignal.abort(new RowlockError('unavailable', 'of another'));
		await client.begin({ signal }).catch(() => {});
		console.log((await client.begin()).stream.address);`)
	if got := nextLine(); got != first {
		t.Fatalf("after a call that was withdrawn at %s, the next went to %s", first, got)
	}
}

// The proxy delays no handshake of TCP, so a real route is harder.
func TestTypeScriptBeginsOverTheLongestRouteThatIsServed(t *testing.T) {
	t.Parallel()
	nextLine := script(t, shared.Nodes()[0].HTTP, newTable(), `
		import net from 'node:net';
		const [host, port] = address.split(':'), oneWayMs = 400;
		const proxy = net.createServer({ noDelay: true }, (outer) => {
		  outer.once('data', () => setTimeout(() => inner.resume(), oneWayMs)); // the node speaks once the first bytes can have come
		  const inner = net.connect({ host, port, noDelay: true }).pause();
		  for (const [from, to] of [[outer, inner], [inner, outer]]) {
		    from.on('data', (data) => setTimeout(() => to.write(data), oneWayMs)).on('error', () => {}).on('close', () => to.end());
		  }
		}).listen(0, '127.0.0.1');
		await new Promise((resolve) => proxy.once('listening', resolve));
		const client = new Client(['127.0.0.1:' + proxy.address().port]);
		const served = client.begin().then((txn) => txn.lock(table, 'EXCLUSIVE', [1]));
		console.log(await served.then(() => 'served', (err) => err.message));`)
	if got := nextLine(); got != "served" {
		t.Fatal(got)
	}
}

func TestATypeScriptReleaseInTheBackgroundLeavesADeadConnection(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const txn = await client.begin({ leaseMs: 3_600_000 });
		await lock(txn, 1);
		freeze();
		balancer.on('connection', freeze);
		await txn.release().catch(() => {});
		await sleep(200);
		balancer.off('connection', freeze);
		await new Client(nodes).run((rival) => lock(rival, 1), { leaseMs });
		console.log('ok');`)
}

func TestTypeScriptReleasesInTheBackgroundLetTheProcessExit(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const txns = await Promise.all([1, 2, 3].map(() => client.begin({ leaseMs })));
		const cutOff = () => (freeze(), sockets.forEach((socket) => socket.unref()));
		cutOff();
		balancer.on('connection', cutOff).unref();
		await Promise.allSettled(txns.map((txn, i) => sleep(i * 400).then(() => txn.release())));
		process.once('beforeExit', () => console.log('ok'));
		await sleep(10_000, undefined, { ref: false });
		console.log('the process still runs');`)
}

// machineThatIsDown returns an address at which a dial gets no answer: that of a listener whose backlog is full.
func machineThatIsDown(t *testing.T) string {
	if runtime.GOOS != "linux" {
		t.Skip("other systems may refuse such a dial")
	}
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { l.Close() })
	must(l.(*net.TCPListener).SyscallConn())(t).Control(func(fd uintptr) { must(0, syscall.Listen(int(fd), 0))(t) })
	filler := must(net.Dial("tcp", l.Addr().String()))(t)
	t.Cleanup(func() { filler.Close() })
	return l.Addr().String()
}

func TestATypeScriptReleaseLetsTheProcessExitThoughItsNodeTakesNoNewConnection(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const txn = await client.begin({ leaseMs });
		freeze();
		[balancer, ...sockets].forEach((handle) => handle.unref());
		txn.stream.address = '`+machineThatIsDown(t)+`';
		await txn.release().catch(() => {});
		process.once('beforeExit', () => console.log('ok'));
		await sleep(20_000, undefined, { ref: false });
		console.log('the process still runs');`)
}

func TestATypeScriptProcessExitsAfterCloseThoughAnAddressIsDown(t *testing.T) {
	t.Parallel()
	nextLine := script(t, machineThatIsDown(t)+","+shared.Nodes()[0].HTTP, 0, `
		const client = new Client(address.split(','));
		await client.run(async () => {}, { leaseMs: 60_000 });
		await client.close();
		process.once('beforeExit', () => console.log('ok'));
		await sleep(3000, undefined, { ref: false });
		console.log('the process still runs');`)
	if got := nextLine(); got != "ok" {
		t.Fatal(got)
	}
}

// The requests reach the node after the call has failed, and what they may take there goes with the release.
func TestTypeScriptsLockTimeoutEndsACallAtASilentNode(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const txn = await client.begin({ leaseMs, lockTimeoutMs: 200 }), caller = new AbortController();
		freeze();
		balancer.on('connection', freeze);
		const calls = [lock(txn, 1), txn.lock(table, 'EXCLUSIVE', [2], { signal: caller.signal })].map((call) => call.catch((err) => err.kind ?? err));
		caller.abort('withdrawn');
		const outcomes = String(await Promise.race([Promise.all(calls), sleep(20_000, 'they still wait')]));
		balancer.off('connection', freeze);
		thaw();
		await txn.validate();
		await txn.release();
		await client.run((rival) => rival.lock(table, 'EXCLUSIVE', [1, 2]), { leaseMs });
		console.log(outcomes === 'unavailable,withdrawn' ? 'ok' : outcomes);`)
}

func TestTypeScriptsCallsWaitThoughTheyUseUpAProxysStreams(t *testing.T) {
	t.Parallel()
	nextLine := script(t, shared.Nodes()[0].HTTP, newTable(), `
		import http2 from 'node:http2';
		const node = http2.connect('http://' + address), leaseMs = 60_000;
		const proxy = http2.createServer({ settings: { maxConcurrentStreams: 4 } }).on('stream', (outer, headers) => {
		  const inner = node.request(headers).on('error', () => {});
		  let trailers = {};
		  inner.on('trailers', (got) => (trailers = got)).on('response', (got) => {
		    if (outer.destroyed) return;
		    outer.respond(got, { waitForTrailers: true });
		    inner.pipe(outer.on('wantTrailers', () => outer.sendTrailers(trailers)));
		  });
		  outer.on('error', () => {}).on('close', () => inner.close(http2.constants.NGHTTP2_CANCEL)).pipe(inner);
		}).listen(0, '127.0.0.1');
		await new Promise((resolve) => proxy.once('listening', resolve));
		const holder = await new Client([address]).begin({ leaseMs }), client = new Client(['127.0.0.1:' + proxy.address().port]);
		await holder.lock(table, 'EXCLUSIVE', [1]);
		const txns = await Promise.all([1, 2, 3, 4, 5].map(() => client.begin({ leaseMs })));
		sleep(7000).then(() => holder.release());
		console.log(await Promise.all(txns.map((txn) => txn.lock(table, 'SHARED', [1]))).then(() => 'granted', (err) => err.message));`)
	if got := nextLine(); got != "granted" {
		t.Fatal(got)
	}
}

func TestTypeScriptsCloseReleasesThoughItsConnectionIsDead(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		await lock(await client.begin({ leaseMs: 3_600_000 }), 1);
		freeze();
		await client.close();
		await new Client(nodes).run((rival) => lock(rival, 1), { leaseMs });
		console.log('ok');`)
}

func TestTypeScriptRunsCarryOnWhileTheirOwnerAndTheirNodesFail(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	nodeCommand(t) // skip before starting a cluster
	transfersCarryOn(t, func(args ...string) *exec.Cmd { return nodeCommand(t, append([]string{"transfers.js"}, args...)...) })
}

// The node has no room for all their answers, so it must hear that some have been read before it has read all the calls.
func TestATypeScriptBurstOfRefusedCallsEndsNoTransaction(t *testing.T) {
	suite.Long(t)
	nodeCommand(t) // skip before starting a gateway
	nextLine := script(t, serveInClear(t, gateway.Config{}), newTable(), `
		const client = new Client([address]), key = Buffer.alloc(1024, 1);
		const [holder, asker] = await Promise.all([1, 2].map(() => client.begin({ leaseMs: 60_000 })));
		await holder.lock(table, 'EXCLUSIVE', [key]);
		await Promise.allSettled(Array.from({ length: 20_000 }, () => asker.lock(table, 'EXCLUSIVE', [key], { noWait: true })));
		console.log(await holder.validate().then(() => 'kept', (err) => err.message));`)
	if got := nextLine(); got != "kept" {
		t.Fatal(got)
	}
}
