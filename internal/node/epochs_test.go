package node_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
	"rowlock/internal/node"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
)

func TestAShardThatRunsOutOfEpochsStopsNoNode(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := node.Restore(filepath.Join(dir, "n0"), record.Backup{Shards: 3, Epoch: wire.MaxEpoch - 1}); err != nil {
		t.Fatal(err)
	}
	c := start(t, local.Config{Dir: dir, Nodes: 3})
	lost := index(c.owner(0, 0).Node)
	left := []int{(lost + 1) % 3, (lost + 2) % 3}
	held, _ := c.hold(c.dial(), 1)
	c.must(c.Kill(lost))

	const complaint = "run out of epochs"
	var s api.Status
	c.eventually("the status and a log say what is wrong", func() bool {
		var logs []byte
		for _, i := range left {
			if !c.Running(i) {
				t.Fatalf("n%d has ended", i)
			}
			log, _ := os.ReadFile(filepath.Join(dir, "n"+itoa(i)+".log"))
			logs = append(logs, log...)
		}
		s, _ = c.admin.Status(t.Context(), c.addr(left[0]))
		return strings.Contains(s.Problem, complaint) && strings.Contains(string(logs), complaint)
	})
	c.must(held.Validate(t.Context()))
}

// runWithFewFences runs a node with one shard in this process, since no flag shortens an epoch.
func runWithFewFences(t *testing.T, fences int64, etcd ...string) *rowlock.Client {
	cfg := node.Config{Dir: t.TempDir(), Single: etcd == nil, Etcd: etcd, Shards: 1, Capacity: 1, EpochFences: fences, Log: slog.New(slog.DiscardHandler)}
	ports, reserved, err := local.Reserve()
	c := cluster{TB: t}
	c.must(err)
	t.Cleanup(func() { reserved.Close() })
	cfg.Listen.Addr = ports.Addr
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := node.Run(t.Context(), cfg); err != nil {
			t.Error(err)
		}
	})
	if c.awaitAnswers(ports.Addr); etcd != nil {
		c.command("init", ports.Addr)
	}
	var client *rowlock.Client
	c.eventually("the node serves", func() bool {
		client, err = rowlock.Dial(t.Context(), []string{ports.Addr}, rowlock.WithLease(time.Minute))
		return err == nil
	})
	t.Cleanup(func() { client.Close() })
	return client
}

func TestAShardBeginsANewEpochBeforeItsFencesRunOutAndAbortsNobody(t *testing.T) {
	const fences = 400
	client := runWithFewFences(t, fences)
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()

	txn, last := client.Begin(), int64(0)
	for key := int64(0); key < 2*fences; {
		grant, err := txn.Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(key))
		if errors.Is(err, rowlock.ErrUnavailable) && txn.Err() == nil {
			continue
		}
		if err != nil || grant.Fence <= last || grant.Fence&(1<<wire.FenceCountBits-1) > fences {
			t.Fatalf("call %d got fence %#x after %#x: %v", key, grant.Fence, last, err)
		}
		key, last = key+1, grant.Fence
	}
	if _, err := client.Begin().TryLock(ctx, 0, rowlock.Shared, rowlock.Int(0)); !errors.Is(err, rowlock.ErrConflict) {
		t.Errorf("a rival for the first key got %v", err)
	}
}

// An etcd that is full answers every read, and refuses every write.
func TestAShardServesOnWhileEtcdCannotRecordItsNextEpoch(t *testing.T) {
	t.Parallel()
	const fences = 400
	c, addr := cluster{TB: t}, etcdtest.Start(t)
	client := runWithFewFences(t, fences, addr)
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	c.must(err)
	defer conn.Close()
	full := func(action etcdserverpb.AlarmRequest_AlarmAction) {
		_, err := etcdserverpb.NewMaintenanceClient(conn).Alarm(ctx, &etcdserverpb.AlarmRequest{Action: action, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE})
		c.must(err)
	}
	txn, last := client.Begin(), int64(0)
	lock := func() (epoch int64) {
		grant, err := txn.Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(last))
		for errors.Is(err, rowlock.ErrUnavailable) && ctx.Err() == nil {
			grant, err = txn.Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(last))
		}
		if err != nil || grant.Fence <= last {
			t.Fatalf("got fence %#x after %#x: %v", grant.Fence, last, err)
		}
		last = grant.Fence
		return last >> wire.FenceCountBits
	}

	first := lock()
	full(etcdserverpb.AlarmRequest_ACTIVATE)
	for range fences / 2 {
		lock()
	}
	time.Sleep(3 * time.Second) // the node looks for worn shards once a second
	if lock() != first {
		t.Fatal("a full etcd has issued an epoch")
	}
	full(etcdserverpb.AlarmRequest_DEACTIVATE)
	for lock() == first {
		time.Sleep(200 * time.Millisecond)
	}
	c.must(txn.Validate(ctx))
}
