package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"rowlock/internal/net/certs"
	"rowlock/internal/net/certs/certstest"
	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/suite"
)

func TestTypeScriptBeginsAtANodeThatWasAwayOnceTheOtherFails(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const up = [false, true], doors = up.map((_, i) => net.createServer((socket) => (up[i] ? balancer.emit('connection', socket) : socket.destroy())).listen(0, '127.0.0.1'));
		await Promise.all(doors.map((door) => new Promise((resolve) => door.once('listening', resolve))));
		const both = new Client(doors.map((door) => '127.0.0.1:' + door.address().port)), txn = await both.begin({ leaseMs });
		await txn.release();
		up.reverse();
		while (!txn.stream.ended) await sleep(200).then(() => sockets.forEach((socket) => socket.destroy()));
		await Promise.all([1, 2, 3].map(() => both.begin({ leaseMs })));
		await both.close();
		console.log('ok');`)
}

func TestTypeScriptDoesNotRepeatAnAttachAtANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	nodeCommand(t) // skip before starting a gateway
	addr := serveInClear(t, gateway.Config{CutOff: func() bool { return true }})
	nextLine := script(t, addr+","+shared.Nodes()[0].HTTP, newTable(), `
		const [first, second] = address.split(','), client = new Client([first, second]), leaseMs = 60_000, name = 'xid ' + table;
		await client.attach(name, { leaseMs }).catch(() => {});
		await (await new Client([second]).begin({ leaseMs })).prepare(name);
		const txn = await client.attach(name, { leaseMs });
		await txn.release();
		console.log(txn.stream.address);`)
	if got := nextLine(); got == addr {
		t.Fatal("it asked that node again")
	}
}

func TestTypeScriptLeavesANodeThatIsCutOffBehindABalancer(t *testing.T) {
	t.Parallel()
	nodeCommand(t) // skip before starting a gateway
	addr := serveInClear(t, gateway.Config{CutOff: func() bool { return true }})
	balanced(t, []int{0}, fmt.Sprintf(`
		await lock(await new Client(nodes).begin({ leaseMs }), 1);
		const [healthy] = nodes.splice(0, 1, %q);
		await client.run(async (txn) => {
		  nodes[0] = healthy;
		  if (txn.stream.cutOff) await lock(txn, 1); // waits, as if for its shard
		}, { leaseMs, signal: AbortSignal.timeout(20_000) });
		console.log('ok');`, addr))
}

func TestTypeScriptLeavesANodeThatIsCutOffAfterCallsThatTookNothing(t *testing.T) {
	t.Parallel()
	nodeCommand(t) // skip before starting a gateway
	addr := serveInClear(t, gateway.Config{CutOff: func() bool { return true }})
	balanced(t, []int{0}, fmt.Sprintf(`
		await lock(await client.begin({ leaseMs }), 1);
		const txn = await new Client([%q]).begin({ leaseMs, signal: AbortSignal.timeout(20_000) });
		const kind = await Promise.all([txn.lock(table, 'SHARED', []), txn.lockAll([{ table, mode: 'SHARED', keys: [] }]), txn.lockAvailable(table, 'SHARED', 1, [1])])
		  .then(() => lock(txn, 1)).catch((err) => err.kind ?? String(err));
		console.log(kind === 'unavailable' ? 'ok' : kind);`, addr))
}

func TestTypeScriptLeavesANodeThatIsCutOffAfterGivingItsLocksBack(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	nodeCommand(t) // skip before starting a gateway
	addr := serveInClear(t, gateway.Config{CutOff: func() bool { return true }})
	balanced(t, []int{0}, fmt.Sprintf(`
		await lock(await client.begin({ leaseMs }), 1);
		const ways = [(txn, start) => txn.rollbackTo(start), (txn, start, key) => txn.unlock(start, table, [key])];
		const kinds = await Promise.all(ways.map(async (giveBack, i) => {
		  const txn = await new Client([%q]).begin({ leaseMs, signal: AbortSignal.timeout(20_000) }), start = await txn.savepoint();
		  await lock(txn, 2 + i);
		  await giveBack(txn, start, 2 + i);
		  return lock(txn, 1).catch((err) => err.kind ?? String(err));
		}));
		console.log(kinds.every((kind) => kind === 'unavailable') ? 'ok' : kinds.join());`, addr))
}

func TestTypeScriptDoesNotSayThatAPrepareOrAttachThatCloseCutShortChangedNothing(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const txn = await client.begin({ leaseMs });
		const kinds = Promise.all([txn.prepare('xid ' + table), client.attach('other ' + table)].map((call) => call.catch((err) => err.kind)));
		await client.close();
		await new Client(nodes).attach('xid ' + table, { leaseMs }).then((left) => left.release(), () => {});
		console.log(String(await kinds) === 'unavailable,unavailable' ? 'ok' : String(await kinds));`)
}

func TestATypeScriptReleaseReportsNoLossThatCameAfterIt(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const failure = await client.run(async (txn) => {
		  await lock(txn, 1);
		  while (txn.trustedUntil - performance.now() < 200) await sleep(10);
		  freeze();
		  balancer.on('connection', freeze);
		}, { leaseMs: 2000 }).catch((err) => err);
		console.log(failure.name === 'ReleaseError' && !failure.aborted ? 'ok' : 'aborted: ' + failure.message);`)
}

func TestTypeScriptDoesNotRepeatWorkWhosePrepareWentUnanswered(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		let attempts = 0;
		const failure = await client.run(async (txn) => {
		  if (++attempts > 1) return;
		  freeze();
		  balancer.on('connection', freeze);
		  await txn.prepare('xid ' + table).finally(() => (balancer.off('connection', freeze), thaw()));
		}, { leaseMs }).catch((err) => err);
		console.log(attempts === 1 && failure.retryable ? 'ok' : attempts + ' attempts');`)
}

// scriptWithTLS is script for a node whose certificate is for host. The script also has the credentials of a client.
func scriptWithTLS(t *testing.T, host, source string) (nextLine func() string) {
	nodeCommand(t) // skip before starting a gateway
	ca, node := certstest.NewAuthority(t), t.TempDir()
	must(0, ca.Issue(node, certs.Identity{Role: certs.Node, Name: "n"}, time.Hour, host))(t)
	_, addr := listen(t, http.NewServeMux(), certstest.Load(t, node))
	return script(t, addr, newTable(), fmt.Sprintf(`
		import { readFileSync } from 'node:fs';
		import grpc from '@grpc/grpc-js';
		const credentials = grpc.credentials.createSsl(...['/ca.crt', '/tls.key', '/tls.crt'].map((file) => readFileSync(%q + file))), leaseMs = 60_000;`,
		certstest.Issue(t, ca, certs.Client, time.Hour))+source)
}

func TestTypeScriptUnderTLSChecksANodesIPAddressAndSendsItAsNoName(t *testing.T) {
	t.Parallel()
	for host, want := range map[string]string{"127.0.0.1": "it has begun", "127.0.0.2": "ERR_TLS_CERT_ALTNAME_INVALID", "localhost": "ERR_TLS_CERT_ALTNAME_INVALID"} {
		nextLine := scriptWithTLS(t, host, `
			process.on('warning', (warning) => console.log(warning.message));
			console.log(await new Client([address], { credentials }).begin({ leaseMs }).then(() => 'it has begun', String));`)
		if got := nextLine(); !strings.Contains(got, want) {
			t.Errorf("with a certificate for %s: %s", host, got)
		}
	}
}

// Node 18 crashes now and then when it collects one that is still open.
func TestTypeScriptDestroysTheTLSSocketOfEachConnectionThatBreaks(t *testing.T) {
	suite.Long(t)
	nextLine := scriptWithTLS(t, "127.0.0.1", `
		import net from 'node:net';
		import tls from 'node:tls';
		const secured = [], { connect } = tls, [host, port] = address.split(':');
		tls.connect = (...args) => connect(...args).once('secureConnect', function () { secured.push(this); });
		const breaker = net.createServer((outer) => {
		  const inner = net.connect({ host, port }).on('error', () => {});
		  outer.on('error', () => {}).pipe(inner).pipe(outer);
		  if (secured.length < 40) setTimeout(() => (inner.destroy(), outer.destroyed || outer.resetAndDestroy()), 20 + Math.random() * 100);
		}).listen(0, '127.0.0.1');
		await new Promise((resolve) => breaker.once('listening', resolve));
		const client = new Client(['127.0.0.1:' + breaker.address().port], { credentials });
		while (secured.length < 40) await client.run((txn) => txn.lock(table, 'SHARED', [1]), { leaseMs }).catch(() => {});
		await client.close();
		console.log(secured.filter((socket) => !socket.destroyed).length);`)
	if got := nextLine(); got != "0" {
		t.Fatalf("%s sockets are left", got)
	}
}

func TestTypeScriptRepeatsAnAttachAtANodeThatWasOnceAway(t *testing.T) {
	t.Parallel()
	nodeCommand(t) // skip before starting a gateway
	nextLine := script(t, shared.Nodes()[0].HTTP+","+refuseEveryCommand(t), newTable(), `
		import net from 'node:net';
		const [good, bad] = address.split(','), [host, port] = good.split(':');
		let up = false;
		const door = net.createServer((outer) => (up ? outer.pipe(net.connect({ host, port })).pipe(outer) : outer.destroy())).listen(0, '127.0.0.1');
		await new Promise((resolve) => door.once('listening', resolve));
		const client = new Client(['127.0.0.1:' + door.address().port, bad]), attach = () => client.attach('xid ' + table).catch((err) => err.kind);
		const first = await attach();
		up = true;
		console.log(first, await attach(), await attach());`)
	if got := nextLine(); got != "unavailable unavailable notFound" {
		t.Fatal(got)
	}
}

// refuseEveryCommand returns the address of a node that greets, and answers each command with UNAVAILABLE and the host that it was called by.
func refuseEveryCommand(t *testing.T) string {
	return mockNode(t, false, func(*pb.Command) connect.Code { return connect.CodeUnavailable })
}

// mockNode is refuseEveryCommand with a code for each command. For 0 it gives a grant.
func mockNode(t *testing.T, cutOff bool, codeOf func(*pb.Command) connect.Code) string {
	node := httptest.NewUnstartedServer(connect.NewBidiStreamHandler(pb.LocksStreamProcedure, func(_ context.Context, rpc *connect.BidiStream[pb.Commands, pb.Answers]) error {
		for reply := (&pb.Answers{Stream: "s"}); rpc.Send(reply) == nil; {
			batch, err := rpc.Receive()
			if err != nil {
				return err
			}
			reply = &pb.Answers{CutOff: cutOff}
			for _, c := range batch.Commands {
				answer := &pb.Answer{Id: c.Id, Grants: []*pb.Grant{{}}}
				if code := codeOf(c); code != 0 {
					answer.Grants, answer.Failure = nil, &pb.Failure{Code: uint32(code), Message: rpc.RequestHeader().Get("Host")}
				}
				reply.Answers = append(reply.Answers, answer)
			}
		}
		return nil
	}))
	node.Config.Protocols = new(http.Protocols)
	node.Config.Protocols.SetUnencryptedHTTP2(true)
	node.Start()
	t.Cleanup(node.Close)
	return node.Listener.Addr().String()
}

// A node refuses a request for a name that it does not go by.
func TestTypeScriptCallsANodeByItsIPv6AddressInBrackets(t *testing.T) {
	t.Parallel()
	addr := strings.Replace(refuseEveryCommand(t), "127.0.0.1", "[::ffff:7f00:1]", 1)
	nextLine := script(t, addr, 1, `console.log(await new Client([address]).begin().catch((err) => err.message));`)
	if got := nextLine(); got != addr {
		t.Fatalf("it calls %s %q", addr, got)
	}
}

func TestATypeScriptTransactionOutlivesAConnectionThatBreaksBeforeItsFirstCall(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const reset = () => (sockets.forEach((socket) => socket.destroy()), sleep(500));
		await client.run((txn) => lock(txn, 1), { leaseMs });
		await reset();
		const txn = await client.begin({ leaseMs });
		await reset();
		await lock(txn, 1);
		await txn.release();
		console.log('ok');`)
}

func TestTypeScriptsFirstCallLeavesASilentNodeWithoutWaitingForItsLease(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const first = '127.0.0.1:' + balancer.address().port;
		let silenced = false;
		while (!silenced) { // a process that is starting may be too slow for its first dial
		  await new Client([first, nodes[0]]).run((txn) => {
		    if (txn.stream.address === first) {
		      silenced = true;
		      freeze();
		      balancer.on('connection', freeze);
		    }
		    return lock(txn, 1);
		  }, { leaseMs: 3_600_000, signal: AbortSignal.timeout(40_000) });
		}
		console.log('ok');`)
}

// Time is counted in ticks, as the library counts it, so a busy machine makes no difference.
func TestATypeScriptReleaseInTheBackgroundGoesWithTheNextDialThoughAnotherNodeIsDown(t *testing.T) {
	t.Parallel()
	balanced(t, []int{0}, `
		const stuck = await client.begin({ leaseMs: 3_600_000 });
		await lock(stuck, 1);
		stuck.stream.address = '`+machineThatIsDown(t)+`';
		freeze();
		await stuck.release().catch(() => {});
		const txn = await client.begin({ leaseMs: 3_600_000 });
		await lock(txn, 2);
		freeze();
		balancer.on('connection', freeze);
		await txn.release().catch(() => {});
		const dial = () => new Promise((resolve) => balancer.once('connection', resolve));
		await dial(); // the node returns at the worst moment
		balancer.off('connection', freeze);
		let ticks = 0;
		setInterval(() => ticks++, 100);
		await dial();
		const waited = ticks;
		await new Client(nodes).run((rival) => lock(rival, 2), { leaseMs });
		console.log(waited <= 25 ? 'ok' : 'the next dial came after ' + waited + ' ticks');`)
}
